#include "node/push/push_schedule.h"

#include <algorithm>

namespace stripecast {
namespace {

// Units are released this much late, so that a pause message with some jitter still arrives first.
constexpr Duration kReleaseMargin = 20ms;
// The viewer's clock is assumed to run at most 1/kDriftDivisor slower than the node's.
constexpr int kDriftDivisor = 100;
// A seek overtakes the starts that came up to this much earlier.
constexpr Duration kStartDelay = 100ms;
// Bounds how far a viewer can advance itself in the queue of starts.
constexpr Duration kMaxStartWait = 30s;
// A downlink that is slower than real time earns no earlier deadline.
constexpr Duration kMaxTransferMargin = 2250ms;
// Of a unit that starts early, after it fits in the buffer.
constexpr Duration kMinTransferTime = 1s;

}  // namespace

PushSchedule::PushSchedule(const proto::Ticket& ticket, const ReplicaLayout& replica, SlotIndex own_slot,
                           const ReplicaLayout* audio)
    : replica_(replica),
      audio_(audio),
      timeline_(replica.manifest.timeline),
      own_slot_(own_slot),
      admission_time_(ticket.admission_unix_us()),
      planner_(ticket, replica.map, timeline_, schedule_, [this](UnitIndex unit) { return GetPushedLength(unit); }) {}

Result<> PushSchedule::Update(const proto::Schedule& schedule, TimePoint now) {
  Duration playhead(schedule.playhead_us());
  if (schedule.generation() < schedule_.generation() || playhead < Duration::zero() ||
      playhead > timeline_.duration()) {
    return MakeError(
        ErrorCode::kInvalidArgument, "invalid schedule: generation {} after {}, playhead {} s in a title of {} s",
        schedule.generation(), schedule_.generation(), ToSeconds(playhead), ToSeconds(timeline_.duration()));
  }
  if (std::cmp_greater(schedule.exclusions_size(), replica_.map.scheme.parity_count())) {
    return MakeError(ErrorCode::kInvalidArgument, "invalid schedule: {} exclusions in a group with parity_count {}",
                     schedule.exclusions_size(), replica_.map.scheme.parity_count());
  }
  // A report that was delayed in the network must not delay the pushes, so it can correct only for clock drift.
  if (schedule.clock_epoch() == schedule_.clock_epoch() && schedule_.state() == proto::Schedule::PLAYING) {
    playhead = std::max(playhead, GetPlayhead(now) - ((now - update_time_) / kDriftDivisor));
  }
  if (schedule.generation() != schedule_.generation()) generation_time_ = now;
  generation_time_ =
      std::min(generation_time_, now - std::min<Duration>(schedule.start_wait_ms() * 1ms, kMaxStartWait));
  if (schedule.clock_epoch() != schedule_.clock_epoch()) clock_epoch_time_ = now;
  schedule_ = schedule;
  playhead_ = playhead;
  update_time_ = now;
  return {};
}

std::optional<Push> PushSchedule::FindPush(UnitIndex first_unit, TimePoint now) const {
  const Duration playhead = GetPlayhead(now);
  for (UnitIndex unit = std::max(first_unit, schedule_.next_unit()); unit < timeline_.unit_count(); ++unit) {
    const Duration delay = planner_.GetReleaseDelay(unit, playhead);
    if (delay == Duration::max()) break;
    const std::optional<UnitPlan> plan = planner_.FindPlan(unit, own_slot_);
    if (!plan || IsReceived(unit)) continue;

    const bool fits_reported_buffer = planner_.GetReleaseDelay(unit, Duration(schedule_.playhead_us())) <= 0s;
    Push push{unit, *plan, fits_reported_buffer ? now : now + delay + kReleaseMargin, GetPriority(unit, now)};
    if (const Duration early_start = planner_.GetEarlyStart(unit); early_start > Duration::zero()) {
      push.fit_time = now + timeline_.GetReleaseTime(unit) - playhead + kReleaseMargin;
      push.early_length =
          static_cast<size_t>(ToSeconds(early_start) * static_cast<double>(schedule_.downlink_bytes_per_second()));
    }
    return push;
  }
  return std::nullopt;
}

UnitRange PushSchedule::GetAudioUnits(UnitIndex unit) const {
  if (audio_ == nullptr) return {};
  const Timeline& audio = audio_->manifest.timeline;
  const auto count_earlier_units = [&](UnitIndex video_unit) {
    if (video_unit == timeline_.unit_count()) return audio.unit_count();
    const UnitIndex playing_unit = audio.FindUnit(timeline_.GetStartTime(video_unit));
    return audio.GetStartTime(playing_unit) < timeline_.GetStartTime(video_unit) ? playing_unit + 1 : playing_unit;
  };
  return {unit == schedule_.first_unit() ? audio.FindUnit(timeline_.GetStartTime(unit)) : count_earlier_units(unit),
          count_earlier_units(unit + 1)};
}

uint32_t PushSchedule::GetPushedLength(UnitIndex unit) const {
  uint32_t length = replica_.manifest.unit_lengths[unit];
  for (auto [part, end] = GetAudioUnits(unit); part < end; ++part) length += audio_->manifest.unit_lengths[part];
  return length;
}

bool PushSchedule::IsExpected(const Push& push) const {
  return !IsReceived(push.unit) && planner_.FindPlan(push.unit, own_slot_) == push.plan;
}

Priority PushSchedule::GetPriority(UnitIndex unit, TimePoint now) const {
  const Duration playhead = GetPlayhead(now);
  const Duration time_to_deadline = timeline_.GetStartTime(unit) - playhead;
  // After an outage, the units of all stalled viewers together would stall those that still play.
  if (schedule_.state() == proto::Schedule::STALLED)
    return {WorkClass::kDeferred, now + time_to_deadline, admission_time_};
  if (schedule_.state() == proto::Schedule::STARTING) {
    return {WorkClass::kStartup, generation_time_ + (schedule_.generation() > 1 ? 0s : kStartDelay), admission_time_};
  }
  // A deadline that moved with each report of a pause would never be reached while the node has a backlog.
  const TimePoint playhead_time = schedule_.state() == proto::Schedule::PAUSED ? clock_epoch_time_ : now;
  return {WorkClass::kScheduled, playhead_time + time_to_deadline - GetTransferMargin(unit), admission_time_};
}

Duration PushSchedule::GetTransferMargin(UnitIndex unit) const {
  const auto bytes_per_second = static_cast<double>(schedule_.downlink_bytes_per_second());
  if (bytes_per_second == 0) return Duration::zero();
  return std::min(FromSeconds(GetPushedLength(unit) / bytes_per_second),
                  std::max(kMaxTransferMargin, planner_.GetEarlyStart(unit) + kMinTransferTime));
}

Duration PushSchedule::GetPlayhead(TimePoint now) const {
  return schedule_.state() == proto::Schedule::PLAYING ? playhead_ + (now - update_time_) : playhead_;
}

bool PushSchedule::IsReceived(UnitIndex unit) const {
  return unit < schedule_.next_unit() || std::ranges::count(schedule_.received_units(), unit) > 0;
}

}  // namespace stripecast
