#pragma once

#include <cstdint>
#include <map>
#include <optional>

namespace stripecast {

// Maps the 33-bit timestamps of a transport stream to a continuous timeline on which each track's time increases.
//
// A timestamp that goes back, or ahead by more than 10 s, is a discontinuity. The first track to reach it continues one
// step after its last time; the others adopt the same offset, which keeps them synchronized.
class TimestampMapper {
 public:
  int64_t MapTimestamp(uint32_t track, int64_t timestamp);
  // Returns the difference between the last two times of `track`, which estimates the duration of its last packet.
  [[nodiscard]] int64_t GetLastStep(uint32_t track) const { return states_.at(track).step; }

 private:
  struct State {
    [[nodiscard]] int64_t ExtrapolateTime(int64_t next_timestamp) const;

    int64_t timestamp = 0;
    int64_t time = 0;
    int64_t step = 3600;  // Until it is known: one frame at 25 Hz.
  };

  std::map<uint32_t, State> states_;
  std::optional<State> latest_state_;
};

}  // namespace stripecast
