#include "headend/admission/reservation_table.h"

#include <algorithm>
#include <cmath>

namespace stripecast {
namespace {

// A viewer's buffer holds 4 to 6 s.
constexpr Duration kMeanBuffer = 5s;
constexpr double kDiscardAveragingSeconds = 30;

StreamLoad ComputeReservedLoad(GroupLayout layout, const Reservation& reservation) {
  return reservation.is_download ? StreamLoad() : ComputeStreamLoad(layout, reservation.profile);
}

}  // namespace

uint32_t ReplicaCoverage::GetPinnedMirrorLevel() const {
  auto level = static_cast<uint32_t>(counts_by_mirror_level.size() - 1);
  while (level > 0 && counts_by_mirror_level[level] == 0) --level;
  return level;
}

double ReservationTable::GetRequestedShare() const {
  return load_.played_rate > 0 ? std::clamp(requested_rate_ / load_.played_rate, 0.0, 1.0) : 0;
}

const Reservation* ReservationTable::FindReservation(StreamId id) const {
  const auto entry = entries_.find(id);
  return entry == entries_.end() ? nullptr : &entry->second.reservation;
}

std::vector<StreamId> ReservationTable::ListStreams(absl::FunctionRef<bool(const Reservation&)> predicate) const {
  std::vector<StreamId> ids;
  for (const auto& [id, entry] : entries_) {
    if (predicate(entry.reservation)) ids.push_back(id);
  }
  std::ranges::sort(ids);
  return ids;
}

void ReservationTable::PutReservation(StreamId id, const Reservation& reservation) {
  const Entry entry{reservation, ComputeReservedLoad(layout_, reservation), clock_, clock_};
  EraseReservation(id);
  entries_.emplace(id, entry);
  AccountEntry(entry, 1);
}

void ReservationTable::EraseReservation(StreamId id) {
  if (const auto entry = entries_.extract(id)) AccountEntry(entry.mapped(), -1);
  if (!entries_.empty()) return;
  // Discards rounding errors.
  load_ = cdn_load_ = {};
  requested_rate_ = 0;
}

StreamLoad ReservationTable::AddOriginLoad(const StreamLoad& cdn_load) const {
  StreamLoad load = load_;
  if (std::round(cdn_load.stream_count) > 0)
    load.Add(cdn_load, origin_.GetRate(cdn_load.played_rate) / cdn_load.played_rate);
  return load;
}

StreamLoad ReservationTable::ComputeLoadWith(const Reservation& reservation) const {
  StreamLoad sum = ComputeStreamLoad(layout_, reservation.profile);
  sum.Add(reservation.is_cdn ? cdn_load_ : load(), 1);
  return reservation.is_cdn ? AddOriginLoad(sum) : sum;
}

void ReservationTable::UpdateOrigin(Duration elapsed, double origin_rate, double min_link_rate) {
  const double max_cost =
      GetDegradedCost(scheme(), /*mirror_level=*/0, ViewerXor::kNone, layout_.reserved_fault_count()).transfer_count;
  origin_.Update(elapsed, origin_rate, cdn_load_.played_rate, min_link_rate / max_cost);
}

void ReservationTable::RepriceReservation(StreamId id, absl::FunctionRef<void(Reservation&)> update_price) {
  Entry& entry = entries_.at(id);
  AccountEntry(entry, -1);
  update_price(entry.reservation);
  entry.load = ComputeReservedLoad(layout_, entry.reservation);
  AccountEntry(entry, 1);
}

void ReservationTable::SetPhase(StreamId id, WallTime phase) {
  Entry& entry = entries_.at(id);
  AccountEntry(entry, -1);
  if (entry.has_playhead && std::chrono::abs(phase - entry.reservation.phase) > kMeanBuffer)
    RecordDiscard(entry, kMeanBuffer);
  entry.reservation.phase = phase;
  entry.has_playhead = true;
  AccountEntry(entry, 1);
}

void ReservationTable::RecordClose(StreamId id, WallTime now) {
  Entry& entry = entries_.at(id);
  const Duration remaining_duration = entry.reservation.phase + entry.reservation.replica.duration - now;
  if (entry.has_playhead) RecordDiscard(entry, std::clamp(remaining_duration, Duration::zero(), kMeanBuffer));
}

// A viewer that keeps seeking gets only spare capacity for it, so it counts as at most one more stream.
void ReservationTable::RecordDiscard(Entry& entry, Duration unplayed_duration) {
  const Duration elapsed = clock_ - std::exchange(entry.discard_time, clock_);
  discard_rate_ += entry.load.link_rate * ToSeconds(std::min(unplayed_duration, elapsed)) / kDiscardAveragingSeconds;
}

const Reservation* ReservationTable::RecordConnection(StreamId id, bool is_paused) {
  const auto entry = entries_.find(id);
  if (entry == entries_.end()) return nullptr;
  entry->second.connection_time = clock_;
  if (!is_paused) entry->second.playing_time = clock_;
  entry->second.has_playhead &= !is_paused;
  SetPaused(entry->second, is_paused);
  return &entry->second.reservation;
}

void ReservationTable::SetPaused(Entry& entry, bool is_paused) {
  if (is_paused == entry.is_paused) return;
  AccountEntry(entry, -1);
  entry.is_paused = is_paused;
  AccountEntry(entry, 1);
}

size_t ReservationTable::CountIdleStreams(Duration duration) const {
  return std::ranges::count_if(entries_, [&](const auto& entry) {
    return entry.second.is_paused || clock_ - entry.second.connection_time > duration;
  });
}

void ReservationTable::EndPause(StreamId id) {
  if (const auto entry = entries_.find(id); entry != entries_.end()) SetPaused(entry->second, false);
}

std::vector<StreamId> ReservationTable::ListDisconnectedPauses(Duration duration) const {
  std::vector<StreamId> ids;
  for (const auto& [id, entry] : entries_) {
    if (entry.is_paused && entry.reservation.pauses_without_connection && clock_ - entry.connection_time > duration) {
      ids.push_back(id);
    }
  }
  std::ranges::sort(ids);
  return ids;
}

std::vector<StreamId> ReservationTable::AdvanceClock(Duration elapsed, Duration reconnect_grace, Duration max_pause) {
  clock_ += elapsed;
  discard_rate_ *= std::exp(-ToSeconds(elapsed) / kDiscardAveragingSeconds);
  std::vector<StreamId> expired_ids;
  for (const auto& [id, entry] : entries_) {
    const Duration connection_time =
        entry.is_paused && entry.reservation.pauses_without_connection ? clock_ : entry.connection_time;
    if (clock_ - connection_time > reconnect_grace || connection_time - entry.playing_time > max_pause) {
      expired_ids.push_back(id);
    }
  }
  std::ranges::sort(expired_ids);
  return expired_ids;
}

void ReservationTable::AccountEntry(const Entry& entry, int sign) {
  if (entry.reservation.is_download) download_count_ += sign;
  const Reservation& reservation = entry.reservation;
  const bool has_own_load = !reservation.is_cdn && !reservation.is_download;
  (reservation.is_cdn ? cdn_load_ : load_).Add(entry.load, sign);
  if (reservation.requests_units && has_own_load) requested_rate_ += sign * entry.load.played_rate;
  ReplicaUsage& usage = replicas_[reservation.replica.id];
  usage.shape = reservation.replica;
  usage.reservation_count += sign;
  if (has_own_load) usage.bits_per_second += sign * reservation.profile.bits_per_second;
  if (!entry.is_paused && has_own_load) {
    usage.audience.AddStream(reservation.GetCohortKey(), reservation.profile.bits_per_second, sign);
    usage.playing_load.Add(entry.load, sign);
  }
  if (usage.reservation_count == 0) replicas_.erase(reservation.replica.id);

  const auto add_coverage = [&](ReplicaId replica, double demand, uint32_t mirror_level) {
    ReplicaCoverage& coverage = coverages_[replica];
    if (has_own_load) coverage.demand += sign * demand;
    coverage.counts_by_mirror_level.at(mirror_level) += sign;
    if ((coverage.reservation_count += sign) == 0) coverages_.erase(replica);
  };
  double main_demand = reservation.profile.bits_per_second;
  for (const ReplicaId replica : reservation.covered_replicas) {
    const auto priced = std::ranges::find(reservation.priced_tracks, replica, &PricedTrack::id);
    const PricedTrack track = priced == reservation.priced_tracks.end() ? PricedTrack() : *priced;
    add_coverage(replica, track.demand, track.mirror_level);
    main_demand -= track.demand;
  }
  add_coverage(reservation.replica.id, main_demand, reservation.profile.mirror_level);
}

}  // namespace stripecast
