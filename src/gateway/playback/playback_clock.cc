#include "gateway/playback/playback_clock.h"

namespace stripecast {
namespace {

constexpr double kLeadRate = 0.05;
// Each jump is a message to every node, so the lead is spent in steps.
constexpr Duration kMinJump = 250ms;

}  // namespace

PlaybackClock::PlaybackClock(Duration playhead, Duration max_lead, TimePoint now)
    : playhead_(playhead), limit_(playhead), update_time_(now), lead_seconds_(kLeadRate, ToSeconds(max_lead), now) {}

bool PlaybackClock::Update(const Demand& demand, TimePoint now) {
  if (state_ == PlaybackState::kPlaying) playhead_ += now - update_time_;
  update_time_ = now;
  limit_ = std::min(demand.requested_end, demand.received_end);
  playhead_ = std::min(playhead_, limit_);
  const bool has_skipped = std::min(demand.last_release, limit_) - playhead_ >= kMinJump;
  if (has_skipped) playhead_ = std::min(demand.last_release, limit_);
  if (demand.is_held) limit_ = playhead_;

  const Duration jump =
      std::min(std::min(demand.target, limit_) - playhead_, FromSeconds(lead_seconds_.GetBalance(now)));
  if (jump >= kMinJump) {
    lead_seconds_.Consume(ToSeconds(jump), now);
    playhead_ += jump;
  }
  PlaybackState state = PlaybackState::kPlaying;
  if (playhead_ == limit_)
    state = demand.is_held || limit_ == demand.requested_end ? PlaybackState::kPaused : PlaybackState::kStalled;
  return std::exchange(state_, state) != state || jump >= kMinJump || has_skipped;
}

TimePoint PlaybackClock::GetNextUpdateTime() const {
  return state_ == PlaybackState::kPlaying ? update_time_ + (limit_ - playhead_) : TimePoint::max();
}

}  // namespace stripecast
