#include <algorithm>
#include <map>
#include <set>

#include "media/mp4/movie.h"
#include "media/mpegts/ts_tracks.h"
#include "media/validation/last_frame_check.h"
#include "media/validation/segment_piece.h"

namespace stripecast {
namespace {

// A larger segment without a timestamp continues a frame.
constexpr uint64_t kMaxTableSize = 4096;

class TsSegmentChecker {
 public:
  TsSegmentChecker(const InputFile& file, std::span<const SegmentPiece> pieces, std::vector<std::string>& warnings)
      : file_(file), pieces_(pieces), piece_(pieces.data()), warnings_(warnings) {}

  Result<Duration> CheckPieces(TsFraming framing) {
    ProgramScanner programs;
    for (TsPacketReader reader(file_.Slice(0, file_.size() - (file_.size() - framing.first_offset) % framing.stride),
                               framing);
         reader.has_packet();) {
      const Result<TsPacket> packet = reader.ReadPacket();
      // After a partial packet, the first sync byte that is missing belongs to the next segment.
      if (!packet) return MakeSegmentError(*piece_, packet.error().message);
      while (reader.offset() >= piece_->end_offset) ++piece_;
      if (const Result<> added = AddPacket(*packet); !added) return ForwardError(added);
      if (programs.streams().size() <= kMaxStreamCount && programs.range_count() <= kMaxPidRangeCount)
        programs.AddPacket(*packet, reader.offset());
    }
    if (programs.has_sample_encryption()) return MakeEncryptionError();
    if ((file_.size() - framing.first_offset) % framing.stride != 0) {
      return MakeSegmentError(pieces_.back(), "its last MPEG-TS packet is incomplete");
    }
    for (const SegmentPiece& piece : pieces_) {
      if (piece.declared_duration > kDeclaredDurationError && !timed_pieces_.contains(&piece) &&
          piece.end_offset - piece.begin_offset < kMaxTableSize)
        return MakeSegmentError(piece, "it has no frames");
    }
    for (const Boundary& boundary : boundaries_) {
      if (const Result<> checked = CheckBoundary(boundary); !checked) return ForwardError(checked);
    }
    int64_t ticks = 0;
    for (const auto& [pid, stream] : streams_) {
      if (stream.missing_size > 0) return MakeSegmentError(*stream.piece, "its last frame is incomplete");
      if (stream.timestamp_piece == &pieces_.back()) ticks = std::max(ticks, stream.piece_ticks + stream.max_step);
    }
    return ConvertTicksToDuration(ticks, kTsTimescale);
  }

 private:
  struct Stream {
    bool is_video = false;
    bool is_private = false;
    const SegmentPiece* piece = nullptr;  // Of the last packet.
    uint8_t counter = 0;
    size_t missing_size = 0;  // Of the last PES packet.
    bool is_packet_full = false;
    const SegmentPiece* timestamp_piece = nullptr;
    int64_t timestamp = 0;
    int64_t piece_ticks = 0;  // From the first timestamp of `timestamp_piece` to its last.
    int64_t max_step = 0;     // Between two timestamps of one piece.
  };

  // The first packet of a stream in a piece, if it starts a PES packet.
  struct Boundary {
    Stream stream;  // Before that packet.
    uint32_t pid = 0;
    const SegmentPiece* piece = nullptr;
    uint8_t counter = 0;
    int64_t step = 0;
  };

