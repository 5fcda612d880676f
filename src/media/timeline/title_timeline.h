#pragma once

#include <mutex>

#include "media/timeline/base_times.h"
#include "media/timeline/package_placement.h"

namespace stripecast {

// Puts all renditions of a title on one timeline, because players combine the video of one with the audio of another.
// The renditions of different sources have the same first picture. Thread-safe.
class TitleTimeline {
 public:
  struct Placement {
    PlacedInput placed;
    Duration video_lead{};  // From the title's first frame of any track to the rendition's first video frame.
  };

  // Each of `sources` is the renditions of one package, or one file. With `base`, they are added to a stored title.
  explicit TitleTimeline(std::vector<std::vector<MediaInput>> sources, std::optional<BaseTimes> base = std::nullopt);

  [[nodiscard]] const std::optional<BaseTimes>& base() const { return base_; }
  [[nodiscard]] size_t rendition_count() const { return inputs_.size(); }
  [[nodiscard]] const MediaInput& GetInput(size_t rendition) const { return *inputs_[rendition]; }
  // The first call reads the start of each part of every source, and all parts that precede a discontinuity.
  Result<Placement> PlaceRendition(size_t rendition);

 private:
  [[nodiscard]] std::vector<Result<Placement>> PlaceAllRenditions() const;

  std::vector<std::vector<MediaInput>> sources_;
  std::optional<BaseTimes> base_;
  std::vector<const MediaInput*> inputs_;
  std::once_flag placement_flag_;
  std::vector<Result<Placement>> placements_;
};

}  // namespace stripecast
