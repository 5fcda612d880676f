#include "gateway/playlists/rendition.h"

#include <algorithm>
#include <cmath>

#include "media/mp4/fragment_writer.h"

namespace stripecast {
namespace {

constexpr Duration kMinSegmentDuration = 1s;
constexpr Duration kMaxSegmentDuration = 12s;
constexpr uint64_t kUnitOverhead = kMovieFragmentOverhead + kMaxTrackFragmentOverhead;

// Returns, for each unit, whether a segment starts with it.
std::vector<bool> FindSegmentStarts(const Timeline& timeline) {
  std::vector<bool> starts(timeline.unit_count());
  Duration segment_start_time{};
  for (UnitIndex unit = 1; unit < timeline.unit_count(); ++unit) {
    const Duration time = timeline.GetStartTime(unit);
    if (std::min(time - segment_start_time, timeline.duration() - time) < kMinSegmentDuration) continue;
    starts[unit] =
        timeline.StartsOnKeyframe(unit) || timeline.GetEndTime(unit) - segment_start_time > kMaxSegmentDuration;
    if (starts[unit]) segment_start_time = time;
  }
  return starts;
}

std::vector<Segment> ListSegments(const proto::MediaTrack& track, const std::vector<bool>& starts) {
  std::vector<Segment> segments;
  bool is_start_due = false;
  for (int unit = 0; unit < std::ssize(starts); ++unit) {
    is_start_due = is_start_due || starts[unit];
    if (track.sample_counts(unit) == 0) continue;
    const int64_t ticks = std::max<int64_t>(0, track.decode_times(unit) + track.presentation_offset());
    if (segments.empty() || (is_start_due && ticks > segments.back().start_ticks)) {
      if (!segments.empty()) segments.back().end_ticks = ticks;
      segments.push_back({.first_unit = static_cast<UnitIndex>(unit), .start_ticks = segments.empty() ? 0 : ticks});
    }
    is_start_due = false;
    segments.back().last_unit = unit;
    segments.back().size += track.byte_counts(unit) + kUnitOverhead + kMaxSampleOverhead * track.sample_counts(unit);
  }
  segments.back().end_ticks =
      std::max(track.end_decode_time() + track.presentation_offset(), segments.back().start_ticks + 1);
  return segments;
}

SegmentList SummarizeSegments(std::vector<Segment> segments, uint32_t timescale) {
  const auto compute_bitrate = [timescale](uint64_t size, int64_t ticks) {
    return static_cast<uint64_t>(std::ceil(8.0 * static_cast<double>(size) * timescale / static_cast<double>(ticks)));
  };
  SegmentList list{std::move(segments)};
  uint64_t total_size = 0;
  for (const Segment& segment : list.segments) {
    const int64_t ticks = segment.end_ticks - segment.start_ticks;
    list.max_duration = std::max(list.max_duration, ConvertTicksToDuration(ticks, timescale));
    list.peak_bits_per_second = std::max(list.peak_bits_per_second, compute_bitrate(segment.size, ticks));
    total_size += segment.size;
  }
  list.mean_bits_per_second = compute_bitrate(total_size, list.segments.back().end_ticks);
  list.end_time = ConvertTicksToDuration(list.segments.back().end_ticks, timescale);
  return list;
}

}  // namespace

Result<std::shared_ptr<const Rendition>> Rendition::Create(Timeline timeline, const std::string& media_description) {
  auto media = RenditionMedia::Parse(media_description, timeline.unit_count());
  if (!media) return ForwardError(media);
  Rendition rendition{std::move(timeline), std::move(*media)};
  const std::vector<bool> starts = FindSegmentStarts(rendition.timeline);
  for (TrackIndex track = 0; track < rendition.media->track_count(); ++track) {
    rendition.tracks.push_back(SummarizeSegments(ListSegments(rendition.media->GetTrack(track), starts),
                                                 rendition.media->GetMovieTrack(track).timescale));
  }
  // The last video segment starts with a frame, at which both times are known, unless it is also the first.
  const proto::MediaTrack& video = rendition.media->GetTrack(kVideoTrack);
  const UnitIndex unit = rendition.tracks[kVideoTrack].segments.back().first_unit;
  rendition.time_offset =
      rendition.timeline.GetStartTime(unit) -
      ConvertTicksToDuration(video.decode_times(static_cast<int>(unit)) + video.presentation_offset(),
                             rendition.media->GetMovieTrack(kVideoTrack).timescale);
  return std::make_shared<const Rendition>(std::move(rendition));
}

const proto::MediaDescription& Presentation::GetSubtitleSource() const {
  const auto count_subtitles = [](const auto& rendition) { return rendition->media->description().subtitles_size(); };
  return (*std::ranges::max_element(renditions, {}, count_subtitles))->media->description();
}

Duration Presentation::GetMaxSegmentDuration() const {
  Duration duration{};
  for (const auto& rendition : renditions) {
    for (const SegmentList& track : rendition->tracks) duration = std::max(duration, track.max_duration);
  }
  return duration;
}

Duration Presentation::GetDuration() const {
  return std::ranges::max_element(GetAudioRendition().tracks, {}, &SegmentList::end_time)->end_time;
}

}  // namespace stripecast
