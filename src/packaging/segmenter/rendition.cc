#include "packaging/segmenter/rendition.h"

#include <algorithm>
#include <numeric>

#include "base/checksum.h"
#include "base/sha256.h"
#include "media/mp4/fragment_writer.h"
#include "media/timeline/segment_timing.h"

namespace stripecast {
namespace {

constexpr Duration kMinSegmentDuration = 1s;
constexpr uint64_t kUnitOverhead = kMovieFragmentOverhead + kMaxTrackFragmentOverhead;
constexpr Duration kMaxDenseUnitDuration = 3100ms;
constexpr int kMaxPostponementCount = 4;
constexpr int64_t kMaxDecoderDelay = 24;  // In frames: H.264's reordering, and a decoder's threads.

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

// The first titles of format version 1 do not count the headers of further track fragments in a unit. The headers of
// the source, which are the unit's other bytes, bound those.
uint64_t EstimateUncountedSize(const proto::MediaDescription& description, const proto::MediaTrack& track, int unit) {
  if (description.format_version() != 1 || description.ts_stride() != 0 || description.unit_offsets_size() < 2)
    return 0;
  // The length of the last unit is not stored, so it is assumed to be like the one before.
  const int known_unit = std::min(unit, description.unit_offsets_size() - 2);
  auto header_size =
      static_cast<int64_t>(description.unit_offsets(known_unit + 1) - description.unit_offsets(known_unit));
  for (const proto::MediaTrack& other : description.tracks()) header_size -= other.byte_counts(known_unit);
  return std::clamp<int64_t>(header_size, 0, int64_t{kMaxTrackFragmentOverhead} * (track.sample_counts(unit) - 1));
}

// With B-frames, the last frames that are decoded before a still picture are presented after it. A segment that started
// with one would leave the decoder waiting during the picture. In a title from before 0.4, which has no
// `segment_times`, it would also be listed too early by the picture's duration.
bool MayStartAfterStillPicture(const proto::MediaTrack& video, uint32_t timescale, int unit) {
  constexpr uint32_t kMaxReorderCount = 4;
  if (video.edit_media_time() + video.presentation_offset() <= 0 || video.sample_counts(unit) > kMaxReorderCount)
    return false;
  int next_unit = unit + 1;
  while (next_unit < video.sample_counts_size() && video.sample_counts(next_unit) == 0) ++next_unit;
  return next_unit < video.sample_counts_size() && video.sample_counts(next_unit) > kMaxReorderCount &&
         ConvertTicksToDuration(video.decode_times(next_unit) - video.decode_times(unit), timescale) >
             kMaxDenseUnitDuration;
}

// A decoder returns a frame only after it has had a few more, and a player that has buffered a long frame requests
// nothing. So inside a GOP, a video segment does not end with a still picture, unless many follow each other.
std::vector<bool> PostponeAfterStillPictures(const Timeline& timeline, const proto::MediaTrack& video,
                                             uint32_t timescale, std::vector<bool> starts) {
  std::optional<int64_t> previous_ticks;   // Of the last unit with video.
  int64_t frame_count = kMaxDecoderDelay;  // Since the last still picture.
  int postponement_count = 0;
  bool has_joined_gop = false;  // A segment joins only one, or a slide show would be a single segment.
  for (int unit = 0; unit + 1 < std::ssize(starts); ++unit) {
    const bool has_frames = video.sample_counts(unit) > 0;
    if (has_frames) {
      const int64_t ticks = video.decode_times(unit);
      const int64_t step = ticks - std::exchange(previous_ticks, ticks).value_or(ticks);
      if (ConvertTicksToDuration(step, timescale) > kMaxDenseUnitDuration) frame_count = 0;
    }
    const bool follows_still_picture = frame_count < kMaxDecoderDelay && !timeline.StartsOnKeyframe(unit);
    frame_count += video.sample_counts(unit);
    if (!starts[unit]) continue;
    if (!has_frames || (follows_still_picture && ++postponement_count <= kMaxPostponementCount)) {
      starts[unit] = false;
      starts[unit + 1] = true;
    } else if (!has_joined_gop && timeline.StartsOnKeyframe(unit) &&
               MayStartAfterStillPicture(video, timescale, unit)) {
      starts[unit] = false;
      has_joined_gop = true;
    } else {
      postponement_count = 0;
      has_joined_gop = false;
    }
  }
  return starts;
}

std::vector<Segment> ListSegments(const proto::MediaDescription& description, const proto::MediaTrack& track,
                                  const std::vector<bool>& starts) {
  std::vector<Segment> segments;
  bool is_start_due = false;
  for (int unit = 0; unit < std::ssize(starts); ++unit) {
    is_start_due = is_start_due || starts[unit];
    if (track.sample_counts(unit) == 0) continue;
    const int64_t ticks = std::max<int64_t>(0, GetSegmentTime(track, unit));
    if (segments.empty() || (is_start_due && ticks > segments.back().start_ticks)) {
      if (!segments.empty()) segments.back().end_ticks = ticks;
      segments.push_back({.first_unit = static_cast<UnitIndex>(unit), .start_ticks = segments.empty() ? 0 : ticks});
    }
    is_start_due = false;
    segments.back().last_unit = unit;
    segments.back().size += track.byte_counts(unit) + kUnitOverhead + kMaxSampleOverhead * track.sample_counts(unit) +
                            EstimateUncountedSize(description, track, unit);
  }
  segments.front().size += kMaxTrackFragmentOverhead;  // For a leading gap.
  segments.back().end_ticks =
      std::max(GetSegmentTime(track, track.decode_times_size()), segments.back().start_ticks + 1);
  return segments;
}

// The description of a stored track has the exact length of each unit.
void SetStoredSizes(const proto::MediaTrack& track, std::span<Segment> segments) {
  for (Segment& segment : segments) {
    const auto lengths = track.byte_counts().begin();
    segment.size = std::accumulate(lengths + segment.first_unit, lengths + segment.last_unit + 1, uint64_t{0});
  }
}

SegmentList SummarizeSegments(std::vector<Segment> segments, uint32_t timescale) {
  // An upper bound, for the durations as a playlist rounds them.
  const auto compute_bitrate = [](uint64_t size, Duration duration) {
    return static_cast<uint64_t>(8.0 * static_cast<double>(size) / ToSeconds(std::max(duration, 1us))) + 1;
  };
  SegmentList list{std::move(segments)};
  uint64_t total_size = 0;
  Duration total_duration{};
  for (const Segment& segment : list.segments) {
    const Duration duration = ConvertTicksToDuration(segment.end_ticks - segment.start_ticks, timescale);
    list.max_duration = std::max(list.max_duration, duration);
    list.peak_bits_per_second = std::max(list.peak_bits_per_second, compute_bitrate(segment.size, duration));
    total_size += segment.size;
    total_duration += duration;
  }
  list.mean_bits_per_second = compute_bitrate(total_size, total_duration);
  list.end_time = ConvertTicksToDuration(list.segments.back().end_ticks, timescale);
  return list;
}

uint32_t ComputeSegmentChecksum(const std::vector<SegmentList>& tracks) {
  Checksum checksum = 0;
  for (const SegmentList& track : tracks) {
    for (const Segment& segment : track.segments) {
      checksum = ComputeChecksum(AsBytes(fmt::format("{}-{},", segment.first_unit, segment.last_unit)), checksum);
    }
  }
  return static_cast<uint32_t>(checksum);
}

bool HasStillPictures(const proto::MediaTrack& video, uint32_t timescale) {
  for (int unit = 0; unit + 1 < video.sample_counts_size(); ++unit) {
    const int64_t ticks = video.decode_times(unit + 1) - video.decode_times(unit);
    if (video.sample_counts(unit) == 0 || ConvertTicksToDuration(ticks, timescale) > kMaxDenseUnitDuration) return true;
  }
  return false;
}

// Times are left out, because they shift with the first frame of each encode.
std::string DigestSubtitles(const proto::SubtitleTrack& track) {
  Sha256 hash;
  hash.Update(AsBytes(track.label().SerializeAsString()));
  for (const proto::SubtitleCue& cue : track.cues()) hash.Update(AsBytes(cue.text()));
  return hash.FinishDigest();
}

}  // namespace

std::vector<Segment> ConvertSegmentTimes(std::vector<Segment> segments, TimescaleChange change) {
  for (Segment& segment : segments) {
    segment.start_ticks = change.ConvertTicks(segment.start_ticks);
    segment.end_ticks = change.ConvertTicks(segment.end_ticks);
  }
  return segments;
}

Result<std::shared_ptr<const Rendition>> Rendition::Create(Timeline timeline, const std::string& media_description,
                                                           std::optional<uint64_t> track_id) {
  auto media = RenditionMedia::Parse(media_description, timeline.unit_count());
  if (!media) return ForwardError(media);
  Rendition rendition{std::move(timeline), std::move(*media), track_id};
  const std::vector<bool> starts = FindSegmentStarts(rendition.timeline);
  for (TrackIndex track = 0; track < rendition.media->track_count(); ++track) {
    const proto::MediaTrack& media_track = rendition.media->GetTrack(track);
    const uint32_t timescale = rendition.media->GetMovieTrack(track).timescale;
    const std::vector<bool> track_starts =
        rendition.IsVideo(track) ? PostponeAfterStillPictures(rendition.timeline, media_track, timescale, starts)
                                 : starts;
    std::vector<Segment> segments = ListSegments(rendition.media->description(), media_track, track_starts);
    if (track_id) SetStoredSizes(media_track, segments);
    rendition.tracks.push_back(SummarizeSegments(std::move(segments), timescale));
    rendition.mean_bits_per_second += rendition.tracks.back().mean_bits_per_second;
    rendition.has_revised_segments |= GetExcessPreRoll(media_track, timescale) > 0 ||
                                      (rendition.IsVideo(track) && HasStillPictures(media_track, timescale));
  }
  rendition.segment_checksum = ComputeSegmentChecksum(rendition.tracks);
  std::ranges::transform(rendition.media->description().subtitles(), std::back_inserter(rendition.subtitle_digests),
                         DigestSubtitles);
  // The last video segment starts with a frame, at which both times are known, unless it is also the first.
  const proto::MediaTrack& video = rendition.media->GetTrack(kVideoTrack);
  const UnitIndex unit = rendition.tracks[kVideoTrack].segments.back().first_unit;
  rendition.time_offset =
      rendition.timeline.GetStartTime(unit) -
      ConvertTicksToDuration(video.decode_times(static_cast<int>(unit)) + video.presentation_offset(),
                             rendition.media->GetMovieTrack(kVideoTrack).timescale);
  return std::make_shared<const Rendition>(std::move(rendition));
}

}  // namespace stripecast
