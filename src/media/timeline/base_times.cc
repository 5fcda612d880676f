#include "media/timeline/base_times.h"

#include <algorithm>
#include <numeric>

#include "media/rendition_media.h"
#include "media/timeline/segment_timing.h"

namespace stripecast {

Result<BaseTimes> BaseTimes::Measure(const Manifest& video) {
  const auto media = RenditionMedia::Parse(video.media_description, video.unit_count());
  if (!media) return ForwardError(media);
  const proto::MediaTrack& track = (*media)->GetTrack(kVideoTrack);
  const auto convert = [timescale = (*media)->GetMovieTrack(kVideoTrack).timescale](int64_t ticks) {
    return ConvertTicksToDuration(std::max<int64_t>(ticks, 0), timescale);
  };
  const auto& counts = track.sample_counts();
  const auto first_unit = static_cast<int>(std::ranges::find_if(counts, std::identity()) - counts.begin());
  BaseTimes times{.timeline = video.timeline,
                  .video_lead = convert(track.decode_times(first_unit) + track.presentation_offset())};
  // A unit without frames has no time of its own in the description.
  const Duration shift = convert(GetSegmentTime(track, first_unit)) - video.timeline.GetStartTime(first_unit);
  for (int unit = 0; unit <= counts.size(); ++unit) {
    const bool has_frames = unit < counts.size() && counts[unit] > 0;
    times.unit_times.push_back(has_frames ? convert(GetSegmentTime(track, unit))
                                          : video.timeline.GetStartTime(unit) + shift);
  }
  const Duration duration = convert(GetSegmentTime(track, counts.size())) - times.video_lead;
  times.frame_rate = std::reduce(counts.begin(), counts.end(), 0.0) / ToSeconds(std::max<Duration>(duration, 1ms));
  return times;
}

void AlignedUnitPlanner::AddPoint(const CutPoint& point) {
  if (!origin_) origin_ = point.time;
  last_point_ = point;
}

bool AlignedUnitPlanner::needs_point() const {
  constexpr Duration kMaxTail = 1s;
  if (length_ || !last_point_) return !length_;
  const UnitIndex last_unit = base_.timeline.unit_count() - 1;
  const Duration end_time = next_unit_ < last_unit
                                ? base_.unit_times[next_unit_ + 1]
                                : base_.unit_times.back() + kMaxTail + (next_unit_ - last_unit) * kTargetUnitDuration;
  return last_point_->time - *origin_ < end_time;
}

Result<std::optional<PlannedUnit>> AlignedUnitPlanner::TakeUnit() {
  const bool is_in_title = next_unit_ < base_.timeline.unit_count();
  if (!last_point_ || (!is_in_title && next_offset_ == length_)) return std::nullopt;
  const UnitIndex unit = next_unit_++;
  const uint64_t begin_offset = std::exchange(next_offset_, length_.value_or(last_point_->offset));
  if (!is_in_title) return PlannedUnit{begin_offset, next_offset_, kTargetUnitDuration};
  return PlannedUnit{begin_offset, next_offset_, base_.timeline.GetDuration(unit),
                     base_.timeline.StartsOnKeyframe(unit)};
}

}  // namespace stripecast
