#pragma once

#include <array>

#include "gateway/cache/group_client.h"
#include "protocol/stream_record.h"

namespace stripecast {

// The permission to serve one ticket, and the path of its player's reports. It watches the ticket's fence on every
// node.
//
// It is valid while a read quorum has accepted the ticket on connections whose leases have not expired. Each
// acknowledged revocation is on one of those nodes, which has sent its notice before any later lease, and has awaited
// the notice's confirmation or the expiry of the earlier lease. Renewals thus cost nothing for each playback. Not
// thread-safe.
class StreamLease {
 public:
  // `on_change` runs after each notice, and must not use or destroy the lease.
  // For `hold_end_time`, see HoldStream; a time in the past holds nothing.
  // `previous` is the playback's last lease, or null.
  StreamLease(std::shared_ptr<GroupClient> group, std::string ticket, TimePoint hold_end_time,
              const StreamLease* previous, Callback<> on_change);
  StreamLease(const StreamLease&) = delete;
  StreamLease& operator=(const StreamLease&) = delete;
  ~StreamLease();

  // If the result is false, `on_change` also runs after the group's next lease.
  [[nodiscard]] bool CheckValidity();
  // Nodes that have rejected the ticket as stale accept it again once they store a later ticket of the stream. The
  // first returns whether the validity may stem from that; the second, whether it must.
  [[nodiscard]] bool MayFollowRestart() const;
  [[nodiscard]] bool WasReleased() const;
  // Keeps the stream's reservation until `end_time` and the head-end's reconnect_grace_s after it, and claims the
  // playback from other gateways.
  void HoldStream(TimePoint end_time);
  // Returns the argument for IsPositionStored, or 0 if the report is not durable. It is durable if `is_durable` is set
  // or an earlier one is not stored yet. Any other report waits briefly for a shared message, and up to `spare_time`
  // longer.
  uint64_t SendPosition(proto::PlayerPosition position, bool is_durable, Duration spare_time = 0s);
  // Stores `depth` for the playback's other gateways, if it exceeds prefetch_depth().
  void RaisePrefetchDepth(uint32_t depth);
  // The request for the next lease carries it.
  void SendSample(proto::ViewingSample sample);
  // Returns whether that report or a later one is on a write quorum's disks, and stored_version() has a read quorum's.
  [[nodiscard]] bool IsPositionStored(uint64_t id) const;

  [[nodiscard]] const std::shared_ptr<GroupClient>& group() const { return group_; }
  [[nodiscard]] const std::string& ticket() const { return ticket_; }
  // The latest error of a node that rejects the ticket now. kPermissionDenied is final.
  [[nodiscard]] const std::optional<Error>& refusal() const { return refusal_; }
  // Set once a node has named the group to which the stream has moved.
  [[nodiscard]] const std::optional<proto::Redirect>& redirect() const { return redirect_; }
  // The same as refusal() for the latest durable report.
  [[nodiscard]] const std::optional<Error>& position_refusal() const { return position_refusal_; }
  [[nodiscard]] bool is_served_elsewhere() const { return is_served_elsewhere_; }
  // The highest that a node has stated, and that report's state.
  [[nodiscard]] PositionVersion stored_version() const { return stored_version_; }
  [[nodiscard]] bool is_stored_as_paused() const { return is_stored_as_paused_; }
  // The highest that a node has stated; see proto::WatchNotice.
  [[nodiscard]] uint64_t min_download_sequence() const { return min_download_sequence_; }
  // The highest that this gateway or a node has stated, or 0; see PrefetchDetector.
  [[nodiscard]] uint32_t prefetch_depth() const { return prefetch_depth_; }
  [[nodiscard]] TimePoint hold_end_time() const { return hold_end_time_; }
  // That of the holds which the nodes had when they accepted the ticket.
  [[nodiscard]] TimePoint inherited_hold_end_time() const { return inherited_hold_end_time_; }

 private:
  friend class GroupClient;

  void StartWatch(SlotIndex slot);
  void HandleNotice(SlotIndex slot, const proto::WatchNotice& notice);
  void HandleFence(SlotIndex slot, const proto::WatchNotice& notice);
  void Broadcast(proto::WatchUpdate update, Duration max_delay);
  [[nodiscard]] uint32_t GetHoldMilliseconds() const;

  std::shared_ptr<GroupClient> group_;
  std::string ticket_;
  Callback<> on_change_;
  uint64_t watch_id_;
  SlotMask accepting_slots_ = 0;
  SlotMask refusing_slots_ = 0;
  SlotMask stale_slots_ = 0;  // Those that have ever answered kStaleTicket.
  std::optional<Error> refusal_;
  std::optional<Error> position_refusal_;
  std::optional<proto::Redirect> redirect_;
  bool is_served_elsewhere_ = false;
  bool is_stored_as_paused_ = false;
  PositionVersion stored_version_;
  uint64_t min_download_sequence_ = 0;
  uint32_t prefetch_depth_ = 0;
  TimePoint hold_end_time_;
  TimePoint inherited_hold_end_time_;
  uint64_t last_position_id_ = 0;
  std::optional<proto::PlayerPosition> unstored_position_;
  // The latest position if it is not durable. No node confirms it, so each new connection gets it again.
  std::optional<proto::PlayerPosition> unconfirmed_position_;
  // Of this lease or an earlier one. It is absent after a stop, which must not end a later ticket.
  std::optional<proto::PlayerPosition> latest_position_;
  std::array<uint64_t, kMaxGroupSize> stored_position_ids_{};  // By slot.
};

}  // namespace stripecast
