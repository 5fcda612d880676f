#pragma once

#include <optional>

#include "node/push/delivery_context.h"
#include "node/push/path_pacer.h"
#include "node/push/push_schedule.h"

namespace stripecast {

// Carries out one push: reads or reconstructs the unit, and sends it through the egress scheduler. A local unit that is
// corrupt is reconstructed instead. Destruction cancels it. Not thread-safe.
class UnitDelivery {
 public:
  // The stream that a delivery belongs to. The referents outlive the delivery.
  struct Stream {
    const DeliveryContext& context;
    const proto::Ticket& ticket;
    ReplicaHandle replica;
    const PushSchedule& schedule;
    Channel& channel;
    EgressScheduler::Flow& flow;
    PathPacer& path_pacer;
  };

  // `on_finished` runs after the unit or its failure has been sent; it must not destroy the delivery.
  UnitDelivery(const Stream& stream, const Push& push, Callback<> on_finished);
  UnitDelivery(const UnitDelivery&) = delete;
  UnitDelivery& operator=(const UnitDelivery&) = delete;
  ~UnitDelivery();

  // Starts or continues the delivery with the `priority` that the schedule now gives it, or as excess work if that
  // exceeds the stream's reservation. While the flow is stalled, it holds no data. The unit's first
  // `released_length` bytes may be sent.
  void Update(Priority priority, size_t released_length);

  [[nodiscard]] const Push& push() const { return push_; }
  [[nodiscard]] bool is_reserved() const { return is_reserved_; }
  [[nodiscard]] bool is_finished() const { return is_finished_; }

 private:
  [[nodiscard]] StreamBudgets::Request MakeReservationRequest(WorkClass work_class) const;
  [[nodiscard]] Priority GetChainPriority() const;
  void SetPriority(const Priority& priority);
  void Start();
  void Stop();
  void Reconstruct(uint32_t mirror_level);
  void DescribeFirstSlice(UnitIndex prefix_begin);
  // Returns the viewer's measured rate, or 0 if its last unit was so much shorter that round trips dominated its time.
  [[nodiscard]] double GetComparableDownlinkRate() const;
  void StartTransfer(const Buffer& data, UnitIndex prefix_begin);
  void QueueReleasedBytes();
  void SendSlice(size_t offset, size_t length);
  void Finish();

  const Stream& stream_;
  Push push_;
  Callback<> on_finished_;
  TimePoint start_time_;
  Duration initial_late_duration_;  // The flow's, at start_time_.
  size_t offset_;                   // Of the first byte that is not sent yet.
  size_t released_length_ = 0;
  size_t queued_length_ = 0;               // The end of the bytes that transfer_ has been given.
  std::optional<TimePoint> min_deadline_;  // See StreamBudgets::ReserveDeadline.
  WorkClass chain_class_ = WorkClass::kStartup;
  bool is_reserved_ = false;
  bool is_running_ = false;
  bool is_finished_ = false;
  DiskScheduler::OperationId read_id_ = 0;
  std::optional<ChainExecutor::RequestId> chain_request_;  // While the reconstruction is in progress.
  Buffer data_;
  proto::NodeMessage slice_message_;
  std::optional<EgressScheduler::Transfer> transfer_;
  Lifetime lifetime_;
};

}  // namespace stripecast
