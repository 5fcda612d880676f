#pragma once

#include "base/quote.h"
#include "media/demux/input_file.h"

// What the checks of segment_check.h for each format share.
namespace stripecast {

// Covers the rounding of a declared duration to whole seconds.
constexpr Duration kDeclaredDurationError = 600ms;
// Covers rounded timestamps and sample durations.
constexpr Duration kMinGap = 10ms;

// The bytes of one segment file in a part. Consecutive ranges of a file are one piece, because a truncation cannot
// separate them.
struct SegmentPiece {
  std::string name;
  uint64_t begin_offset = 0;
  uint64_t end_offset = 0;
  Duration declared_duration{};
};

inline std::unexpected<Error> MakeSegmentError(const SegmentPiece& piece, std::string_view cause) {
  return MakeError(ErrorCode::kInvalidArgument, "the segment {} is truncated or corrupt: {}", QuoteText(piece.name),
                   cause);
}

inline std::unexpected<Error> MakeGapError(const SegmentPiece& piece, Duration gap) {
  return MakeSegmentError(piece, fmt::format("{:.2f} s of frames are missing at its end", ToSeconds(gap)));
}

// `file` is the concatenation of `pieces`. Both return the duration of the last piece's frames.
Result<Duration> CheckTsPieces(const InputFile& file, std::span<const SegmentPiece> pieces,
                               std::vector<std::string>& warnings);
Result<Duration> CheckMp4Pieces(const InputFile& file, std::span<const SegmentPiece> pieces);

}  // namespace stripecast
