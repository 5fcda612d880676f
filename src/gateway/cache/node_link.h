#pragma once

#include <deque>
#include <functional>
#include <map>

#include "base/ids.h"
#include "client/viewer/retry_backoff.h"
#include "io/runtime.h"
#include "protocol/gateway.pb.h"
#include "rpc/channel.h"

namespace stripecast {

// The connection of one event loop to one slot of a group, which all playbacks of that loop share. It reconnects by
// itself, and renews its lease every kGatewayLeaseInterval. Not thread-safe.
class NodeLink final : private Channel::Handler {
 public:
  // No method may destroy the link.
  class Observer {
   public:
    virtual ~Observer() = default;
    // A new connection has answered. It has no watch, and the previous connection's lease has ended.
    virtual void OnAttached(SlotIndex slot) = 0;
    virtual void OnLease(const proto::Lease& lease) = 0;
    virtual void OnNotice(SlotIndex slot, const proto::WatchNotice& notice) = 0;
  };

  // One request in progress. Destruction cancels it, also from inside `done`.
  class Transfer {
   public:
    // `link` must outlive the transfer. It fails with kUnavailable if the link is or becomes disconnected.
    Transfer(NodeLink& link, proto::TransferRequest request, Completion<Buffer> done);
    Transfer(const Transfer&) = delete;
    Transfer& operator=(const Transfer&) = delete;
    ~Transfer();

    [[nodiscard]] size_t received_length() const { return received_length_; }

   private:
    friend class NodeLink;

    void Complete(Result<Buffer> result);

    NodeLink& link_;
    uint64_t id_;
    Buffer data_;
    size_t received_length_ = 0;
    Completion<Buffer> done_;
    Lifetime lifetime_;
  };

  // The referents must outlive the link. `token` is a backend token, which its owner may replace.
  NodeLink(Runtime runtime, const std::string& token, SlotIndex slot, Observer& observer);

  // Reconnects if `address` is a new one.
  void SetAddress(const std::string& address);
  // Sends `update` within `max_delay`, or drops it unless the link is attached.
  void SendUpdate(const proto::WatchUpdate& update, Duration max_delay);
  // Requests a lease now, unless a request is unanswered or very recent.
  void Probe();

  [[nodiscard]] const std::string& address() const { return address_; }
  [[nodiscard]] bool is_attached() const { return state_ == State::kAttached; }
  // Whether the last connection has failed, and no later one has answered.
  [[nodiscard]] bool is_down() const { return state_ == State::kDown; }
  [[nodiscard]] bool is_group_late() const { return is_group_late_; }
  // Returns the time after which a probe without an answer shows a fault.
  [[nodiscard]] Duration GetProbeTimeout() const;
  // Returns whether nothing has arrived for that time since a request for a lease.
  [[nodiscard]] bool IsSilent() const;
  // A lease outlasts its connection, since the node waits for its expiry.
  [[nodiscard]] bool HasLease(TimePoint now, WallTime wall_time) const;

 private:
  enum class State : uint8_t { kConnecting, kAttached, kDown };

  // The monotonic clock stands still while the machine is suspended, so a lease expires by either clock.
  struct LeaseRequest {
    uint64_t id = 0;
    TimePoint time = TimePoint::min();
    WallTime wall_time;
  };

  Buffer AllocatePayload(ByteSpan message, size_t length) override;
  void OnFrame(ByteSpan message, Buffer payload) override;
  void OnClosed(const Error& error) override;
  void HandlePart(const proto::TransferPart& part, size_t length);
  void HandleLease(const proto::Lease& lease);
  void Connect();
  void RenewLease();
  void RequestLease();
  [[nodiscard]] Duration GetSilence() const;
  void ScheduleFlush(Duration max_delay);
  void Flush();

  Runtime runtime_;
  const std::string& token_;
  SlotIndex slot_;
  Observer& observer_;
  std::string address_;
  State state_ = State::kDown;
  std::unique_ptr<Channel> channel_;
  std::string sent_token_;
  RetryBackoff backoff_;
  proto::GatewayMessage outbox_;
  TimePoint flush_time_ = TimePoint::max();
  uint64_t last_id_ = 0;
  std::map<uint64_t, Transfer*> transfers_;
  std::deque<LeaseRequest> unanswered_requests_;
  TimePoint probe_time_;
  LeaseRequest lease_;
  Duration round_trip_{};
  bool is_group_late_ = false;
  std::unique_ptr<Timer> flush_timer_;
  std::unique_ptr<Timer> lease_timer_;  // Also reconnects.
};

}  // namespace stripecast
