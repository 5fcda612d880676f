#include "media/track_packaging.h"

#include <algorithm>

#include "media/mp4/fragment_writer.h"
#include "media/timeline/segment_timing.h"

namespace stripecast {
namespace {

bool HasAuxiliaryData(const TrackFragment& fragment) {
  return !fragment.auxiliary_boxes.empty() || !fragment.movie_boxes.empty() || !fragment.encryption_data.empty();
}

// Returns whether one track fragment could hold the samples of both.
bool IsContinuation(const TrackFragment& previous, const TrackFragment& next) {
  return !HasAuxiliaryData(previous) && !HasAuxiliaryData(next) &&
         previous.description_index == next.description_index &&
         *previous.decode_time + previous.GetDuration() == *next.decode_time;
}

// Returns the fragments of `track` among those of `unit`, with the decode times of the description.
std::vector<TrackFragment> SelectFragments(std::span<const TrackFragment> unit_fragments,
                                           const proto::MediaTrack& track, int unit) {
  std::vector<TrackFragment> fragments;
  int64_t missing_sample_count = track.sample_counts(unit);
  for (const TrackFragment& fragment : unit_fragments) {
    if (fragment.track_id != track.track_id()) continue;
    missing_sample_count -= std::ssize(fragment.samples);
    fragments.push_back(fragment);
  }
  int64_t decode_time = track.decode_times(unit) + missing_sample_count * track.frame_duration();
  const int64_t shift = fragments.empty() ? 0 : decode_time - fragments.front().decode_time.value_or(decode_time);
  for (TrackFragment& fragment : fragments) {
    fragment.decode_time = fragment.decode_time ? *fragment.decode_time + shift : decode_time;
    decode_time = *fragment.decode_time + fragment.GetDuration();
  }
  return fragments;
}

// A gap in stored audio lengthens the sample before it. Chromium would then play all later audio early, so the gap
// becomes one between two fragments, which players skip. Encrypted samples stay as their source has them.
void AppendSplitAtGaps(const TrackFragment& fragment, uint32_t timescale, std::vector<TrackFragment>& output) {
  constexpr Duration kMinGap = 100ms;  // Longer than the differences among the frames of Vorbis or Opus.
  std::vector<Sample> sorted = fragment.samples;
  const auto median = sorted.begin() + (std::ssize(sorted) - 1) / 2;
  std::ranges::nth_element(sorted, median, {}, &Sample::duration);
  const auto has_gap = [&](const Sample& sample) {
    return int64_t{sample.duration} - median->duration >
           std::max<int64_t>(median->duration, ConvertDurationToTicks(kMinGap, timescale));
  };
  if (HasAuxiliaryData(fragment) || std::ranges::none_of(fragment.samples, has_gap)) return output.push_back(fragment);
  const std::vector<ByteSpan> frames = fragment.SplitSamples();
  int64_t time = *fragment.decode_time;
  for (size_t index = 0; index < frames.size(); time += fragment.samples[index++].duration) {
    if (index == 0 || has_gap(fragment.samples[index - 1])) {
      output.push_back(
          {.track_id = fragment.track_id, .description_index = fragment.description_index, .decode_time = time});
    }
    output.back().data.push_back(frames[index]);
    Sample& sample = output.back().samples.emplace_back(fragment.samples[index]);
    if (has_gap(sample)) sample.duration = median->duration;
  }
}

// Returns the contents of each `moof` box.
std::vector<std::span<const TrackFragment>> GroupFragments(std::span<const TrackFragment> fragments) {
  std::vector<std::span<const TrackFragment>> groups;
  while (!fragments.empty()) {
    size_t count = 1;
    while (count < fragments.size() &&
           (fragments[count - 1].samples.empty() || IsContinuation(fragments[count - 1], fragments[count])))
      ++count;
    groups.push_back(fragments.first(count));
    fragments = fragments.subspan(count);
  }
  return groups;
}

}  // namespace

TrackPackager::TrackPackager(const proto::MediaTrack& track, const MovieTrack& movie_track, uint32_t video_timescale,
                             bool keeps_times)
    : track_(track),
      movie_track_(movie_track),
      timescale_change_{movie_track.timescale,
                        movie_track.is_video() && video_timescale != 0 ? video_timescale : movie_track.timescale},
      keeps_times_(keeps_times) {}

std::string TrackPackager::WriteInitSegment(ByteSpan header) const {
  const auto [source, target] = timescale_change_;
  const int64_t edit_time = keeps_times_ ? track_.edit_media_time() : GetSegmentEditTime(track_, source);
  const TrackEdits edits = {{track_.track_id(), timescale_change_.ConvertTicks(edit_time)}};
  return stripecast::WriteInitSegment(
      source == target ? header : AsBytes(ReplaceTimescale(header, movie_track_, target)), edits);
}

std::vector<TrackFragment> TrackPackager::PackageUnit(int unit, std::span<const TrackFragment> unit_fragments) const {
  std::vector<TrackFragment> fragments = SelectFragments(unit_fragments, track_, unit);
  const uint32_t timescale = movie_track_.timescale;
  if (!keeps_times_) RetimeFragments(track_, timescale, unit, fragments);
  if (fragments.empty()) return {};
  if (!movie_track_.is_video()) {
    for (const TrackFragment& fragment : std::exchange(fragments, {}))
      AppendSplitAtGaps(fragment, timescale, fragments);
  }
  if (!keeps_times_) PrependLeadingGap(track_, timescale, unit, fragments);
  timescale_change_.ConvertFragments(fragments);
  return fragments;
}

std::vector<TrackFragment> JoinFragments(std::span<const TrackFragment> fragments) {
  std::vector<TrackFragment> output;
  for (size_t index = 0; index < fragments.size(); ++index) {
    if (index > 0 && IsContinuation(fragments[index - 1], fragments[index])) {
      std::ranges::copy(fragments[index].samples, std::back_inserter(output.back().samples));
      std::ranges::copy(fragments[index].data, std::back_inserter(output.back().data));
    } else {
      output.push_back(fragments[index]);
    }
  }
  return output;
}

Buffer WriteTrackUnit(int unit, std::span<const TrackFragment> fragments) {
  BufferList parts;
  for (const auto group : GroupFragments(fragments)) parts.push_back(WriteMovieFragment(unit + 1, group));
  return Buffer::Concatenate(parts);
}

BufferList SliceTrackUnit(int unit, std::span<const TrackFragment> fragments, const Buffer& unit_data) {
  BufferList parts;
  for (const auto group : GroupFragments(fragments)) {
    parts.push_back(Buffer::CopyFrom(AsBytes(WriteFragmentHeader(unit + 1, group))));
    for (const TrackFragment& fragment : group) {
      for (const ByteSpan bytes : fragment.data)
        parts.push_back(unit_data.Slice(bytes.data() - unit_data.span().data(), bytes.size()));
    }
  }
  return parts;
}

}  // namespace stripecast
