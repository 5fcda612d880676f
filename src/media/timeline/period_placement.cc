#include <algorithm>
#include <map>

#include "media/timeline/package_placement.h"
#include "media/timeline/part_times.h"

namespace stripecast {
namespace {

// Packagers round the duration of a presentation, and a decoder's delay can postpone a period's first frame.
constexpr Duration kMaxBoundError = 1s;

// Appends `next` to `part` if it continues the same segments. A segment that spans two periods is then read once.
bool MergeContinuation(const InputPart& next, InputPart& part) {
  const auto is_same = [](const FileRange& left, const FileRange& right) {
    return std::tie(left.path, left.offset, left.size) == std::tie(right.path, right.offset, right.size);
  };
  if (std::chrono::abs(next.time_offset - part.time_offset) > 1ms ||
      std::chrono::abs(next.window->start - part.window->end) > 1ms ||
      !is_same(next.ranges->front(), part.ranges->front())) {
    return false;
  }
  const auto first_segment = next.ranges->begin() + (next.ranges->size() > 1 ? 1 : 0);
  const auto overlap = std::ranges::find_if(*part.ranges, std::bind_front(is_same, *first_segment));
  if (overlap == part.ranges->end()) return false;
  std::vector<FileRange> ranges(part.ranges->begin(), overlap);
  ranges.insert(ranges.end(), first_segment, next.ranges->end());
  part.ranges = ShareRanges(std::move(ranges));
  part.window->end = next.window->end;
  return true;
}

class PeriodPlacer {
 public:
  explicit PeriodPlacer(const std::vector<MediaInput>& renditions) : renditions_(renditions) {}

  Result<std::vector<PlacedInput>> PlaceRenditions() {
    for (const MediaInput& rendition : renditions_) {
      for (const TrackInput& input : rendition.streams) {
        if (const Result<> measured = MeasureInput(input); !measured)
          return MakeError(measured.error().code, "{}: {}", input.name, measured.error().message);
      }
    }
    const TrackInput& video = renditions_.front().streams.front();
    const InputPart& last = video.parts.back();
    // FFmpeg declares the duration of the video, also if that starts late.
    const PartTimes& last_times = times_.at(last.ranges);
    const Duration start_time =
        std::max(last.start_time - GetOffset(last), last_times.video_start_time.value_or(last_times.start_time));
    const Result<bool> exceeds_end = HasFrameAfter(last, start_time + last.duration + kMaxBoundError);
    if (!exceeds_end) return ForwardError(exceeds_end);
    has_end_ = *exceeds_end && last.duration > 0s;

    std::vector<PlacedInput> placements;
    for (const MediaInput& rendition : renditions_) {
      PlacedInput& placed = placements.emplace_back(PlacedInput{.input = rendition, .start_time = Duration::max()});
      for (TrackInput& input : placed.input.streams) {
        const PartTimes& times = times_.at(input.parts.front().ranges);
        PlaceInput(input);
        MergeParts(input);
        const Duration offset = input.parts.front().time_offset;
        placed.start_time = std::min(placed.start_time, std::max(times.start_time + offset, Duration::zero()));
        if (!placed.video_clocks.empty()) continue;
        const Duration time = times.video_start_time.value_or(times.start_time);
        placed.video_clocks = {{time, time + offset}};
        placed.video_start_time = std::max(time + offset, Duration::zero());
        placed.is_clipped = has_end_ || time + offset < -kMaxBoundError / 2;
      }
      for (TrackInput& input : placed.input.subtitles) {
        if (input.is_packaged) PlaceInput(input);
      }
      if (has_end_) {
        placed.warnings.push_back(
            fmt::format("the frames after {:.1f} s are left out: the last period of the manifest ends there",
                        ToSeconds(placed.input.streams.front().parts.back().window->end)));
      }
    }
    return placements;
  }

 private:
  Result<> MeasureInput(const TrackInput& input) {
    for (const InputPart& part : input.parts) {
      if (times_.contains(part.ranges)) continue;
      Result<PartTimes> times = MeasurePart(part, /*needs_ends=*/false);
      if (!times) return ForwardError(times);
      Duration& delay = delays_.try_emplace(part.start_time, Duration::max()).first->second;
      delay = std::min(delay, times->start_time + part.time_offset - part.start_time);
      times_.emplace(part.ranges, std::move(*times));
    }
    return {};
  }

  // A period that lacks its presentationTimeOffset starts with its first frame.
  [[nodiscard]] Duration GetOffset(const InputPart& part) const {
    const Duration delay = delays_.contains(part.start_time) ? delays_.at(part.start_time) : Duration::zero();
    return part.time_offset - (delay > kMaxBoundError && times_.contains(part.ranges) ? delay : Duration::zero());
  }

  // Time 0 is the start of the first period.
  void PlaceInput(TrackInput& input) const {
    const std::vector<InputPart>& periods = renditions_.front().streams.front().parts;
    for (InputPart& part : input.parts) {
      const Duration start_time = part.start_time - periods.front().start_time;
      const bool is_open = part.start_time == periods.back().start_time && !has_end_;
      part.time_offset = GetOffset(part) - periods.front().start_time;
      part.window = {start_time, is_open ? Duration::max() : start_time + part.duration};
    }
  }

  static void MergeParts(TrackInput& input) {
    std::vector<InputPart> parts;
    for (const InputPart& part : input.parts) {
      if (parts.empty() || !MergeContinuation(part, parts.back())) parts.push_back(part);
    }
    input.parts = std::move(parts);
  }

  const std::vector<MediaInput>& renditions_;
  std::map<SharedRanges, PartTimes> times_;
  std::map<Duration, Duration> delays_;  // From the start of each period to its first frame, by that start.
  bool has_end_ = false;                 // The video continues after the last period.
};

}  // namespace

Result<std::vector<PlacedInput>> PlacePeriods(const std::vector<MediaInput>& renditions) {
  return PeriodPlacer(renditions).PlaceRenditions();
}

}  // namespace stripecast
