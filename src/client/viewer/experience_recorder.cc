#include "client/viewer/experience_recorder.h"

#include "protocol/experience.h"

namespace stripecast {
namespace {

constexpr uint32_t kMinListedSeekMs = 2000;

uint32_t ConvertToMilliseconds(Duration duration) {
  return static_cast<uint32_t>(std::clamp<int64_t>(duration / 1ms, 0, UINT32_MAX));
}

void AddToTotals(const proto::Wait& wait, proto::Experience& totals) {
  if (wait.cause() == proto::Wait::START) return totals.set_start_wait_ms(wait.duration_ms());
  if (wait.cause() == proto::Wait::SEEK) {
    totals.set_seek_count(totals.seek_count() + 1);
    totals.set_max_seek_wait_ms(std::max(totals.max_seek_wait_ms(), wait.duration_ms()));
    if (wait.duration_ms() < kMinListedSeekMs) return;
  } else {
    totals.set_stall_count(totals.stall_count() + 1);
    totals.set_stalled_ms(totals.stalled_ms() + wait.duration_ms());
  }
  if (totals.listed_waits_size() == kMaxListedWaitCount) totals.mutable_listed_waits()->DeleteSubrange(0, 1);
  *totals.add_listed_waits() = wait;
}

}  // namespace

ExperienceRecorder::ExperienceRecorder(TimePoint now, WallTime wall_time) : update_time_(now), wait_start_time_(now) {
  experience_.set_start_unix_us(wall_time.time_since_epoch().count());
  experience_.mutable_current_wait()->set_cause(proto::Wait::START);
}

void ExperienceRecorder::SetState(ViewingState state, Duration position, TimePoint now) {
  if (state_ == ViewingState::kPlaying) watched_duration_ += now - update_time_;
  state_ = state;
  update_time_ = now;
  experience_.set_position_ms(ConvertToMilliseconds(position));
  const bool is_waiting = state == ViewingState::kSeeking || state == ViewingState::kStalled;
  if (experience_.has_current_wait()) {
    experience_.mutable_current_wait()->set_duration_ms(ConvertToMilliseconds(now - wait_start_time_));
    if (is_waiting) return;
    AddToTotals(experience_.current_wait(), experience_);
    if (experience_.ended_waits_size() < kMaxListedWaitCount)
      *experience_.add_ended_waits() = experience_.current_wait();
    experience_.clear_current_wait();
  } else if (is_waiting) {
    wait_start_time_ = now;
    proto::Wait& wait = *experience_.mutable_current_wait();
    wait.set_cause(state == ViewingState::kStalled ? proto::Wait::STALL : proto::Wait::SEEK);
    wait.set_position_ms(experience_.position_ms());
    if (state == ViewingState::kStalled) experience_.set_new_stall_count(experience_.new_stall_count() + 1);
  }
}

bool ExperienceRecorder::HasNewEvents() const {
  return experience_.new_stall_count() > 0 || experience_.ended_waits_size() > 0 || state_ == ViewingState::kEnded;
}

proto::Experience ExperienceRecorder::TakeReport() {
  experience_.set_sequence(experience_.sequence() + 1);
  proto::Experience report = experience_;
  report.set_has_ended(state_ == ViewingState::kEnded);
  report.set_watched_ms(watched_duration_ / 1ms);
  if (experience_.has_current_wait()) AddToTotals(experience_.current_wait(), report);
  experience_.clear_ended_waits();
  experience_.clear_new_stall_count();
  return report;
}

}  // namespace stripecast
