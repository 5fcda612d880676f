#pragma once

#include <deque>
#include <unordered_map>

#include "node/gateway/gateway_transfers.h"
#include "node/gateway/stream_holds.h"

namespace stripecast {

Result<> VerifyGatewayToken(const KeyRing& keys, std::string_view token);

// The connection of one event loop of a gateway: its transfers, its watches and its lease; see protocol/gateway.proto.
// Not thread-safe.
class GatewayConnection final : private Channel::Handler {
 public:
  // The connection and the id of each watch, by stream.
  using WatchIndex = std::multimap<StreamId, std::pair<GatewayConnection*, uint64_t>>;

  // What the connections of a node share. The referents outlive them.
  struct Context {
    RequestContext& requests;
    const MarkerLog& markers;
    StreamHolds& holds;
    WatchIndex& watches;
    std::function<void(GatewayConnection&)> destroy_connection;
  };

  // `token` is valid. `context` must outlive the connection.
  GatewayConnection(const Context& context, std::unique_ptr<Channel> channel, std::string token);
  GatewayConnection(const GatewayConnection&) = delete;
  GatewayConnection& operator=(const GatewayConnection&) = delete;
  ~GatewayConnection() override;

  // Sends a notice if the state of the watch's ticket has changed.
  void UpdateFence(uint64_t watch_id);
  // Runs `on_applied` once the gateway has applied all notices so far, and never if the connection ends first.
  void AddBarrier(Callback<> on_applied);

  // From then on, the gateway has no lease that this connection has granted so far.
  [[nodiscard]] TimePoint lease_end_time() const { return lease_end_time_; }

 private:
  struct Watch {
    proto::Ticket ticket;
    std::optional<WatchIndex::iterator> index_entry;
    // The ticket is not authentic, or the archive has a record that fences it.
    std::optional<Error> rejection;
    // The updates that have arrived during the read of the archive.
    std::unique_ptr<proto::WatchUpdate> deferred_update;
    std::optional<ErrorCode> announced_code;  // 0 for an accepted ticket.
    bool is_serving = false;                  // It has sent the stream's latest hold.
  };

  void OnFrame(ByteSpan bytes, Buffer payload) override;
  void OnClosed(const Error& /*error*/) override { context_.destroy_connection(*this); }
  void Reject(const Error& error);
  Result<> GrantLease(uint64_t id);
  void HandleUpdate(const proto::WatchUpdate& update);
  void StartWatch(const proto::WatchUpdate& update);
  void RemoveWatch(uint64_t id);
  [[nodiscard]] Result<> CheckWatch(const Watch& watch) const;
  void HoldStream(Watch& watch, Duration duration);
  void StorePosition(uint64_t watch_id, const Watch& watch, const proto::PlayerPosition& position);
  [[nodiscard]] proto::WatchNotice MakeNotice(uint64_t watch_id, proto::WatchNotice::Kind kind,
                                              const Result<>& result) const;
  void SendNotice(proto::WatchNotice notice);
  void Flush();

  const Context& context_;
  const DeliveryContext& delivery_;
  EventLoop& loop_;
  std::unique_ptr<Channel> channel_;
  std::string token_;
  std::optional<SlotIndex> slot_;
  GatewayTransfers transfers_;
  std::unordered_map<uint64_t, Watch> watches_;
  proto::GatewayReply outbox_;
  std::string announced_config_;  // Serialized.
  bool has_announced_records_ = false;
  TimePoint lease_end_time_;
  uint64_t last_barrier_id_ = 0;
  std::deque<std::pair<uint64_t, Callback<>>> barriers_;
  std::unique_ptr<Timer> flush_timer_;
  std::unique_ptr<Timer> idle_timer_;
  Lifetime lifetime_;
};

}  // namespace stripecast
