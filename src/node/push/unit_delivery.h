#pragma once

#include <list>
#include <optional>

#include "node/push/unit_fetcher.h"

namespace stripecast {

// The most deliveries that one stream has in progress at a node. It bounds what a viewer that does not
// read can make the node hold.
constexpr ptrdiff_t kMaxUnfinishedDeliveryCount = 4;
// How often the owner of a delivery that is not reserved calls Update.
constexpr Duration kExcessCheckInterval = 250ms;

// Delivers one unit to a viewer: charges the stream's reservation, fetches the unit, and paces it through the egress
// scheduler. A subclass frames the bytes for its protocol. Destruction cancels the delivery. Not thread-safe.
class UnitDelivery {
 public:
  // The stream that a delivery belongs to. The referents outlive the delivery.
  struct Stream {
    const DeliveryContext& context;
    const proto::Ticket& ticket;
    ReplicaHandle replica;
    EgressScheduler::Flow& flow;
    double cost_share = 1;  // The part of a unit's cost that the stream's reservation is charged.
  };

  // The bytes [begin, end) of `data`.
  struct Payload {
    Buffer data;
    size_t begin = 0;
    size_t end = 0;
  };

  UnitDelivery(const UnitDelivery&) = delete;
  UnitDelivery& operator=(const UnitDelivery&) = delete;
  virtual ~UnitDelivery();

  // Starts or continues an unfinished delivery with the `priority` that it now has, or as excess work if that exceeds
  // the stream's reservation. While the flow is stalled, it holds no data. The unit's first `released_length` bytes
  // may be sent.
  void Update(Priority priority, size_t released_length);
  // Sends nothing and holds no data until the next Update.
  void Stop();

  [[nodiscard]] bool is_reserved() const { return is_reserved_; }
  [[nodiscard]] bool is_finished() const { return is_finished_; }

 protected:
  // Delivers the bytes from `plan.offset` to `end_offset`, and at least the last of them. `stream` must outlive it.
  UnitDelivery(const Stream& stream, UnitIndex unit, const UnitPlan& plan, const Priority& priority, size_t end_offset);

  [[nodiscard]] const Priority& priority() const { return priority_; }
  // Of the first byte that is not sent yet.
  [[nodiscard]] size_t offset() const { return offset_; }

 private:
  // None of these may destroy the delivery.
  [[nodiscard]] virtual uint32_t GetMirrorLevel() const = 0;
  // Returns what to send in place of the verified `payload`, the same on each call; nullopt finishes the delivery.
  virtual std::optional<Payload> ConvertData(Payload payload) { return payload; }
  // `sources` has that of the unit. Any that are added follow it in the delivered bytes.
  virtual void CompleteSources(std::vector<UnitFetcher::Source>& /*sources*/) const {}
  // All bytes are in memory, those of the unit with the viewer's prefixes. It recurs after a stall of the flow.
  virtual void OnDataReady(const PrefixWeights& /*weights*/) {}
  virtual void SendSlice(Buffer slice) = 0;
  // `is_lost` is the result of ReplicaStore::IsLost.
  virtual void SendFailure(const Error& error, bool is_lost) = 0;
  // Runs after the last slice or the failure.
  virtual void OnFinished() {}

  [[nodiscard]] StreamBudgets::Request MakeReservationRequest(WorkClass work_class) const;
  [[nodiscard]] Priority GetChainPriority() const;
  void SetPriority(const Priority& priority);
  void Start();
  void HandleFetch(size_t index, const Result<>& result);
  void StartTransfer();
  void QueueReleasedBytes();
  void HandleTurn(size_t length);
  void Finish();

  const Stream& stream_;
  UnitIndex unit_;
  UnitPlan plan_;
  Priority priority_;
  TimePoint start_time_;
  Duration initial_late_duration_;  // The flow's, at start_time_.
  size_t offset_;
  size_t end_offset_;
  size_t released_length_ = 0;
  size_t queued_length_ = 0;               // The end of the bytes that transfer_ has been given.
  std::optional<TimePoint> min_deadline_;  // See StreamBudgets::ReserveDeadline.
  WorkClass chain_class_ = WorkClass::kStartup;
  bool is_reserved_ = false;
  bool is_running_ = false;
  bool is_finished_ = false;
  std::list<UnitFetcher> fetchers_;
  size_t unfinished_fetcher_count_ = 0;
  std::vector<Buffer> parts_;  // The offsets refer to their concatenation.
  std::optional<EgressScheduler::Transfer> transfer_;
};

}  // namespace stripecast
