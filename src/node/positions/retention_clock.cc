#include "node/positions/retention_clock.h"

namespace stripecast {
namespace {

// A record that precedes a rise of the lead is then as old as the promised retention.
constexpr int64_t kMinStableDurationMs = std::chrono::days(30) / 1ms;
// Less than the slack in kPositionRetention.
constexpr int64_t kMaxLeadRiseMs = std::chrono::days(1) / 1ms;
constexpr int64_t kMaxValueMs = std::chrono::years(10'000) / 1ms;

}  // namespace

void RetentionClock::RestoreState(const proto::RetentionClockState& state) {
  const auto [min_ms, max_ms] = std::minmax({state.unix_ms(), state.lead_ms(), state.stable_duration_ms()});
  state_ = min_ms >= 0 && max_ms <= kMaxValueMs ? state : proto::RetentionClockState();
}

WallTime RetentionClock::ReadTime() {
  return std::min(loop_.GetWallTime(), WallTime(std::chrono::milliseconds(ReadState().unix_ms())));
}

const proto::RetentionClockState& RetentionClock::ReadState() {
  const int64_t elapsed_ms = (loop_.Now() - update_time_) / 1ms;
  update_time_ += elapsed_ms * 1ms;
  state_.set_unix_ms(state_.unix_ms() + elapsed_ms);
  state_.set_stable_duration_ms(state_.stable_duration_ms() + elapsed_ms);
  const int64_t lead_ms = (loop_.GetWallTime().time_since_epoch() / 1ms) - state_.unix_ms();
  if (lead_ms > state_.lead_ms() + kMaxLeadRiseMs) {
    state_.set_lead_ms(lead_ms);
    state_.clear_stable_duration_ms();
  } else if (state_.stable_duration_ms() >= kMinStableDurationMs) {
    state_.set_unix_ms(state_.unix_ms() + lead_ms);
    state_.clear_lead_ms();
    state_.clear_stable_duration_ms();
  }
  return state_;
}

}  // namespace stripecast
