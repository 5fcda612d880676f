#pragma once

#include "erasure/manifest.h"
#include "media/timeline/unit_planner.h"

namespace stripecast {

// The times of a stored title, which a track that is added to it follows.
struct BaseTimes {
  // `video` is the manifest of the title's first video track.
  static Result<BaseTimes> Measure(const Manifest& video);

  Timeline timeline;
  std::vector<Duration> unit_times;  // The presentation time at which each unit starts, and the last one ends.
  Duration video_lead{};             // The presentation time of the first video frame.
  double frame_rate = 0;             // The mean, in frames per second.
};

// The counterpart of UnitPlanner for audio without video. It cuts the units of a stored title, which are empty where
// the audio has no sample. Audio that outlasts the title by over a second continues in further units.
class AlignedUnitPlanner {
 public:
  // `base` must outlive the planner. `origin` is the title's time 0 on the points' clock; if absent, the first point.
  AlignedUnitPlanner(const BaseTimes& base, std::optional<Duration> origin) : base_(base), origin_(origin) {}

  // As in UnitPlanner.
  void AddPoint(const CutPoint& point);
  void FinishInput(uint64_t length) { length_ = length; }
  [[nodiscard]] bool needs_point() const;
  Result<std::optional<PlannedUnit>> TakeUnit();

 private:
  const BaseTimes& base_;
  std::optional<Duration> origin_;
  std::optional<CutPoint> last_point_;
  std::optional<uint64_t> length_;
  UnitIndex next_unit_ = 0;
  uint64_t next_offset_ = 0;
};

}  // namespace stripecast
