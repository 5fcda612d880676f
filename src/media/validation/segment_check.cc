#include "media/validation/segment_check.h"

#include "base/quote.h"
#include "media/demux/demuxer.h"
#include "media/mp4/box.h"
#include "media/validation/segment_piece.h"

namespace stripecast {
namespace {

std::string GetFileName(const FileRange& range) { return std::filesystem::path(range.path).filename(); }

Result<std::vector<SegmentPiece>> ListPieces(const InputPart& part) {
  std::vector<SegmentPiece> pieces;
  const FileRange* previous = nullptr;
  uint64_t offset = 0;
  for (const FileRange& range : *part.ranges) {
    const Result<uint64_t> size = MeasureRange(range);
    if (!size) return ForwardError(size);
    if (previous == nullptr || previous->path != range.path || !previous->size ||
        previous->offset + *previous->size != range.offset) {
      pieces.push_back({GetFileName(range), offset});
    }
    pieces.back().end_offset = offset += *size;
    pieces.back().declared_duration += range.duration;
    previous = &range;
  }
  return pieces;
}

// Packed audio has no timestamps, so a loss would make all later frames early.
Result<Duration> CheckPackedAudio(const InputFile& file, std::span<const SegmentPiece> pieces) {
  constexpr Duration kMaxShortfall = 100ms;
  Duration duration{};
  for (const SegmentPiece& piece : pieces) {
    const auto demuxer = Demuxer::Open(file.Slice(piece.begin_offset, piece.end_offset));
    // libavformat does not recognize the few frames of a short last segment.
    if (!demuxer && &piece == &pieces.back()) return Duration::zero();
    Result<Packet> packet = demuxer ? (*demuxer)->ReadPacket() : ForwardError(demuxer);
    for (duration = {}; packet && *packet != nullptr; packet = (*demuxer)->ReadPacket()) {
      const AVRational time_base = (*demuxer)->streams()[(*packet)->stream_index]->time_base;
      duration += Duration(av_rescale_q((*packet)->duration, time_base, {1, AV_TIME_BASE}));
    }
    if (!packet) return MakeSegmentError(piece, packet.error().message);
    const bool is_rounded = piece.declared_duration % 1s == 0s;
    const Duration gap = piece.declared_duration - duration;
    if (&piece != &pieces.back() && gap > (is_rounded ? kDeclaredDurationError : kMaxShortfall)) {
      return MakeGapError(piece, gap);
    }
  }
  return duration;
}

// Returns Duration::max() for a format whose segments have no check of their own.
Result<Duration> CheckPieces(const InputFile& file, std::span<const SegmentPiece> pieces,
                             std::vector<std::string>& warnings) {
  const Result<Buffer> start = file.ReadRange(0, kMaxBoxHeaderSize);
  if (!start) return ForwardError(start);
  if (HasMp4Signature(start->span())) return CheckMp4Pieces(file, pieces);
  const Result<std::unique_ptr<Demuxer>> demuxer = Demuxer::OpenHeader(file);
  if (!demuxer) return ForwardError(demuxer);
  if ((*demuxer)->HasFormat("aac,ac3,eac3,mp3")) return CheckPackedAudio(file, pieces);
  if (!(*demuxer)->HasFormat("mpegts")) return Duration::max();
  return CheckTsPieces(file, pieces, warnings);
}

}  // namespace

Result<> CheckSegmentSizes(const InputPart& part) {
  for (const FileRange& range : *part.ranges) {
    const Result<uint64_t> size = MeasureRange(range);
    if (!size) return ForwardError(size);
    if (*size > 0) continue;
    if (part.ranges->size() == 1) return MakeError(ErrorCode::kInvalidArgument, "the file is empty");
    return MakeError(ErrorCode::kInvalidArgument, "the package is incomplete: the segment {} is empty",
                     QuoteText(GetFileName(range)));
  }
  return {};
}

Result<> CheckSegments(const InputPart& part, std::vector<std::string>& warnings) {
  const Result<InputFile> file = InputFile::Concatenate({&part.ranges, 1});
  const Result<std::vector<SegmentPiece>> pieces = file ? ListPieces(part) : ForwardError(file);
  const Result<Duration> duration = pieces ? CheckPieces(*file, *pieces, warnings) : ForwardError(pieces);
  if (!duration) return ForwardError(duration);
  if (const SegmentPiece& last = pieces->back(); *duration < last.declared_duration - kDeclaredDurationError) {
    warnings.push_back(
        fmt::format("the segment {} may be truncated: it has {:.1f} s of frames, but the manifest declares {:.1f} s",
                    QuoteText(last.name), ToSeconds(*duration), ToSeconds(last.declared_duration)));
  }
  return {};
}

}  // namespace stripecast
