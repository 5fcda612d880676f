#include "node/membership/failure_detector.h"

#include <algorithm>
#include <bit>

#include "protocol/group_config.h"

namespace stripecast {
namespace {

// The last heartbeat counts until the other peers have reported the silence too, so that suspicion has no gap.
constexpr uint32_t kHealthExpiryIntervalCount = 7;

}  // namespace

template <typename Predicate>
SlotMask FailureDetector::SelectSlots(Predicate predicate) const {
  SlotMask mask = 0;
  for (SlotIndex slot = 0; slot < peers_.size(); ++slot) {
    if (predicate(slot)) mask |= GetSlotBit(slot);
  }
  return mask;
}

void FailureDetector::RecordHeartbeat(SlotIndex slot, const PeerHealth& health) {
  peers_[slot].missed_interval_count = 0;
  peers_[slot].health = health;
  peers_[slot].is_lagging = health.is_lagging;
}

void FailureDetector::AdvanceInterval() {
  for (Peer& peer : peers_) {
    peer.missed_interval_count = std::min(peer.missed_interval_count + 1, kHealthExpiryIntervalCount);
    if (peer.missed_interval_count == kHealthExpiryIntervalCount) peer.health.reset();
  }
}

void FailureDetector::ResetSlot(SlotIndex slot) {
  peers_[slot] = {};
  for (Peer& peer : peers_) {
    if (peer.health) peer.health->silent_slots &= ~GetSlotBit(slot);
  }
}

int FailureDetector::CountFailedLinks(SlotIndex slot, SlotMask own_silent_slots) const {
  const auto finds_silent = [&](SlotIndex receiver, SlotIndex sender) {
    const auto& health = peers_[receiver].health;
    return receiver == own_slot_ ? HasSlot(own_silent_slots, sender) : health && HasSlot(health->silent_slots, sender);
  };
  return std::popcount(SelectSlots([&](SlotIndex voter) {
    return !HasSlot(own_silent_slots, voter) && (finds_silent(voter, slot) || finds_silent(slot, voter));
  }));
}

bool FailureDetector::UpdateSuspicion(TimePoint now, bool is_own_slot_lagging, bool has_own_disk_failed) {
  const SlotMask silent_slots = GetSilentSlots();
  const int majority = GetMajority(static_cast<int>(peers_.size()));
  const SlotMask unreachable_slots =
      SelectSlots([&](SlotIndex slot) { return CountFailedLinks(slot, silent_slots) >= majority; });
  const SlotMask lagging_slots =
      SelectSlots([&](SlotIndex slot) { return slot == own_slot_ ? is_own_slot_lagging : peers_[slot].is_lagging; });
  const SlotMask failed_disk_slots = SelectSlots([&](SlotIndex slot) {
    return slot == own_slot_ ? has_own_disk_failed : peers_[slot].health && peers_[slot].health->has_failed_disk;
  });
  SlotMask suspected_slots = unreachable_slots != 0 ? unreachable_slots : lagging_slots;
  for (SlotMask candidates : {lagging_slots, failed_disk_slots}) {
    for (; candidates != 0 && scheme_.CountTolerableFaults(suspected_slots) > 0; candidates &= candidates - 1)
      suspected_slots |= GetSlotBit(std::countr_zero(candidates));
  }
  for (SlotIndex slot = 0; slot < peers_.size(); ++slot) {
    if (HasSlot(unreachable_slots, slot)) peers_[slot].last_unreachable_time = now;
    auto& start_time = peers_[slot].suspicion_start_time;
    start_time = HasSlot(suspected_slots, slot) ? std::optional(start_time.value_or(now)) : std::nullopt;
  }
  return std::exchange(suspected_slots_, suspected_slots) != suspected_slots;
}

SlotMask FailureDetector::GetRecentlyUnreachableSlots(TimePoint now) const {
  return SelectSlots(
      [&](SlotIndex slot) { return peers_[slot].last_unreachable_time > now - (2 * kHeartbeatInterval); });
}

std::vector<Duration> FailureDetector::GetSuspicionDurations(TimePoint now) const {
  std::vector<Duration> durations;
  for (const Peer& peer : peers_) {
    durations.push_back(peer.suspicion_start_time ? std::max<Duration>(now - *peer.suspicion_start_time, 1ms) : 0us);
  }
  return durations;
}

SlotMask FailureDetector::GetSilentSlots() const {
  return SelectSlots([this](SlotIndex slot) {
    return slot != own_slot_ && peers_[slot].missed_interval_count >= kSilenceIntervalCount;
  });
}

SlotMask FailureDetector::GetConnectedSlots() const {
  return SelectSlots([this](SlotIndex slot) { return peers_[slot].health.has_value(); }) & ~GetSilentSlots();
}

std::vector<proto::NodeLoad> FailureDetector::ListPeerLoads() const {
  std::vector<proto::NodeLoad> loads;
  for (const Peer& peer : peers_) {
    if (peer.health && !peer.suspicion_start_time) loads.push_back(peer.health->load);
  }
  return loads;
}

}  // namespace stripecast
