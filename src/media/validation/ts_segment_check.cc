#include <algorithm>
#include <map>
#include <set>

#include "base/quote.h"
#include "media/demux/demuxer.h"
#include "media/mp4/movie.h"
#include "media/mpegts/ts_tracks.h"
#include "media/validation/last_frame_check.h"
#include "media/validation/segment_piece.h"

namespace stripecast {
namespace {

// A larger segment without a timestamp continues a frame.
constexpr uint64_t kMaxTableSize = 4096;
constexpr size_t kMaxNamedSegmentCount = 10;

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
    if (has_restarted_audio_) {
      if (const Result<> checked = FindAudioGaps(); !checked) return ForwardError(checked);
    }
    // The caller names a last piece that is short by more than the rounding of its duration.
    if (ConvertTicksToDuration(ticks, kTsTimescale) >= pieces_.back().declared_duration - kDeclaredDurationError)
      CheckLastVideoDuration();
    ReportSuspectPieces();
    return ConvertTicksToDuration(ticks, kTsTimescale);
  }

 private:
  struct Stream {
    bool is_video = false;
    bool is_private = false;
    const SegmentPiece* piece = nullptr;  // Of the last packet.
    uint8_t first_counter = 0;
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
    if (stream.piece == nullptr) stream.first_counter = packet.continuity_counter;
    stream.counter = packet.continuity_counter;
    stream.piece = piece_;
    return {};
  }

  // Refuses a segment with two signs of a loss, and warns of one with either: a still picture also leaves a gap, and
  // some packagers restart the continuity counters in each segment.
  Result<> CheckBoundary(const Boundary& boundary) {
    const auto& [stream, pid, piece, counter, step] = boundary;
    const int64_t max_step = stream.max_step > 0 ? stream.max_step : streams_.at(pid).max_step;
    const bool has_gap = max_step > 0 && step > max_step * 3 / 2 + ConvertDurationToTicks(kMinGap, kTsTimescale);
    const bool has_counter_jump = counter != (stream.counter + 1) % 16;
    const bool may_restart = counter == 0 || counter == stream.first_counter;
    if (stream.is_video && stream.is_packet_full && (has_gap || has_counter_jump || may_restart)) {
      // The frame may refer to those of earlier segments.
      const Result<> checked = CheckLastFrames(file_.Slice(0, stream.piece->end_offset));
      if (!checked) return MakeSegmentError(*stream.piece, "its last frame is incomplete");
    }
    has_restarted_audio_ |= !stream.is_video && has_counter_jump && may_restart;
    if (stream.is_video && stream.timestamp_piece == stream.piece)
      has_exact_durations_ = std::chrono::abs(MeasureShortfall(stream)) < kMinGap;
    if (has_counter_jump && !may_restart)
      suspect_pieces_.emplace(stream.piece, fmt::format("the continuity counter of PID {} jumps after it", pid));
    if (stream.is_private && streams_.size() > 1) return {};  // It may be subtitles, which have gaps.
    // A gap that the declared duration does not cover is a jump of the clock.
    const Duration gap = ConvertTicksToDuration(step - max_step, kTsTimescale);
    const SegmentPiece& previous = *(piece - 1);
    const Duration duration = stream.piece == &previous ? ConvertTicksToDuration(stream.piece_ticks, kTsTimescale) : 0s;
    const bool is_declared = duration + gap <= previous.declared_duration + kDeclaredDurationError;
    // A restarted counter shows nothing, but a gap in a second stream does.
    if (has_gap && has_counter_jump && is_declared &&
        (std::exchange(gap_piece_, &previous) == &previous || counter != 0))
      return MakeGapError(previous, gap);
    const bool is_longest_step = step > streams_.at(pid).max_step * 3 / 2 && max_step > 0;
    if (is_declared && (is_longest_step || (has_gap && has_counter_jump)))
      suspect_pieces_.emplace(&previous, fmt::format("a track has a gap of {:.2f} s after it", ToSeconds(gap)));
    return {};
  }

