#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "erasure/timeline.h"

// Joins stored tracks into one fragmented MP4 file. A title's `sha256` covers such a file, so the output for given
// tracks must never change. See docs/formats/tracks.md.
namespace stripecast {

// Returns the header of a file with the tracks of `init_segments`, which each have one. Their ids become 1, 2 and so
// on.
std::string MergeInitSegments(std::span<const std::string> init_segments);

struct TrackUnit {
  bool operator==(const TrackUnit&) const = default;

  size_t track = 0;  // An index in the merged tracks.
  UnitIndex unit = 0;
};

// Returns the units of the tracks with `timelines` in the order of the file.
std::vector<TrackUnit> OrderTrackUnits(std::span<const Timeline> timelines);

// Converts the units that follow the header, in the order of the file.
class TrackInterleaver {
 public:
  // `unit_data` is a stored unit of the merged track with the index `track`. The result shares the memory of its
  // samples.
  Result<std::vector<Buffer>> ConvertUnit(size_t track, const Buffer& unit_data);

 private:
  uint32_t fragment_count_ = 0;
};

}  // namespace stripecast
