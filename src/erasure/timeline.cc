#include "erasure/timeline.h"

#include <algorithm>

#include "erasure/manifest.pb.h"

namespace stripecast {
namespace {

constexpr Duration kMaxUnitDuration = 24h;
// A unit that is one long frame counts as this much buffered media; otherwise it could never be sent ahead of time.
constexpr Duration kMaxBufferedUnitDuration = kViewerBuffer / 2;

}  // namespace

Result<Timeline> Timeline::FromProto(const proto::Timeline& message) {
  const auto unit_count = static_cast<size_t>(message.duration_deltas_us_size());
  if (unit_count == 0 || unit_count > kMaxUnitCount || message.keyframe_bitmap().size() != (unit_count + 7) / 8) {
    return MakeError(ErrorCode::kInvalidArgument, "timeline has {} units (1 to {} allowed) and {} keyframe bytes",
                     unit_count, kMaxUnitCount, message.keyframe_bitmap().size());
  }
  Timeline timeline;
  timeline.start_times_.reserve(unit_count + 1);
  timeline.init_segment_ = message.init_segment();
  Duration duration{};
  for (const int64_t delta_us : message.duration_deltas_us()) {
    const UnitIndex unit = timeline.unit_count();
    if (Duration(delta_us) <= -duration || Duration(delta_us) > kMaxUnitDuration - duration) {
      return MakeError(ErrorCode::kInvalidArgument, "the duration of unit {} is not between 1 us and 24 h", unit);
    }
    duration += Duration(delta_us);
    timeline.AddUnit(duration, ((message.keyframe_bitmap()[unit / 8] >> (unit % 8)) & 1) != 0);
  }
  return timeline;
}

void Timeline::ToProto(proto::Timeline& message) const {
  message.Clear();
  message.set_init_segment(init_segment_);
  std::vector<uint8_t> bitmap((unit_count() + 7) / 8);
  Duration previous_duration{};
  for (UnitIndex unit = 0; unit < unit_count(); ++unit) {
    message.add_duration_deltas_us((GetDuration(unit) - previous_duration).count());
    previous_duration = GetDuration(unit);
    if (StartsOnKeyframe(unit)) bitmap[unit / 8] |= 1U << (unit % 8);
  }
  message.set_keyframe_bitmap(bitmap.data(), bitmap.size());
}

void Timeline::AddUnit(Duration duration, bool starts_on_keyframe) {
  start_times_.push_back(start_times_.back() + duration);
  starts_on_keyframe_.push_back(starts_on_keyframe);
}

Duration Timeline::GetReleaseTime(UnitIndex unit) const {
  return GetStartTime(unit) + std::min(GetDuration(unit), kMaxBufferedUnitDuration) - kViewerBuffer;
}

UnitIndex Timeline::FindUnit(Duration media_time) const {
  const auto next_start = std::upper_bound(start_times_.begin() + 1, start_times_.end() - 1, media_time);
  return static_cast<UnitIndex>(next_start - start_times_.begin() - 1);
}

UnitIndex Timeline::FindPreRollStart(UnitIndex unit) const {
  while (unit > 0 && !StartsOnKeyframe(unit)) --unit;
  return unit;
}

}  // namespace stripecast