  // Returns by how much the frames of `stream` in its current piece are shorter than declared.
  static Duration MeasureShortfall(const Stream& stream) {
    return stream.timestamp_piece->declared_duration -
           ConvertTicksToDuration(stream.piece_ticks + stream.max_step, kTsTimescale);
  }

  // No gap follows the last piece, but a manifest whose other durations are exact shows the loss of a single frame.
  void CheckLastVideoDuration() {
    const auto video = std::ranges::find_if(streams_, [](const auto& entry) { return entry.second.is_video; });
    if (!has_exact_durations_ || pieces_.size() < 2 || video == streams_.end()) return;
    const Stream& stream = video->second;
    if (stream.timestamp_piece != &pieces_.back() || MeasureShortfall(stream) < kMinGap) return;
    const bool has_audio_tail = std::ranges::any_of(streams_, [&](const auto& entry) {
      return SubtractTimestamps(entry.second.timestamp, stream.timestamp) >
             ConvertDurationToTicks(MeasureShortfall(stream), kTsTimescale);
    });
    if (has_audio_tail) return;
    suspect_pieces_.emplace(&pieces_.back(), fmt::format("its video is {:.2f} s shorter than the manifest declares",
                                                         ToSeconds(MeasureShortfall(stream))));
  }

  // PES packets hold varying numbers of audio frames, so only the frames' durations show that a short one is missing.
  Result<> FindAudioGaps() {
    const Result<std::unique_ptr<Demuxer>> demuxer = Demuxer::Open(file_);
    if (!demuxer) return ForwardError(demuxer);
    for (AVStream* stream : (*demuxer)->streams()) {
      if (stream->codecpar->codec_type != AVMEDIA_TYPE_AUDIO) stream->discard = AVDISCARD_ALL;
    }
    std::map<int, std::pair<const SegmentPiece*, int64_t>> last_frames;  // By stream index: the piece and end time.
    // Reading the part reports any error.
    for (Result<Packet> packet = (*demuxer)->ReadPacket(); packet && *packet; packet = (*demuxer)->ReadPacket()) {
      const AVPacket& frame = **packet;
      if (frame.pts == AV_NOPTS_VALUE || (*demuxer)->streams()[frame.stream_index]->discard == AVDISCARD_ALL) continue;
      auto& [piece, end_time] = last_frames[frame.stream_index];
      const SegmentPiece* previous = piece;
      if (frame.pos >= 0)
        piece = std::to_address(
            std::ranges::upper_bound(pieces_, static_cast<uint64_t>(frame.pos), {}, &SegmentPiece::end_offset));
      const Duration gap =
          ConvertTicksToDuration(frame.pts - std::exchange(end_time, frame.pts + frame.duration), kTsTimescale);
      if (previous != nullptr && previous != piece && frame.duration > 0 && gap > kMinGap &&
          gap < previous->declared_duration)
        suspect_pieces_.emplace(previous, fmt::format("its audio has a gap of {:.2f} s after it", ToSeconds(gap)));
    }
    return {};
  }

  void ReportSuspectPieces() {
    for (size_t count = 0; const auto& [piece, cause] : suspect_pieces_) {
      if (++count > kMaxNamedSegmentCount) {
        return warnings_.push_back(
            fmt::format("{} further segments may be truncated", suspect_pieces_.size() - kMaxNamedSegmentCount));
      }
      warnings_.push_back(fmt::format("the segment {} may be truncated: {}", QuoteText(piece->name), cause));
    }
  }

  const InputFile& file_;
  std::span<const SegmentPiece> pieces_;
  const SegmentPiece* piece_;
  const SegmentPiece* gap_piece_ = nullptr;  // The last after which one stream has a gap.
  std::vector<std::string>& warnings_;
  std::map<const SegmentPiece*, std::string> suspect_pieces_;  // With the first sign of a loss.
  bool has_restarted_audio_ = false;
  bool has_exact_durations_ = false;  // The video before the last boundary has its declared duration.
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