  Result<> AddPacket(const TsPacket& packet) {
    const std::optional<PesHeader> header = ParsePesHeader(packet.starts_payload ? packet.payload : ByteSpan());
    if (IsScrambled(packet, header)) return MakeEncryptionError();
    if (header && (header->is_video() || header->is_audio() || header->is_private())) {
      streams_[packet.pid].is_video = header->is_video();
      streams_[packet.pid].is_private = header->is_private();
    }
    const auto entry = streams_.find(packet.pid);
    if (entry == streams_.end() || packet.payload.empty()) return {};
    Stream& stream = entry->second;
    if (stream.piece != nullptr && stream.piece != piece_ && header) {
      if (stream.missing_size > 0) return MakeSegmentError(*stream.piece, "its last frame is incomplete");
      boundaries_.push_back({stream, packet.pid, piece_, packet.continuity_counter,
                             header->dts ? SubtractTimestamps(*header->dts, stream.timestamp) : 0});
    }
    if (header) stream.missing_size = header->packet_size;
    if (header && header->dts) {
      timed_pieces_.insert(piece_);
      const int64_t step = SubtractTimestamps(*header->dts, std::exchange(stream.timestamp, *header->dts));
      const bool is_same_piece = std::exchange(stream.timestamp_piece, piece_) == piece_;
      stream.piece_ticks = is_same_piece ? stream.piece_ticks + std::max<int64_t>(step, 0) : 0;
      if (is_same_piece) stream.max_step = std::max(stream.max_step, step);
    }
    stream.missing_size -= std::min(stream.missing_size, packet.payload.size());
    stream.is_packet_full = packet.payload.size() >= kMinUnpaddedPayloadSize;
    stream.counter = packet.continuity_counter;
    stream.piece = piece_;
    return {};
  }

  // Neither sign of a loss suffices by itself: a still picture also leaves a gap, and some packagers restart the
  // continuity counters in each segment.
  Result<> CheckBoundary(const Boundary& boundary) {
    const auto& [stream, pid, piece, counter, step] = boundary;
    const int64_t max_step = stream.max_step > 0 ? stream.max_step : streams_.at(pid).max_step;
    const bool has_gap = max_step > 0 && step > max_step * 3 / 2 + ConvertDurationToTicks(kMinGap, kTsTimescale);
    const bool has_counter_jump = counter != (stream.counter + 1) % 16;
    if (stream.is_video && stream.is_packet_full && (has_gap || has_counter_jump)) {
      // The frame may refer to those of earlier segments.
      const Result<> checked = CheckLastFrames(file_.Slice(0, stream.piece->end_offset));
      if (!checked) return MakeSegmentError(*stream.piece, "its last frame is incomplete");
    }
    if (stream.is_private && streams_.size() > 1) return {};  // It may be subtitles, which have gaps.
    // A gap that the declared duration does not cover is a jump of the clock.
    const Duration gap = ConvertTicksToDuration(step - max_step, kTsTimescale);
    const SegmentPiece& previous = *(piece - 1);
    const Duration duration = stream.piece == &previous ? ConvertTicksToDuration(stream.piece_ticks, kTsTimescale) : 0s;
    const bool is_declared = duration + gap <= previous.declared_duration + kDeclaredDurationError;
    if (!has_gap || !has_counter_jump || !is_declared) return {};
    // A restarted counter shows nothing, but a gap in a second stream does.
    const SegmentPiece* last_gap_piece = std::exchange(gap_piece_, &previous);
    if (counter != 0 || last_gap_piece == &previous) return MakeGapError(previous, gap);
    if (last_gap_piece == nullptr) {
      warnings_.push_back(fmt::format("the segment {:?} may be truncated: a track has a gap of {:.2f} s after it",
                                      previous.name, ToSeconds(gap)));
    }
    return {};
  }

  const InputFile& file_;
  std::span<const SegmentPiece> pieces_;
  const SegmentPiece* piece_;
  const SegmentPiece* gap_piece_ = nullptr;  // The last after which one stream has a gap.
  std::vector<std::string>& warnings_;
  std::vector<Boundary> boundaries_;
  std::set<const SegmentPiece*> timed_pieces_;
  std::map<uint32_t, Stream> streams_;  // By PID.
};

}  // namespace

Result<Duration> CheckTsPieces(const InputFile& file, std::span<const SegmentPiece> pieces,
                               std::vector<std::string>& warnings) {
  const Result<Buffer> start = file.ReadRange(0, kFramingProbeSize);
  if (!start) return ForwardError(start);
  return TsSegmentChecker(file, pieces, warnings).CheckPieces(DetectTsFraming(start->span()).value_or(TsFraming()));
}

}  // namespace stripecast
