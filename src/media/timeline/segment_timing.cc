#include "media/timeline/segment_timing.h"

#include <algorithm>

#include "media/mp4/movie.h"

namespace stripecast {
namespace {

// Viewers do not notice a smaller shift of the cues or the audio.
constexpr Duration kMaxTimeError = 50ms;
// Inside a GOP, the earliest frame of a unit also depends on where the unit divides a run of B-frames.
constexpr Duration kMaxErrorInsideGop = 500ms;
// Bounds the edit of a track with `segment_times`, because GStreamer ignores it and so shows the video that much later.
constexpr Duration kMaxReordering = 80ms;
// Covers the minimum durations of samples that would otherwise have one decode time.
constexpr Duration kEditMargin = 5ms;
// hls.js ignores the edit list, and moves the audio if its times are a second or more from those of the playlist.
constexpr Duration kMaxEditTime = 500ms;
// After a longer leading gap, hls.js omits the second audio segment, and starts video only if the page calls play(). So
// only video with `segment_times` has a longer one, and the titles from before 0.4 start as they did.
constexpr Duration kMaxShortGap = 900ms;
// A frame is reordered across at most this many units with frames. The bound contains a corrupt timestamp.
constexpr size_t kMaxReorderedUnitCount = 2;
// Of hidden audio, this many PCM samples remain, which an AAC decoder needs.
constexpr int64_t kAudioPreRollSampleCount = 2112;
// Less hidden audio is an encoder's delay, and stays. That of HE-AAC is the longest.
constexpr int64_t kMaxEncoderDelaySampleCount = 3 * kAudioPreRollSampleCount;

int64_t GetMinSampleDuration(uint32_t timescale) {
  return std::max<int64_t>(1, ConvertDurationToTicks(100us, timescale));
}

// A retimed frame is decoded at most this long after the earliest presentation time of it and all later frames.
int64_t GetMaxReordering(const proto::MediaTrack& track, uint32_t timescale) {
  return std::clamp<int64_t>(track.edit_media_time() + track.presentation_offset(), 0,
                             ConvertDurationToTicks(kMaxReordering, timescale));
}

// Returns, for each unit with frames, the earliest presentation time in it or after it.
std::vector<std::pair<int, int64_t>> ListEarliestTimes(const VideoFrames& frames, int64_t shift) {
  std::vector<std::pair<int, int64_t>> times;
  for (int unit = 0; unit < std::ssize(frames.units); ++unit) {
    const std::optional<int64_t> time = frames.units[unit].min_composition_time;
    if (!time) continue;
    for (auto& earlier : std::span(times).last(std::min(times.size(), kMaxReorderedUnitCount)))
      earlier.second = std::min(earlier.second, *time + shift);
    times.emplace_back(unit, *time + shift);
  }
  return times;
}

// Returns the decode time of each sample of `unit`, and its end. They are the presentation times in ascending order,
// except that a still picture's duration goes to the last decoded frame that is presented before its end.
std::vector<int64_t> AssignDecodeTimes(const proto::MediaTrack& track, uint32_t timescale, int unit,
                                       std::span<const int64_t> presentation_times) {
  const int64_t min_duration = GetMinSampleDuration(timescale);
  const int64_t max_reordering = GetMaxReordering(track, timescale);
  const int64_t end_time = track.segment_times(unit + 1);
  std::vector<int64_t> times(presentation_times.begin(), presentation_times.end());
  std::ranges::sort(times);
  times.push_back(end_time);
  int64_t earliest_time = end_time;
  for (size_t index = presentation_times.size() - 1; index > 0; --index) {
    earliest_time = std::min(earliest_time, presentation_times[index]);
    times[index] = std::min({times[index], earliest_time + max_reordering, times[index + 1] - min_duration});
  }
  times.front() = track.segment_times(unit);
  for (size_t index = 1; index < times.size(); ++index)
    times[index] = std::max(times[index], times[index - 1] + min_duration);
  return times;
}

// Removes the audio samples that start before `min_time` and end by `edit_time`. Encrypted samples stay, because the
// fragment's boxes count them.
void RemoveHiddenSamples(int64_t min_time, int64_t edit_time, TrackFragment& fragment) {
  if (!fragment.auxiliary_boxes.empty() || !fragment.encryption_data.empty() || *fragment.decode_time >= min_time)
    return;
  fragment.data = fragment.SplitSamples();
  auto sample = fragment.samples.begin();
  while (sample != fragment.samples.end() && *fragment.decode_time < min_time &&
         *fragment.decode_time + sample->duration <= edit_time) {
    *fragment.decode_time += sample++->duration;
  }
  fragment.data.erase(fragment.data.begin(), fragment.data.begin() + (sample - fragment.samples.begin()));
  fragment.samples.erase(fragment.samples.begin(), sample);
}

// Subtracts `excess` from all times. Hidden video is compressed to fit, and stays hidden.
void ShortenPreRoll(const proto::MediaTrack& track, uint32_t timescale, int64_t excess,
                    std::vector<TrackFragment>& fragments) {
  const bool is_audio = track.sample_rate() > 0;
  const int64_t compressed_duration = is_audio ? 0 : ConvertDurationToTicks(kVideoPreRoll / 2, timescale);
  const double scale = static_cast<double>(compressed_duration) / static_cast<double>(excess + compressed_duration);
  const auto convert = [&](int64_t time) {
    return std::max(time - excess, static_cast<int64_t>(static_cast<double>(time) * scale));
  };
  // The first frame keeps the composition offset that B-frames give it, so that it is presented when the pre-roll
  // starts.
  const int64_t delay = std::max<int64_t>(0, track.edit_media_time() + track.presentation_offset());
  for (TrackFragment& fragment : fragments) {
    if (is_audio) RemoveHiddenSamples(excess, track.edit_media_time(), fragment);
    int64_t time = std::exchange(*fragment.decode_time, convert(*fragment.decode_time));
    for (Sample& sample : fragment.samples) {
      const int64_t start_time = std::exchange(time, time + sample.duration);
      sample.composition_offset =
          static_cast<int32_t>(convert(start_time + sample.composition_offset - delay) + delay - convert(start_time));
      sample.duration = static_cast<uint32_t>(convert(time) - convert(start_time));
    }
  }
  std::erase_if(fragments, [](const TrackFragment& fragment) { return fragment.samples.empty(); });
}

}  // namespace

int64_t GetExcessPreRoll(const proto::MediaTrack& track, uint32_t timescale) {
  if (!track.segment_times().empty()) return 0;
  const int64_t pre_roll = std::min(-track.presentation_offset(), track.edit_media_time());
  if (track.sample_rate() == 0) {
    const bool is_long = pre_roll > ConvertDurationToTicks(kMaxTimeError, timescale);
    return is_long ? pre_roll - ConvertDurationToTicks(kVideoPreRoll, timescale) : 0;
  }
  const auto convert = [&](int64_t sample_count) { return sample_count * timescale / track.sample_rate(); };
  return pre_roll > convert(kMaxEncoderDelaySampleCount) ? pre_roll - convert(kAudioPreRollSampleCount) : 0;
}

void FillSegmentTimes(const VideoFrames& frames, int64_t shift, uint32_t timescale, proto::MediaTrack& track) {
  const auto convert = [timescale](Duration duration) { return ConvertDurationToTicks(duration, timescale); };
  // The frames of pre-roll precede time 0, which no decode time can.
  if (track.presentation_offset() < -convert(kMaxTimeError)) return;
  const std::vector<std::pair<int, int64_t>> times = ListEarliestTimes(frames, shift);
  const bool has_wrong_time = std::ranges::any_of(times, [&](const std::pair<int, int64_t>& entry) {
    const auto& [unit, time] = entry;
    return std::abs(time - GetSegmentTime(track, unit)) >
           convert(frames.units[unit].starts_with_keyframe ? kMaxTimeError : kMaxErrorInsideGop);
  });
  const bool has_long_gap = times.front().second > convert(kMaxShortGap);
  if (!has_wrong_time && !has_long_gap && GetSegmentEditTime(track, timescale) <= convert(kMaxEditTime)) return;

  const int unit_count = track.decode_times_size();
  const int64_t last_time = frames.max_composition_time + shift;
  const int64_t last_duration = std::min<int64_t>(frames.last_duration, GetSegmentTime(track, unit_count) - last_time);
  int64_t min_time = 0;
  for (const auto& [unit, time] : times) {
    track.mutable_segment_times()->Resize(unit + 1, std::max(time, min_time));
    min_time = track.segment_times(unit) + track.sample_counts(unit) * GetMinSampleDuration(timescale);
  }
  track.mutable_segment_times()->Resize(unit_count + 1, std::max(last_time + last_duration, min_time));
}

int64_t GetSegmentTime(const proto::MediaTrack& track, int unit) {
  if (!track.segment_times().empty()) return track.segment_times(unit);
  const bool is_end = unit == track.decode_times_size();
  return (is_end ? track.end_decode_time() + track.end_delay() : track.decode_times(unit)) +
         track.presentation_offset();
}

int64_t GetSegmentEditTime(const proto::MediaTrack& track, uint32_t timescale) {
  const int64_t offset = track.presentation_offset();
  if (track.segment_times().empty())
    return track.edit_media_time() + std::max<int64_t>(0, offset) - GetExcessPreRoll(track, timescale);
  // No composition offset is then negative, which FFmpeg would answer by delaying the track.
  return GetMaxReordering(track, timescale) + ConvertDurationToTicks(kEditMargin, timescale) +
         std::max<int64_t>(0, -offset);
}

void RetimeFragments(const proto::MediaTrack& track, uint32_t timescale, int unit,
                     std::vector<TrackFragment>& fragments) {
  if (const int64_t excess = GetExcessPreRoll(track, timescale); excess > 0)
    return ShortenPreRoll(track, timescale, excess, fragments);
  if (track.segment_times().empty()) {
    for (TrackFragment& fragment : fragments)
      *fragment.decode_time += std::max<int64_t>(0, track.presentation_offset());
    return;
  }
  std::vector<int64_t> presentation_times;
  for (const TrackFragment& fragment : fragments) {
    for (int64_t time = *fragment.decode_time - track.edit_media_time(); const Sample& sample : fragment.samples)
      presentation_times.push_back(std::exchange(time, time + sample.duration) + sample.composition_offset);
  }
  if (presentation_times.empty()) return;
  const std::vector<int64_t> times = AssignDecodeTimes(track, timescale, unit, presentation_times);
  const int64_t edit_time = GetSegmentEditTime(track, timescale);
  for (size_t index = 0; TrackFragment & fragment : fragments) {
    fragment.decode_time = times[index];
    for (Sample& sample : fragment.samples) {
      sample.duration = static_cast<uint32_t>(times[index + 1] - times[index]);
      sample.composition_offset = static_cast<int32_t>(presentation_times[index] + edit_time - times[index]);
      ++index;
    }
  }
}

void PrependLeadingGap(const proto::MediaTrack& track, uint32_t timescale, int unit,
                       std::vector<TrackFragment>& fragments) {
  const bool is_first =
      std::all_of(track.sample_counts().begin(), track.sample_counts().begin() + unit, std::logical_not());
  const Duration duration = ConvertTicksToDuration(GetSegmentTime(track, unit), timescale);
  if (!is_first || duration <= kMaxTimeError || (duration > kMaxShortGap && track.segment_times().empty())) return;
  const TrackFragment gap{
      .track_id = track.track_id(), .description_index = fragments.front().description_index, .decode_time = 0};
  fragments.insert(fragments.begin(), gap);
}

}  // namespace stripecast
