#include <algorithm>
#include <deque>

#include "media/mp4/movie.h"
#include "media/mpegts/ts_packet.h"
#include "media/timeline/package_placement.h"
#include "media/timeline/part_times.h"

namespace stripecast {
namespace {

// Inputs whose first frames are further apart have unrelated clocks. A title's audio may start long after its video.
constexpr Duration kMaxStartDifference = 10s;
constexpr Duration kMaxFirstStartDifference = 10min;
constexpr Duration kMaxJitter = 200ms;

struct MeasuredInput {
  TrackInput input;
  std::vector<PartTimes> times;
  std::vector<size_t> sequences;  // For each part, the part of the first video that it accompanies.
};

Duration GetStartTime(const MeasuredInput& measured, size_t index) {
  const PartTimes& times = measured.times[index];
  return times.video_start_time.value_or(times.start_time) + measured.input.parts[index].time_offset;
}

// Changes the time offsets of `measured` so that its times are on the clock of `reference`.
void AdoptClock(const MeasuredInput& reference, const TrackInput& original_reference, bool shares_audio,
                MeasuredInput& measured) {
  for (size_t index = 0; index < measured.input.parts.size(); ++index) {
    InputPart& part = measured.input.parts[index];
    const size_t other = FindAccompaniedPart(measured.input, index, reference.input);
    if (index > 0 && other == FindAccompaniedPart(measured.input, index - 1, reference.input)) continue;
    const bool is_video = measured.times[index].video_start_time.has_value();
    // Audio follows any correction of its own video.
    if (!is_video)
      part.time_offset += reference.input.parts[other].time_offset - original_reference.parts[other].time_offset;
    Duration difference = GetStartTime(reference, other) - GetStartTime(measured, index);
    part.time_offset += RoundToTsWraps(difference);
    difference -= RoundToTsWraps(difference);
    // Variants that were muxed separately have the same first picture, but each has the delay of its own muxer.
    const bool is_same_video = is_video && !shares_audio &&
                               std::chrono::abs(part.duration - reference.input.parts[other].duration) < kMaxJitter;
    const Duration max_difference = index == 0 && !is_video ? kMaxFirstStartDifference : kMaxStartDifference;
    if (is_same_video || std::chrono::abs(difference) > max_difference) part.time_offset += difference;
  }
}

class PartJoiner {
 public:
  Result<> AddRendition(const MediaInput& rendition) {
    const bool shares_audio =
        std::ranges::any_of(rendition.streams, [&](const TrackInput& input) { return Find(input) != nullptr; });
    for (const TrackInput& input : rendition.streams) {
      if (Find(input) != nullptr) continue;
      MeasuredInput& measured = inputs_.emplace_back(MeasuredInput{input});
      for (const InputPart& part : input.parts) {
        Result<PartTimes> times = MeasurePart(part, /*needs_ends=*/&part != &input.parts.back());
        if (!times) return MakeError(times.error().code, "{}: {}", input.name, times.error().message);
        measured.times.push_back(std::move(*times));
        measured.sequences.push_back(FindAccompaniedPart(input, measured.sequences.size(), inputs_.front().input));
      }
      const TrackInput& video = rendition.streams.front();
      if (inputs_.size() > 1)
        AdoptClock(&input == &video ? inputs_.front() : *Find(video), video, shares_audio, measured);
    }
    return {};
  }

  void JoinSequences() {
    // libavformat makes the times before a wrap negative, which in MP4 would hide their frames.
    int64_t offset = 0;
    for (const MeasuredInput& measured : inputs_) {
      const Duration start_time = measured.times.front().start_time + measured.input.parts.front().time_offset;
      if (inputs_.front().times.front().is_transport_stream) offset = std::max(offset, -start_time.count());
    }
    for (size_t sequence = 0; sequence < inputs_.front().input.parts.size(); ++sequence) {
      TrackExtents first_parts;
      for (size_t number = 0; number < inputs_.size(); ++number) {
        const std::vector<size_t>& sequences = inputs_[number].sequences;
        const auto first = std::ranges::lower_bound(sequences, sequence);
        if (first != sequences.end() && *first == sequence) AddExtents(number, first - sequences.begin(), first_parts);
      }
      offset = ComputeJoinOffset(joined_, first_parts).value_or(offset);
      for (size_t number = 0; number < inputs_.size(); ++number) AppendSequence(number, sequence, Duration(offset));
    }
  }

