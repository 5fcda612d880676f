#include "media/ts/timestamp_mapper.h"

#include <algorithm>
#include <cstdlib>

#include "media/ts/ts_packet.h"

namespace stripecast {
namespace {

constexpr int64_t kMaxStep = 10 * kTsTimescale;
constexpr int64_t kMaxOverlap = kTsTimescale / 2;

}  // namespace

int64_t TimestampMapper::State::ExtrapolateTime(int64_t next_timestamp) const {
  return time + SubtractTimestamps(next_timestamp, timestamp);
}

int64_t TimestampMapper::MapTimestamp(uint32_t track, int64_t timestamp) {
  const State latest = latest_state_.value_or(State{timestamp, timestamp});
  const int64_t shared_time = latest.ExtrapolateTime(timestamp);
  const bool is_near_latest = std::abs(shared_time - latest.time) <= kMaxStep;
  const auto [entry, is_first] = states_.try_emplace(track);
  State& state = entry->second;
  const int64_t step = SubtractTimestamps(timestamp, state.timestamp);
  if (is_first) {
    state.time = is_near_latest ? shared_time : latest.time;
  } else if (step > 0 && step <= kMaxStep) {
    state.time += step;
    state.step = step;
  } else if (is_near_latest && std::abs(step) > kMaxOverlap && shared_time > state.time - kMaxOverlap) {
    state.time = std::max(shared_time, state.time + 1);
  } else {
    state.time += state.step;
  }
  state.timestamp = timestamp;
  latest_state_ = state;
  return state.time;
}

}  // namespace stripecast
