#pragma once

#include "base/ids.h"
#include "media/media_file.h"

namespace stripecast {

// One unit of each track of a rendition.
struct SplitUnit {
  UnitIndex index = 0;
  Duration duration{};
  bool starts_on_keyframe = true;
  std::vector<Buffer> tracks;  // The video, if there is any, then the audio.
};

struct SplitSummary {
  SourceSummary source;  // Without an init segment and a media description.
  // Each has one track, and its init segment as the movie header.
  std::vector<proto::MediaDescription> tracks;
  std::vector<proto::SubtitleTrack> subtitles;
};

// Converts one rendition to separate tracks, whose units a player gets unchanged; see docs/formats/tracks.md. It holds
// one unit at a time. Calls may block; one thread at a time.
//
// The times in a unit depend on the media description, which is complete only after the last unit. So the splitter
// predicts it from the first frames. If the rest refutes that, as a still picture among B-frames does, it reads the
// source a second time, and the caller discards what it has got before.
class TrackSplitter {
 public:
  // Accepts what OpenFragmentSource does.
  static Result<std::unique_ptr<TrackSplitter>> OpenInput(std::shared_ptr<TitleTimeline> timeline, size_t rendition);
  // For a stored rendition with `unit_count` units. It needs one pass.
  static Result<std::unique_ptr<TrackSplitter>> OpenStoredUnits(std::unique_ptr<UnitSource> source,
                                                                const std::string& media_description,
                                                                UnitIndex unit_count);
  virtual ~TrackSplitter() = default;

  // Returns the next unit, or nullopt after the last. Each pass starts with index 0, and may have other tracks.
  virtual Result<std::optional<SplitUnit>> ReadUnit() = 0;
  // One for each track of the current pass. Requires a unit.
  [[nodiscard]] virtual const std::vector<std::string>& GetInitSegments() const = 0;
  // Valid after ReadUnit has returned nullopt.
  virtual SplitSummary GetSummary() = 0;

  // As in UnitSource and FragmentSource. Call them before the first unit.
  virtual Result<std::string> HashSourceFile() = 0;
  [[nodiscard]] virtual uint64_t EstimateLength() const = 0;
  [[nodiscard]] virtual size_t EstimateTrackCount() const = 0;
};

// Returns whether two of SplitSummary::tracks are audio with the same samples, times, format and label, so that a title
// needs only one of them. Their unit boundaries may differ.
bool IsSameAudio(const proto::MediaDescription& first, const proto::MediaDescription& second);

}  // namespace stripecast
