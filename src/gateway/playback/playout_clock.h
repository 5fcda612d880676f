#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/time.h"

namespace stripecast {

// Estimates when a player needs the segments of one kind of track, which is their deadline on the gateway's link. It
// assumes that the player starts with its first segment and plays at normal speed. Not thread-safe.
class PlayoutClock {
 public:
  // For the first segment after a start or a seek. A wait for it is no stall, but it makes the second segment due 2 s
  // later, so it yields to the second segments of other players.
  static constexpr Duration kStartSlack = 3s;
  // A player that plays faster or has skipped ahead has less buffer than is assumed, and its requests have timeouts.
  static constexpr Duration kMaxSlack = 6s;

  // Returns the deadline of the segment between two media times. Call RecordSend when it has its turn.
  TimePoint ScheduleSegment(Duration start_time, Duration end_time, TimePoint now) {
    const std::optional<Duration> previous_end_time = std::exchange(end_time_, end_time);
    if (!previous_end_time || end_time <= *previous_end_time || start_time > *previous_end_time + kMaxGap) {
      play_end_time_ = now + (end_time - start_time);
      return now + kStartSlack;
    }
    const TimePoint play_time = std::max(play_end_time_, now);
    play_end_time_ = play_time + (end_time - std::max(start_time, *previous_end_time));
    return std::min(play_time, now + kMaxSlack);
  }

  // A player cannot play a segment before it has arrived, so a wait for it delays the later deadlines.
  void RecordSend(Duration duration, TimePoint now) { play_end_time_ = std::max(play_end_time_, now + duration); }

 private:
  // Players may fetch segments in parallel.
  static constexpr Duration kMaxGap = 4s;

  std::optional<Duration> end_time_;  // Of the latest segment.
  TimePoint play_end_time_;           // When that segment will have played.
};

}  // namespace stripecast
