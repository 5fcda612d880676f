#include "tests/simulation/system/playback_checker.h"

#include <spdlog/spdlog.h>

#include "tests/simulation/system/invariant.h"

namespace stripecast {
namespace {

constexpr Duration kMaxBufferedDuration = 6s + 50ms;  // With tolerance for clock drift and a pause in flight.
constexpr Duration kMaxWaitTime = 8s;
constexpr Duration kMinExclusionInterval = 8s;
constexpr Duration kMaxTimeInFlight = 5s;

}  // namespace

PlaybackChecker::PlaybackChecker(EventLoop& loop, const SyntheticTitle& title, UnitIndex start_unit,
                                 ErasureScheme scheme, std::function<bool()> is_in_outage,
                                 std::function<Duration(SlotIndex)> get_healthy_duration)
    : loop_(loop),
      title_(title),
      scheme_(scheme),
      is_in_outage_(std::move(is_in_outage)),
      get_healthy_duration_(std::move(get_healthy_duration)),
      progress_timer_(loop.CreateTimer([this] { CheckProgress(); })) {
  RecordSeek(start_unit);
  progress_timer_->StartAfter(1s);
}

void PlaybackChecker::RecordSeek(UnitIndex unit) {
  spdlog::info("starting {} at unit {}", title_.name, unit);
  position_ = unit;
  resume_units_.insert(unit);
  play_time_.reset();
  is_first_unit_ = true;
  hedges_.clear();
  wait_time_ = {};
  schedule_change_time_ = loop_.Now();
}

void PlaybackChecker::RecordPause(bool is_paused) {
  spdlog::info(is_paused ? "pausing" : "unpausing");
  is_paused_ = is_paused;
  if (is_paused && !std::exchange(is_clock_stopped_, true)) pause_time_ = loop_.Now();
  schedule_change_time_ = loop_.Now();
}

void PlaybackChecker::OnUnitReceived(const ReceivedUnit& unit) {
  spdlog::debug("received unit {}{}", unit.index, unit.is_reconstructed ? ", reconstructed" : "");
  const Duration buffered_duration = GetBufferedDuration(unit.index);
  CheckInvariant(buffered_duration <= kMaxBufferedDuration, "Continuity: unit {} fills the buffer to {} s", unit.index,
                 ToSeconds(buffered_duration));
}

void PlaybackChecker::OnUnitPlaying(const ReceivedUnit& unit) {
  CheckInvariant(AsText(unit.data.span()) == title_.GetPlayedUnit(unit.index, std::exchange(is_first_unit_, false)),
                 "Integrity: unit {} has wrong bytes", unit.index);
  if (unit.is_pre_roll) return;
  spdlog::debug("playing unit {} for {} s", unit.index, ToSeconds(title_.units[unit.index].duration));
  if (play_time_) ++position_;
  CheckInvariant(unit.index == position_, "Continuity: unit {} plays instead of unit {}", unit.index, position_);
  play_time_ = loop_.Now();
  wait_time_ = {};
  if (!MayStall()) resume_units_.clear();
  resume_units_.insert({position_, std::max(position_, 1U) - 1});
}

void PlaybackChecker::OnUnpaused() {
  is_clock_stopped_ = false;
  if (play_time_) *play_time_ += loop_.Now() - pause_time_.value_or(loop_.Now());
}

void PlaybackChecker::OnStall(UnitIndex unit) {
  spdlog::info("stalled at unit {}", unit);
  CheckInvariant(MayStall(), "Continuity: stall at unit {}", unit);
}

void PlaybackChecker::OnPositionDurable() {
  if (!is_fencing_expected_ && !has_played()) resume_units_ = {position_};
}

void PlaybackChecker::OnUnitHedged(UnitIndex unit, SlotIndex late_slot) {
  spdlog::info("hedged unit {} of slot {}", unit, late_slot);
  Hedges& hedges = hedges_[unit];
  hedges.last_time = loop_.Now();
  if (MayStall()) return;
  ++hedges.count;
  // A false alarm, and then one for each sender that may fail.
  CheckInvariant(std::cmp_less_equal(hedges.count, 1 + scheme_.parity_count()),
                 "One sender: unit {} is hedged {} times", unit, hedges.count);
}

void PlaybackChecker::OnSlotExcluded(SlotIndex slot, std::string_view reason) {
  spdlog::info("excluded slot {}: {}", slot, reason);
  schedule_change_time_ = loop_.Now();
  if (MayStall()) return;
  const auto previous = exclusion_times_.find(slot);
  CheckInvariant(previous == exclusion_times_.end() || loop_.Now() - previous->second >= kMinExclusionInterval,
                 "One sender: slot {} is excluded twice within {} s", slot, ToSeconds(kMinExclusionInterval));
  // A connection that an earlier fault has broken may be noticed only now. That is a second fault, which ends a
  // hold-down.
  const TimePoint last_check_time = previous == exclusion_times_.end() ? start_time_ : previous->second;
  for (const auto& [returned_slot, time] : return_times_) {
    if (time == loop_.Now() && get_healthy_duration_(slot) < loop_.Now() - last_check_time)
      exclusion_times_.erase(returned_slot);
  }
  exclusion_times_[slot] = loop_.Now();
}

void PlaybackChecker::OnSlotReturned(SlotIndex slot) {
  spdlog::info("slot {} returned", slot);
  return_times_[slot] = loop_.Now();
  schedule_change_time_ = loop_.Now();
}

void PlaybackChecker::OnMoved(GroupIndex group) {
  spdlog::info("moved to group {}", group);
  if (move_handler_) scheme_ = move_handler_(group);
  hedges_.clear();
  exclusion_times_.clear();
  schedule_change_time_ = loop_.Now();
}

void PlaybackChecker::OnBytesDiscarded(UnitIndex unit, size_t byte_count, bool is_corrupt) {
  spdlog::debug("discarded {} bytes of unit {}", byte_count, unit);
  CheckInvariant(!is_corrupt, "Integrity: a node sent wrong bytes of unit {}", unit);
  // A node that has not heard of a pause keeps pushing units, and the viewer drops those beyond its buffer.
  const bool may_be_early = MayHaveMissedPause() && GetBufferedDuration(unit) > kViewerBuffer;
  const auto hedges = hedges_.find(unit);
  const TimePoint change_time =
      std::max(schedule_change_time_, hedges == hedges_.end() ? TimePoint() : hedges->second.last_time);
  CheckInvariant(may_be_early || MayStall() || loop_.Now() - change_time <= kMaxTimeInFlight,
                 "One sender: {} bytes of unit {} arrived twice", byte_count, unit);
}

void PlaybackChecker::OnEnded() {
  CheckInvariant(has_played() && position_ + 1 == title_.units.size(), "Integrity: the stream ended at unit {} of {}",
                 position_, title_.units.size());
  has_ended_ = true;
}

void PlaybackChecker::OnError(const Error& error) {
  spdlog::info("the stream ended: {}", error.message);
  CheckInvariant(is_fencing_expected_ || (title_.is_deleted && error.code == ErrorCode::kNotFound),
                 "Continuity: the stream failed: {}", error.message);
  has_ended_ = true;
}

Duration PlaybackChecker::GetBufferedDuration(UnitIndex unit) const {
  const TimePoint clock_time = is_clock_stopped_ ? pause_time_.value_or(loop_.Now()) : loop_.Now();
  const Duration played_time = std::min(clock_time - play_time_.value_or(clock_time), title_.units[position_].duration);
  return title_.start_times.at(unit + 1) - title_.start_times[position_] - played_time;
}

bool PlaybackChecker::MayHaveMissedPause() const {
  for (SlotIndex slot = 0; pause_time_ && slot < scheme_.group_size(); ++slot) {
    if (get_healthy_duration_(slot) < loop_.Now() - *pause_time_ + kMaxTimeInFlight) return true;
  }
  return false;
}

void PlaybackChecker::CheckProgress() {
  wait_time_ = is_paused_ || has_ended_ || MayStall() ? 0s : wait_time_ + 1s;
  CheckInvariant(wait_time_ <= kMaxWaitTime, "Liveness: no progress at unit {} for {} s", position_,
                 ToSeconds(wait_time_));
  progress_timer_->StartAfter(1s);
}

}  // namespace stripecast
