#include "media/timeline/title_timeline.h"

#include <algorithm>

namespace stripecast {
namespace {

Result<std::vector<PlacedInput>> PlaceSource(const std::vector<MediaInput>& renditions) {
  const std::vector<InputPart>& parts = renditions.front().streams.front().parts;
  const bool has_period_times =
      std::all_of(parts.begin(), parts.end() - 1, [](const InputPart& part) { return part.duration > 0s; });
  return renditions.front().has_periods && has_period_times ? PlacePeriods(renditions) : JoinParts(renditions);
}

}  // namespace

TitleTimeline::TitleTimeline(std::vector<std::vector<MediaInput>> sources, std::optional<BaseTimes> base)
    : sources_(std::move(sources)), base_(std::move(base)) {
  for (const std::vector<MediaInput>& renditions : sources_) {
    for (const MediaInput& rendition : renditions) inputs_.push_back(&rendition);
  }
}

Result<TitleTimeline::Placement> TitleTimeline::PlaceRendition(size_t rendition) {
  std::call_once(placement_flag_, [this] { placements_ = PlaceAllRenditions(); });
  return placements_[rendition];
}

std::vector<Result<TitleTimeline::Placement>> TitleTimeline::PlaceAllRenditions() const {
  std::vector<Result<Placement>> placements;
  Duration max_lead{};
  for (const std::vector<MediaInput>& renditions : sources_) {
    const bool is_file = !renditions.front().streams.front().is_packaged;
    const bool needs_times = !is_file || inputs_.size() > 1 || !renditions.front().subtitles.empty();
    const std::vector<PlacedInput> unmeasured = {{.video_clocks = {{}}}};
    Result<std::vector<PlacedInput>> placed = needs_times ? PlaceSource(renditions) : unmeasured;
    // A file needs no offsets, and reading it reports its errors.
    if (is_file && !placed) placed = unmeasured;
    if (is_file) placed->front().input = renditions.front();
    if (!placed) {
      placements.insert(placements.end(), renditions.size(), ForwardError(placed));
      continue;
    }
    const Duration start_time = std::ranges::min_element(*placed, {}, &PlacedInput::start_time)->start_time;
    const Duration video_time = std::ranges::min_element(*placed, {}, &PlacedInput::video_start_time)->video_start_time;
    max_lead = std::max(max_lead, video_time - start_time);
    for (PlacedInput& input : *placed) {
      const Duration video_delay = input.video_start_time - video_time;
      placements.emplace_back(Placement{std::move(input), video_delay});
    }
  }
  for (Result<Placement>& placement : placements) {
    if (placement) placement->video_lead += base_ ? base_->video_lead : max_lead;
  }
  return placements;
}

}  // namespace stripecast
