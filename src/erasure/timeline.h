#pragma once

#include <string>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "base/time.h"

namespace stripecast {
namespace proto {
class Timeline;
}  // namespace proto

// The most unplayed media that a viewer holds, counting the current unit.
constexpr Duration kViewerBuffer = 6s;
constexpr UnitIndex kMaxUnitCount = 100'000;

// The media times of a rendition's units. Media time 0 is the start of unit 0.
class Timeline {
 public:
  static Result<Timeline> FromProto(const proto::Timeline& message);
  void ToProto(proto::Timeline& message) const;

  void AddUnit(Duration duration, bool starts_on_keyframe);
  void set_init_segment(std::string init_segment) { init_segment_ = std::move(init_segment); }

  [[nodiscard]] UnitIndex unit_count() const { return static_cast<UnitIndex>(starts_on_keyframe_.size()); }
  [[nodiscard]] Duration duration() const { return start_times_.back(); }
  [[nodiscard]] const std::string& init_segment() const { return init_segment_; }

  // `unit` may equal unit_count().
  [[nodiscard]] Duration GetStartTime(UnitIndex unit) const { return start_times_[unit]; }
  [[nodiscard]] Duration GetEndTime(UnitIndex unit) const { return start_times_[unit + 1]; }
  [[nodiscard]] Duration GetDuration(UnitIndex unit) const { return GetEndTime(unit) - GetStartTime(unit); }
  // Returns the earliest playhead at which `unit` fits in the viewer's buffer.
  [[nodiscard]] Duration GetReleaseTime(UnitIndex unit) const;
  [[nodiscard]] bool StartsOnKeyframe(UnitIndex unit) const { return starts_on_keyframe_[unit]; }

  // Returns the unit that contains `media_time`, or the nearest one.
  [[nodiscard]] UnitIndex FindUnit(Duration media_time) const;
  // Returns the first unit that a decoder needs in order to show `unit`.
  [[nodiscard]] UnitIndex FindPreRollStart(UnitIndex unit) const;

 private:
  std::vector<Duration> start_times_{Duration::zero()};
  std::vector<bool> starts_on_keyframe_;
  std::string init_segment_;
};

}  // namespace stripecast
