#pragma once

#include <map>
#include <optional>

#include "gateway/playlists/rendition.h"

namespace stripecast {

// The extracted fragments of one stream, by track and unit.
class FragmentBuffer {
 public:
  explicit FragmentBuffer(TrackIndex track_count) : tracks_(track_count) {}

  // `fragments` has one entry, which may be empty, for each track.
  void AddUnit(UnitIndex unit, std::vector<BufferList> fragments);
  void RemoveUnitsBefore(TrackIndex track, UnitIndex unit);

  [[nodiscard]] std::optional<UnitIndex> FindMissingUnit(TrackIndex track, const Segment& segment) const;
  // Requires that no unit is missing.
  [[nodiscard]] BufferList GetSegment(TrackIndex track, const Segment& segment) const;

 private:
  std::vector<std::map<UnitIndex, BufferList>> tracks_;
};

}  // namespace stripecast
