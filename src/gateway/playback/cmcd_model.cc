#include "gateway/playback/cmcd_model.h"

#include <algorithm>

namespace stripecast {
namespace {

// A request that starts further than this from the previous one is a seek. Players may fetch segments in parallel.
constexpr Duration kMaxRequestGap = 4s;
// Players stop a little before their buffer is empty.
constexpr Duration kBufferTolerance = 1s;
// dash.js may set `bs` for a seek only in a later request.
constexpr Duration kStarvationDelay = 1s;
constexpr Duration kOverdueRequestAge = 1s;
// A player that waits repeats its request within this time.
constexpr Duration kSilenceTimeout = 30s;

}  // namespace

Duration CmcdModel::RecordRequest(const Cmcd& cmcd, Duration start_time, Duration end_time, TimePoint now) {
  const auto get_real_duration = [&](Duration duration) {
    return FromSeconds(ToSeconds(duration) / cmcd.playback_rate);
  };
  const Duration buffer_length = cmcd.buffer_length.value_or(0s);
  const Duration position = std::max<Duration>(start_time - buffer_length, 0s);
  const std::optional<Request> previous =
      std::exchange(request_, Request{start_time, end_time, now, now + get_real_duration(buffer_length)});
  // A change of quality also fetches earlier segments, but with a buffer.
  const bool is_seek = previous && (cmcd.is_waiting || buffer_length == 0s) &&
                       (start_time < previous->start_time || start_time > previous->end_time + kMaxRequestGap);
  const Duration advance = !previous || is_seek ? 0s : std::max<Duration>(position - position_, 0s);
  const bool was_waiting = IsWaiting();
  // A wait before a seek has ended when the player stopped requesting.
  if (was_waiting && is_seek && previous->is_answered && now > time_ + kOverdueRequestAge)
    SetState(ViewingState::kPlaying, time_);
  position_ = position;

  if (is_seek) {
    SetState(ViewingState::kSeeking, now);
  } else if (previous && !was_waiting && cmcd.has_starved && now > wait_end_time_ + kStarvationDelay) {
    const bool may_be_empty = now + kBufferTolerance >= previous->empty_time;
    SetState(may_be_empty ? ViewingState::kStalled : ViewingState::kSeeking, std::min(previous->empty_time, now));
    SetState(cmcd.is_waiting ? state_ : ViewingState::kPlaying, now);
  } else if (cmcd.is_waiting || (!previous && buffer_length == 0s)) {
    SetState(state_, now);
  } else {
    SetState(ViewingState::kPlaying, was_waiting ? now - get_real_duration(advance) : now);
  }
  return advance;
}

void CmcdModel::RecordResponse(TimePoint now) {
  request_->is_answered = true;
  if (IsWaiting()) SetState(state_, now);
}

void CmcdModel::Advance(TimePoint now) {
  if (now > request_->time + kSilenceTimeout) {
    if (IsWaiting()) SetState(ViewingState::kPaused, time_);
  } else if (!request_->is_answered && now >= std::max(request_->time + kOverdueRequestAge, request_->empty_time)) {
    if (!IsWaiting()) SetState(ViewingState::kStalled, request_->empty_time);
    SetState(state_, now);
  }
}

void CmcdModel::SetState(ViewingState state, TimePoint time) {
  time_ = std::max(time_, time);
  if (IsWaiting()) wait_end_time_ = time_;
  recorder_.SetState(state_ = state, position_, time_);
}

}  // namespace stripecast
