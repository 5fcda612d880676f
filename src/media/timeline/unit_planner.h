#pragma once

#include <deque>
#include <optional>

#include "base/result.h"
#include "base/time.h"

namespace stripecast {

constexpr Duration kTargetUnitDuration = 2s;
constexpr Duration kMaxUnitDuration = 3s;

// An offset at which a unit may start, and the media that starts there.
struct CutPoint {
  enum class Kind : uint8_t { kAudio, kVideoFrame, kKeyframe };
  static Kind GetVideoKind(bool is_keyframe) { return is_keyframe ? Kind::kKeyframe : Kind::kVideoFrame; }

  uint64_t offset = 0;
  Kind kind = Kind::kKeyframe;
  Duration time{};
  Duration duration{};
  Duration presentation_delay{};  // From `time` to the presentation of its latest video frame.
};

struct PlannedUnit {
  uint64_t begin_offset = 0;
  uint64_t end_offset = 0;
  Duration duration{};
  bool starts_on_keyframe = true;
};

// Chooses the cut points at which units start.
//
// Among the points within kMaxUnitDuration and kMaxUnitLength of a unit's start, it prefers keyframes and the end of
// the file, then audio after the last video frame, then video frames, then other audio; and among equals, the one
// nearest to kTargetUnitDuration. A unit that starts inside a GOP ends with that GOP. If no point is in range, the next
// one is used.
class UnitPlanner {
 public:
  // Points come in the order of their offsets. Of several at one offset, only the first can start a unit.
  void AddPoint(const CutPoint& point);
  void FinishInput(uint64_t length);

  [[nodiscard]] bool needs_point() const;
  // Returns nullopt after the last unit. Requires !needs_point().
  Result<std::optional<PlannedUnit>> TakeUnit();

 private:
  [[nodiscard]] size_t ChooseEndIndex() const;

  std::deque<CutPoint> points_;  // The first is the start of the next unit.
  Duration video_end_time_ = Duration::min();
  Duration end_time_ = Duration::min();
  Duration last_frame_time_ = Duration::min();
  bool is_finished_ = false;
};

}  // namespace stripecast
