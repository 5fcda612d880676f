#pragma once

#include "media/mp4/fragment.h"
#include "media/mp4/movie.h"

namespace stripecast {

// For one `moof` or `moov` box, and for one unit. A run that uses only default values can declare any count in a few
// bytes.
constexpr size_t kMaxSampleCount = 1'000'000;

struct ByteRange {
  uint64_t offset = 0;
  uint64_t size = 0;
};

// A fragment with at least one sample, whose `data` is not filled in but located in the file.
struct LocatedFragment {
  TrackFragment fragment;
  std::vector<ByteRange> ranges;
  std::vector<ByteRange> encryption_ranges;  // Likewise for `encryption_data`.
};

// Returns a reader at the fields of a `saiz` or `saio` payload that follow its optional type.
ByteReader SkipAuxiliaryType(ByteSpan payload);

// Parses the `moof` box that starts at `file_offset`.
Result<std::vector<LocatedFragment>> ParseMovieFragment(const Movie& movie, ByteSpan moof_payload,
                                                        uint64_t file_offset);

// Returns the samples that the `moov` box of a fragmented file holds itself. They precede those of the first `moof`.
Result<std::vector<LocatedFragment>> ParseSampleTables(const Movie& movie);

// Returns the fragments of all tracks in `unit`, which starts at `file_offset`. Their data refers to `unit`.
Result<std::vector<TrackFragment>> ParseUnitFragments(const Movie& movie, ByteSpan unit, uint64_t file_offset);

}  // namespace stripecast