  PlacedInput GetPlacement(const MediaInput& rendition) {
    PlacedInput placed{.input = rendition, .start_time = Duration::max()};
    for (TrackInput& input : placed.input.streams) {
      const MeasuredInput& measured = *Find(input);
      input.parts = measured.input.parts;
      placed.start_time =
          std::min(placed.start_time,
                   std::max(measured.times.front().start_time + input.parts.front().time_offset, Duration::zero()));
    }
    const MeasuredInput& video = *Find(rendition.streams.front());
    for (size_t index = 0; const PartTimes& times : video.times) {
      const Duration time = times.video_start_time.value_or(times.start_time);
      placed.video_clocks.push_back({time, GetStartTime(video, index++), time - times.start_time});
    }
    placed.video_start_time = std::max(placed.video_clocks.front().title_time, Duration::zero());
    return placed;
  }

 private:
  MeasuredInput* Find(const TrackInput& input) {
    const auto match = std::ranges::find(inputs_, input.parts.front().ranges, [](const MeasuredInput& measured) {
      return measured.input.parts.front().ranges;
    });
    return match == inputs_.end() ? nullptr : &*match;
  }

  void AddExtents(size_t number, size_t index, TrackExtents& extents) const {
    for (const auto& [track, extent] : inputs_[number].times[index].extents) {
      AddExtent(track * inputs_.size() + number, extent, inputs_[number].input.parts[index].time_offset.count(),
                extents);
    }
  }

  void AppendSequence(size_t number, size_t sequence, Duration offset) {
    MeasuredInput& measured = inputs_[number];
    const auto range = std::ranges::equal_range(measured.sequences, sequence);
    for (auto entry = range.begin(); entry != range.end(); ++entry) {
      const size_t index = entry - measured.sequences.begin();
      // A further part has only a new header, or follows a discontinuity that the video lacks.
      TrackExtents extents;
      AddExtents(number, index, extents);
      const Duration own_offset(ComputeJoinOffset(joined_, extents).value_or(offset.count()));
      if (entry != range.begin() && (own_offset > offset + kMaxJitter || own_offset < offset - kMaxStartDifference))
        offset = own_offset;
      measured.input.parts[index].time_offset += offset;
      AddExtents(number, index, joined_);
    }
  }

  std::deque<MeasuredInput> inputs_;  // The first is the video of the first rendition.
  TrackExtents joined_;
};

}  // namespace

Duration RoundToTsWraps(Duration difference) {
  const int64_t ticks = ConvertDurationToTicks(difference, kTsTimescale);
  return ConvertTicksToDuration(ticks - SubtractTimestamps(ticks, 0), kTsTimescale);
}

size_t FindAccompaniedPart(const TrackInput& input, size_t index, const TrackInput& reference) {
  if (input.parts.size() == reference.parts.size()) return index;
  constexpr Duration kMaxDurationError = 1s;
  const auto next = std::ranges::upper_bound(reference.parts, input.parts[index].start_time + kMaxDurationError, {},
                                             &InputPart::start_time);
  return index == 0 && input.parts.front().start_time == 0s
             ? 0
             : std::max<ptrdiff_t>(next - reference.parts.begin() - 1, 0);
}

Result<std::vector<PlacedInput>> JoinParts(const std::vector<MediaInput>& renditions) {
  PartJoiner joiner;
  for (const MediaInput& rendition : renditions) {
    if (const Result<> added = joiner.AddRendition(rendition); !added) return ForwardError(added);
  }
  joiner.JoinSequences();
  std::vector<PlacedInput> placements;
  placements.reserve(renditions.size());
  for (const MediaInput& rendition : renditions) placements.push_back(joiner.GetPlacement(rendition));
  return placements;
}

}  // namespace stripecast
