#include "headend/streams/reservation_table.h"

#include <algorithm>

namespace stripecast {

uint32_t ReplicaUsage::GetPinnedMirrorLevel() const {
  auto level = static_cast<uint32_t>(counts_by_mirror_level.size() - 1);
  while (level > 0 && counts_by_mirror_level[level] == 0) --level;
  return level;
}

const Reservation* ReservationTable::FindReservation(StreamId id) const {
  const auto entry = entries_.find(id);
  return entry == entries_.end() ? nullptr : &entry->second.reservation;
}

size_t ReservationTable::CountCoveringReservations(ReplicaId replica) const {
  return covering_counts_.contains(replica) ? covering_counts_.at(replica) : 0;
}

bool ReservationTable::HasCapacity(const Reservation& candidate, const GroupResources& resources) {
  const Entry entry{candidate, PriceStream(group_size_, candidate.profile)};
  StreamLoad load = entry.load;
  load.Add(load_, 1);
  if (ComputeLoadShare(resources, load) > 1) return false;
  const auto usage = replicas_.find(candidate.replica);
  if (usage != replicas_.end() && !usage->second.phases.HasHeadroom(candidate.phase, resources, load, entry.load))
    return false;
  AccountEntry(entry, 1);
  const bool has_capacity = GetLoadShare(resources) <= 1;
  AccountEntry(entry, -1);
  return has_capacity;
}

double ReservationTable::GetLoadShare(const GroupResources& resources) const {
  return std::max(ComputeLoadShare(resources, load_), skew_.GetMaxLinkRate() / ComputeBusiestLinkLimit(resources));
}

void ReservationTable::PutReservation(StreamId id, const Reservation& reservation) {
  const Entry entry{reservation, PriceStream(group_size_, reservation.profile), clock_, clock_};
  EraseReservation(id);
  entries_.emplace(id, entry);
  AccountEntry(entry, 1);
}

void ReservationTable::EraseReservation(StreamId id) {
  if (const auto entry = entries_.extract(id)) AccountEntry(entry.mapped(), -1);
  if (!entries_.empty()) return;
  // Discards rounding errors.
  load_ = {};
  skew_ = LayoutSkew(group_size_);
}

void ReservationTable::SetMirrorLevel(StreamId id, uint32_t mirror_level) {
  Entry& entry = entries_.at(id);
  AccountEntry(entry, -1);
  entry.reservation.profile.mirror_level = mirror_level;
  entry.load = PriceStream(group_size_, entry.reservation.profile);
  AccountEntry(entry, 1);
}

void ReservationTable::SetPhase(StreamId id, WallTime phase) {
  Entry& entry = entries_.at(id);
  PhaseHistogram& phases = replicas_.at(entry.reservation.replica).phases;
  phases.AddRate(std::exchange(entry.reservation.phase, phase), -entry.load.link_rate);
  phases.AddRate(phase, entry.load.link_rate);
}

const Reservation* ReservationTable::RecordConnection(StreamId id, bool is_paused) {
  const auto entry = entries_.find(id);
  if (entry == entries_.end()) return nullptr;
  entry->second.connection_time = clock_;
  if (!is_paused) entry->second.playing_time = clock_;
  return &entry->second.reservation;
}

std::vector<StreamId> ReservationTable::AdvanceClock(Duration elapsed, Duration reconnect_grace, Duration max_pause) {
  clock_ += elapsed;
  std::vector<StreamId> expired_ids;
  for (const auto& [id, entry] : entries_) {
    if (clock_ - entry.connection_time > reconnect_grace || entry.connection_time - entry.playing_time > max_pause) {
      expired_ids.push_back(id);
    }
  }
  std::ranges::sort(expired_ids);
  return expired_ids;
}

void ReservationTable::AccountEntry(const Entry& entry, int sign) {
  const Reservation& reservation = entry.reservation;
  load_.Add(entry.load, sign);
  skew_.AddStream(reservation.replica, {group_size_, reservation.seed, reservation.unit_count}, reservation.profile,
                  entry.load, sign);
  ReplicaUsage& usage = replicas_[reservation.replica];
  usage.reservation_count += sign;
  usage.bits_per_second += sign * reservation.profile.bits_per_second;
  usage.counts_by_mirror_level.at(reservation.profile.mirror_level) += sign;
  usage.phases.AddRate(reservation.phase, sign * entry.load.link_rate);
  if (usage.reservation_count == 0) replicas_.erase(reservation.replica);
  for (const ReplicaId replica : reservation.covered_replicas) {
    if ((covering_counts_[replica] += sign) == 0) covering_counts_.erase(replica);
  }
}

}  // namespace stripecast
