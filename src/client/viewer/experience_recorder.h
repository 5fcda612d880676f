#pragma once

#include "base/time.h"
#include "protocol/experience.pb.h"

namespace stripecast {

enum class ViewingState : uint8_t { kSeeking, kPlaying, kPaused, kStalled, kEnded };

// Turns the changes of a viewer's state into reports of its waits and its time watched. The first wait is the start. A
// wait lasts until the viewer plays, pauses or ends, so the seeks of one drag are one wait. Not thread-safe.
class ExperienceRecorder {
 public:
  ExperienceRecorder(TimePoint now, WallTime wall_time);

  void SetState(ViewingState state, Duration position, TimePoint now);

  // Returns whether a stall has begun, or a wait or the viewing has ended, since the last report.
  [[nodiscard]] bool HasNewEvents() const;
  // Returns the report as of the last SetState.
  proto::Experience TakeReport();

 private:
  ViewingState state_ = ViewingState::kSeeking;
  TimePoint update_time_;
  TimePoint wait_start_time_;
  Duration watched_duration_{};
  proto::Experience experience_;  // Its totals exclude current_wait.
};

}  // namespace stripecast
