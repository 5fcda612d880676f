#pragma once

#include <memory>

#include "erasure/unit_source.h"
#include "media/mp4/fragment.h"
#include "media/timeline/title_timeline.h"

namespace stripecast {

// Opens `input` as a sequence of units: whole GOPs of about 2 s, or parts of a GOP over 3 s.
//
// MPEG-TS, and fragmented MP4 with fragments of up to 3 s, are split without changing a byte if they are one part of
// one input. Anything else is remuxed to fragmented MP4. An invalid or truncated file is a kInvalidArgument error, from
// this call or from a later ReadUnit; its message names the cause but not the file. No other file and no URL is ever
// opened.
Result<std::unique_ptr<UnitSource>> OpenMediaInput(const MediaInput& input);
// Likewise for one rendition of a title that may have several.
Result<std::unique_ptr<UnitSource>> OpenMediaInput(std::shared_ptr<TitleTimeline> timeline, size_t rendition);

// A source that also tells what it has found in each unit.
class FragmentSource : public UnitSource {
 public:
  // Returns the number of video and audio tracks, as far as it is known before the first unit.
  [[nodiscard]] virtual size_t EstimateTrackCount() const = 0;
  // Returns the samples of the last unit. They are valid while its data is, until the next unit.
  [[nodiscard]] virtual const std::vector<TrackFragment>& GetFragments() const = 0;
  // Call it after each unit, or never. See DescriptionBuilder.
  virtual void ExtendPrediction(proto::MediaDescription& prediction) const = 0;
};

// Like OpenMediaInput, for a source that is split into tracks. It also accepts encrypted tracks that are in separate
// files or have long fragments, and audio without video if `timeline` has a base.
Result<std::unique_ptr<FragmentSource>> OpenFragmentSource(std::shared_ptr<TitleTimeline> timeline, size_t rendition);

// Returns whether OpenMediaInput would split the file at `path` without changing a byte. It reads only headers.
bool CanStoreUnchanged(const std::filesystem::path& path);

// Returns the hash of what the manifest of `input` adds to its segments, or an empty string for a file.
std::string HashManifest(const MediaInput& input);

}  // namespace stripecast
