#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "base/ids.h"
#include "client/viewer/retry_backoff.h"
#include "erasure/erasure_scheme.h"
#include "io/pause_tolerant_timer.h"
#include "io/runtime.h"
#include "protocol/viewer.pb.h"
#include "rpc/channel.h"

namespace stripecast {

// What a viewer has received from one slot.
struct LinkActivity {
  TimePoint last_receive_time;
  size_t payload_byte_count = 0;     // A running total.
  size_t partial_slice_length = 0;   // The part of it that belongs to an incomplete slice.
  size_t connection_byte_count = 0;  // The part of the total that the present connection has carried.
  bool has_answered = false;         // The node has answered the subscription and every probe.
  bool is_group_late = false;        // See proto::DeliveryNotice.
};

// A viewer's connections to the nodes of its group. It follows changes of the slots' holders, reconnects after
// failures, and tells which slots are faulty: those that most nodes suspect, and those whose connection has failed and
// is not yet subscribed again. Not thread-safe.
class GroupLinks {
 public:
  // No method may destroy the links.
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual proto::ViewerMessage MakeFirstMessage(bool is_reconnection) = 0;
    // Returns the destination of a slice, or an empty buffer if it has none.
    virtual Buffer AllocateSlice(SlotIndex slot, const proto::UnitSlice& slice, size_t length) = 0;
    virtual void OnNodeMessage(SlotIndex slot, const proto::NodeMessage& message, const Buffer& payload) = 0;
    // Runs after anything but a call from the observer may have changed GetFaultySlots.
    virtual void OnHealthChanged() = 0;
  };

  GroupLinks(Runtime runtime, Observer& observer);

  // Replaces all connections. Those of `unavailable_slots` start out as failed. Those of `deferred_slots` open after a
  // short delay, or at the next fault. A positive `connect_delay` defers all of them by that time instead.
  void Connect(const proto::GroupConfig& config, SlotMask unavailable_slots, SlotMask deferred_slots,
               Duration connect_delay = {});
  // Ends that delay for `slots`.
  void OpenDeferredLinks(SlotMask slots = ~SlotMask{0});
  // Adopts the addresses of `config` unless it is outdated, or more nodes have confirmed the present ones.
  void UpdateConfig(const proto::GroupConfig& config);
  // Replaces a working connection, which drops the data on its way. The slot fails only if the new one does.
  void Reconnect(SlotIndex slot);
  // While suspended, closed connections are not opened again.
  void SetSuspended(bool is_suspended);
  [[nodiscard]] bool is_suspended() const { return is_suspended_; }
  // Closes all connections for good. With `flushes_output`, each stays open for a few seconds, even if the links are
  // destroyed, so that one which is not established yet still delivers its messages.
  void Close(bool flushes_output = false);
  [[nodiscard]] bool is_closed() const { return is_closed_; }

  // Does nothing if the slot has no connection.
  void Send(SlotIndex slot, const proto::ViewerMessage& message);
  // Sends `report` as a probe, unless one is unanswered. It connects first if the backoff allows that. A connection
  // that stays silent fails.
  void Probe(SlotIndex slot, proto::ViewerMessage report);
  // Like Probe, for a `report` that excludes the slot. Neither data nor the answer to an earlier probe ends
  // or extends its timeout.
  void Fence(SlotIndex slot, proto::ViewerMessage report);

  [[nodiscard]] uint32_t group_size() const { return static_cast<uint32_t>(links_.size()); }
  // Returns the id of the key that signs tickets, if a majority of the group has reported the same.
  [[nodiscard]] std::optional<uint32_t> FindActiveKey() const;
  // The duration of the fastest subscription so far.
  [[nodiscard]] Duration handshake_time() const { return handshake_time_; }
  [[nodiscard]] SlotMask GetSubscribedSlots() const;
  [[nodiscard]] SlotMask failed_slots() const { return failed_slots_; }
  [[nodiscard]] SlotMask suspected_slots() const { return suspected_slots_; }
  [[nodiscard]] SlotMask GetFaultySlots() const { return failed_slots_ | suspected_slots_; }
  [[nodiscard]] bool IsGroupReadable() const { return scheme_.CanTolerate(GetFaultySlots()); }
  // Returns whether a connection has outlasted its timeout only because the whole group is slow.
  [[nodiscard]] bool HasQueuedLink() const;
  [[nodiscard]] std::string GetFaultReason(SlotIndex slot) const;
  [[nodiscard]] LinkActivity GetActivity(SlotIndex slot) const;

 private:
  enum class LinkState : uint8_t { kClosed, kConnecting, kAnswering, kSubscribed };

  struct Link final : Channel::Handler {
    Link(GroupLinks& links, SlotIndex link_slot) : owner(links), slot(link_slot) {}
    Buffer AllocatePayload(ByteSpan bytes, size_t length) override;
    void OnFrame(ByteSpan bytes, Buffer payload) override;
    void OnClosed(const Error& error) override;
    void CloseChannel();

    GroupLinks& owner;
    SlotIndex slot;
    std::string address;
    std::unique_ptr<Channel> channel;
    LinkState state = LinkState::kClosed;
    TimePoint connect_time;
    TimePoint close_time;
    TimePoint first_connect_time;  // Of the attempts that are still unanswered.
    RetryBackoff backoff;
    std::optional<TimePoint> probe_time;  // Of the unanswered probe.
    int unanswered_probe_count = 0;       // Applies while probe_time is set.
    size_t payload_byte_count = 0;        // Without the incomplete slice.
    size_t initial_byte_count = 0;        // When the connection was opened.
    bool is_fenced = false;               // Applies while probe_time is set.
    bool is_queued = false;               // IsQueuedInSlowGroup held at a timeout, and nothing has arrived since.
    bool is_redirected = false;           // The end of the connection is then no reason to exclude the slot.
    bool is_group_late = false;
    SlotMask suspected_slots = 0;   // As this node reports them.
    SlotMask dissenting_slots = 0;  // The nodes that name another process as this slot's holder.
    uint32_t active_key_id = 0;
    std::string failure_reason;
  };

  // Closes the connection, and marks the slot as failed.
  void Disconnect(SlotIndex slot, std::string reason);
  void OpenLink(Link& link, bool is_reconnection);
  void HandleView(Link& link, const proto::GroupView& view);
  void UpdateSuspectedSlots();
  // Returns whether the node's kernel has all that was sent, and the nodes' answers are late in general.
  [[nodiscard]] bool IsQueuedInSlowGroup(const Link& link) const;
  [[nodiscard]] TimePoint GetActionTime(const Link& link) const;
  void StartTimer();
  void OnTimerExpired();

  Runtime runtime_;
  Observer& observer_;
  std::deque<Link> links_;
  ErasureScheme scheme_;
  uint64_t config_version_ = 0;
  SlotMask failed_slots_ = 0;
  SlotMask suspected_slots_ = 0;
  SlotMask deferred_slots_ = 0;
  TimePoint deferral_end_time_;
  TimePoint connect_delay_end_time_;
  Duration handshake_time_;
  bool is_suspended_ = false;
  bool is_closed_ = false;
  PauseTolerantTimer timer_;
};

}  // namespace stripecast
