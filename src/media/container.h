#pragma once

#include "erasure/unit_source.h"
#include "media/description_builder.h"
#include "media/subtitles/cue_list.h"
#include "media/timeline/unit_planner.h"

namespace stripecast {

// The bytes of a rendition, and the offsets at which they can be cut into units.
class Container {
 public:
  struct Summary {
    SourceSummary source;  // Without the source's hash and the media description.
    std::vector<CueList> subtitles;
  };

  virtual ~Container() = default;

  // Returns false if the units are the bytes of the source.
  [[nodiscard]] virtual bool is_remuxer() const { return false; }
  // Call it once, first. It may read the whole source.
  virtual Result<> PrepareReading() { return {}; }
  // Returns the header and the tracks, without times.
  [[nodiscard]] virtual const proto::MediaDescription& GetDescription() const = 0;
  // Returns the next cut point, or nullopt after the last.
  virtual Result<std::optional<CutPoint>> ReadCutPoint() = 0;
  // Returns the offset at which the last unit ends. Valid after the last cut point.
  [[nodiscard]] virtual uint64_t GetEndOffset() const = 0;
  // Units are read once each, in order.
  virtual Result<Buffer> ReadUnitData(const PlannedUnit& unit) = 0;
  // Call it after ReadUnitData. Returns no entries if the unit states the times of its samples.
  virtual Result<std::vector<TrackTiming>> ReadUnitTimings(const PlannedUnit& /*unit*/) { return {}; }
  // Call it once, after the last unit.
  virtual Result<Summary> FinishReading() = 0;
};

}  // namespace stripecast
