#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/time.h"
#include "gateway/playback/retryable.h"

namespace stripecast {

// Estimates when a player needs the segments of one kind of track, which is their deadline on the gateway's link. It
// assumes that the player starts with its first segment and plays at normal speed. Not thread-safe.
class PlayoutClock {
 public:
  // For the first segment after a start or a seek. A wait for it is no stall, but it makes the second segment due 2 s
  // later, so it yields to the second segments of other players, which also need time on their downlinks.
  static constexpr Duration kStartSlack = 4s;
  // A player that plays faster or has skipped ahead has less buffer than is assumed, and its requests have timeouts.
  static constexpr Duration kMaxSlack = 7s;

  // Returns the deadline of the segment between two media times. Call RecordSend when it has its turn. `is_aborted`
  // is that of its request, and may be null.
  TimePoint ScheduleSegment(Duration start_time, Duration end_time, TimePoint now, AbortFlag is_aborted = nullptr) {
    const std::optional<Duration> previous_end_time = std::exchange(end_time_, end_time);
    // A short seek ahead may continue with the segment after one that the player has given up.
    const AbortFlag was_aborted = std::exchange(is_aborted_, std::move(is_aborted));
    if (!previous_end_time || end_time <= *previous_end_time || start_time > *previous_end_time ||
        (was_aborted && *was_aborted)) {
      play_end_time_ = now + (end_time - start_time);
      return now + kStartSlack;
    }
    const TimePoint deadline = std::clamp(play_end_time_, now, now + kMaxSlack);
    const Duration duration = end_time - *previous_end_time;
    play_end_time_ = deadline + duration - (deadline > now + kStartSlack ? duration / kLeadDecayDivisor : 0s);
    return deadline;
  }

  // A player cannot play a segment before it has arrived, so a wait for it delays the later deadlines.
  void RecordSend(Duration duration, TimePoint now) { play_end_time_ = std::max(play_end_time_, now + duration); }

 private:
  // A skip inside the buffer is invisible. So the slack of a player that fetches only as fast as it plays falls to
  // kStartSlack, and it passes those that are filling their buffers, which can keep a full link busy for minutes.
  static constexpr int kLeadDecayDivisor = 20;

  std::optional<Duration> end_time_;  // Of the latest segment.
  AbortFlag is_aborted_;              // Of that segment's request.
  TimePoint play_end_time_;           // When that segment will have played.
};

}  // namespace stripecast
