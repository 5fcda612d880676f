#pragma once

#include <span>

#include "media/mp4/fragment.h"

namespace stripecast {

// Upper bounds for the bytes that the writer adds to the samples and the auxiliary boxes.
constexpr size_t kMovieFragmentOverhead = 32;
constexpr size_t kMaxTrackFragmentOverhead = 96;
constexpr size_t kMaxSampleOverhead = 16;

// Writes a `saiz` box with one of `sizes` for each sample.
void WriteEncryptionSizes(ByteSpan sizes, BoxWriter& writer);
// Writes a `senc` box with the concatenated `entries`, and returns their offset in `writer`.
size_t WriteEncryptionEntries(size_t sample_count, bool has_subsamples, std::span<const ByteSpan> entries,
                              BoxWriter& writer);

// Returns a `moof` box for `fragments` and the header of the `mdat` box, which their data completes. Offsets are
// relative to the `moof` box. Each fragment must have a decode time.
std::string WriteFragmentHeader(uint32_t sequence_number, std::span<const TrackFragment> fragments);

// Returns `prefix`, that header and the data.
Buffer WriteMovieFragment(uint32_t sequence_number, std::span<const TrackFragment> fragments, ByteSpan prefix = {});

}  // namespace stripecast
