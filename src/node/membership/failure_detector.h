#pragma once

#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "erasure/erasure_scheme.h"
#include "protocol/node_status.pb.h"

namespace stripecast {

constexpr Duration kHeartbeatInterval = 200ms;
constexpr uint32_t kSilenceIntervalCount = 4;

// What one heartbeat says about its sender.
struct PeerHealth {
  SlotMask silent_slots = 0;
  bool is_lagging = false;
  bool has_failed_disk = false;
  proto::NodeLoad load;
};

// Decides which slots of a group are suspected, from one node's point of view.
//
// A peer is silent after four intervals without a heartbeat (0.6 to 0.8 s). Intervals are counted, not measured, so a
// pause of this process counts as one. A link is down if either end finds the other silent, which covers one-way
// partitions. A slot is suspected if its links to a majority of the group are down. Only this node and the peers that
// it hears vote, so a node that is itself partitioned suspects no one. Viewers can exclude only as many slots as
// the group has parities, and a slow node serves them better than a dead one. Beside an unreachable slot, lagging slots
// are therefore suspected only up to that number. Slots with a failed disk come last: such a disk may still be
// readable.
class FailureDetector {
 public:
  FailureDetector() = default;
  // `own_slot` is nullopt for a former holder, which has no vote.
  FailureDetector(ErasureScheme scheme, std::optional<SlotIndex> own_slot)
      : scheme_(scheme), peers_(scheme.group_size()), own_slot_(own_slot) {}

  void RecordHeartbeat(SlotIndex slot, const PeerHealth& health);
  // Call once for each kHeartbeatInterval.
  void AdvanceInterval();
  // Forgets everything about `slot`, which has a new holder.
  void ResetSlot(SlotIndex slot);

  // Applies the events so far, and returns whether the suspected slots have changed.
  bool UpdateSuspicion(TimePoint now, bool is_own_slot_lagging, bool has_own_disk_failed = false);
  [[nodiscard]] SlotMask GetSuspectedSlots() const { return suspected_slots_; }
  // Returns the slots that were unreachable, however briefly, in the last two intervals.
  [[nodiscard]] SlotMask GetRecentlyUnreachableSlots(TimePoint now) const;
  // Returns, for each slot, zero or how long it has been suspected, which is at least 1 ms.
  [[nodiscard]] std::vector<Duration> GetSuspicionDurations(TimePoint now) const;

  [[nodiscard]] SlotMask GetSilentSlots() const;
  // Unlike the complement of GetSilentSlots, this omits peers that have not been heard yet.
  [[nodiscard]] SlotMask GetConnectedSlots() const;
  // Of the peers that are heard and not suspected.
  [[nodiscard]] std::vector<proto::NodeLoad> ListPeerLoads() const;

 private:
  struct Peer {
    uint32_t missed_interval_count = 0;
    std::optional<PeerHealth> health;  // Absent before the first heartbeat and after a long silence.
    bool is_lagging = false;           // Outlasts `health`, because a slow link also delays heartbeats.
    std::optional<TimePoint> suspicion_start_time;
    TimePoint last_unreachable_time = TimePoint::min();
  };

  [[nodiscard]] int CountFailedLinks(SlotIndex slot, SlotMask own_silent_slots) const;
  template <typename Predicate>
  [[nodiscard]] SlotMask SelectSlots(Predicate predicate) const;

  ErasureScheme scheme_;
  std::vector<Peer> peers_;
  std::optional<SlotIndex> own_slot_;
  SlotMask suspected_slots_ = 0;
};

}  // namespace stripecast
