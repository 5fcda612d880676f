#include "media/segment_check.h"

#include <algorithm>
#include <map>

#include "media/input/demuxer.h"
#include "media/input/last_frame_check.h"
#include "media/mp4/fragment_reader.h"
#include "media/mp4_index.h"
#include "media/ts_tracks.h"

namespace stripecast {
namespace {

// Covers the rounding of a declared duration to whole seconds.
constexpr Duration kDeclaredDurationError = 600ms;
// Covers rounded timestamps and sample durations.
constexpr Duration kMinGap = 10ms;

// The bytes of one segment file in a part. Consecutive ranges of a file are one piece, because a truncation cannot
// separate them.
struct Piece {
  std::string name;
  uint64_t begin_offset = 0;
  uint64_t end_offset = 0;
  Duration declared_duration{};
};

std::string GetFileName(const FileRange& range) { return std::filesystem::path(range.path).filename(); }

Result<std::vector<Piece>> ListPieces(const InputPart& part) {
  std::vector<Piece> pieces;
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

std::unexpected<Error> MakeSegmentError(const Piece& piece, std::string_view cause) {
  return MakeError(ErrorCode::kInvalidArgument, "the segment {:?} is truncated or corrupt: {}", piece.name, cause);
}

std::unexpected<Error> MakeGapError(const Piece& piece, Duration gap) {
  return MakeSegmentError(piece, fmt::format("{:.2f} s of frames are missing at its end", ToSeconds(gap)));
}

// This and the other checks of pieces return the duration of the last piece's frames.
class TsSegmentChecker {
 public:
  TsSegmentChecker(const InputFile& file, std::span<const Piece> pieces, std::vector<std::string>& warnings)
      : file_(file), pieces_(pieces), piece_(pieces.data()), warnings_(warnings) {}

  Result<Duration> CheckPieces(TsFraming framing) {
    for (TsPacketReader reader(file_.Slice(0, file_.size() - (file_.size() - framing.first_offset) % framing.stride),
                               framing);
         reader.has_packet();) {
      const Result<TsPacket> packet = reader.ReadPacket();
      // After a partial packet, the first sync byte that is missing belongs to the next segment.
      if (!packet) return MakeSegmentError(*piece_, packet.error().message);
      while (reader.offset() >= piece_->end_offset) ++piece_;
      if (const Result<> added = AddPacket(*packet); !added) return ForwardError(added);
    }
    if ((file_.size() - framing.first_offset) % framing.stride != 0) {
      return MakeSegmentError(pieces_.back(), "its last MPEG-TS packet is incomplete");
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
    const Piece* piece = nullptr;  // Of the last packet.
    uint8_t counter = 0;
    size_t missing_size = 0;  // Of the last PES packet.
    bool is_packet_full = false;
    const Piece* timestamp_piece = nullptr;
    int64_t timestamp = 0;
    int64_t piece_ticks = 0;  // From the first timestamp of `timestamp_piece` to its last.
    int64_t max_step = 0;     // Between two timestamps of one piece.
  };

  Result<> AddPacket(const TsPacket& packet) {
    const std::optional<PesHeader> header = packet.starts_payload ? ParsePesHeader(packet.payload) : std::nullopt;
    if (packet.is_scrambled || (header && header->is_scrambled)) return MakeEncryptionError();
    if (header && (header->is_video() || header->is_audio() || header->is_private())) {
      streams_[packet.pid].is_video = header->is_video();
      streams_[packet.pid].is_private = header->is_private();
    }
    const auto entry = streams_.find(packet.pid);
    if (entry == streams_.end() || packet.payload.empty()) return {};
    Stream& stream = entry->second;
    if (stream.piece != nullptr && stream.piece != piece_ && header) {
      if (Result<> checked = CheckBoundary(stream, packet, *header); !checked) return checked;
    }
    if (header) stream.missing_size = header->packet_size;
    if (header && header->dts) {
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

  // `packet` is the first of `stream` in a piece. Neither sign of a loss suffices by itself: a still picture also
  // leaves a gap, and some packagers restart the continuity counters in each segment.
  Result<> CheckBoundary(const Stream& stream, const TsPacket& packet, const PesHeader& header) {
    if (stream.missing_size > 0) return MakeSegmentError(*stream.piece, "its last frame is incomplete");
    const int64_t step = header.dts ? SubtractTimestamps(*header.dts, stream.timestamp) : 0;
    const bool has_gap = step > (stream.max_step > 0 ? stream.max_step * 3 / 2 : kMaxTsStep) +
                                    ConvertDurationToTicks(kMinGap, kTsTimescale);
    const bool has_counter_jump = packet.continuity_counter != (stream.counter + 1) % 16;
    if (stream.is_video && stream.is_packet_full && (has_gap || has_counter_jump)) {
      const Result<> checked = CheckLastFrames(file_.Slice(stream.piece->begin_offset, stream.piece->end_offset));
      if (!checked) return MakeSegmentError(*stream.piece, checked.error().message);
    }
    if (stream.is_private && streams_.size() > 1) return {};  // It may be subtitles, which have gaps.
    // A gap that the declared duration does not cover is a jump of the clock.
    const Duration gap = ConvertTicksToDuration(step - stream.max_step, kTsTimescale);
    const Piece& previous = *(piece_ - 1);
    const Duration duration = stream.piece == &previous ? ConvertTicksToDuration(stream.piece_ticks, kTsTimescale) : 0s;
    const bool is_declared = duration + gap <= previous.declared_duration + kDeclaredDurationError;
    if (!has_gap || !has_counter_jump || !is_declared) return {};
    // A restarted counter shows nothing, but a gap in a second stream does.
    const Piece* last_gap_piece = std::exchange(gap_piece_, &previous);
    if (packet.continuity_counter != 0 || last_gap_piece == &previous) return MakeGapError(previous, gap);
    if (last_gap_piece == nullptr) {
      warnings_.push_back(fmt::format("the segment {:?} may be truncated: a track has a gap of {:.2f} s after it",
                                      previous.name, ToSeconds(gap)));
    }
    return {};
  }

  const InputFile& file_;
  std::span<const Piece> pieces_;
  const Piece* piece_;
  const Piece* gap_piece_ = nullptr;  // The last after which one stream has a gap.
  std::vector<std::string>& warnings_;
  std::map<uint32_t, Stream> streams_;  // By PID.
};

class Mp4SegmentChecker {
 public:
  explicit Mp4SegmentChecker(const InputFile& file) : file_(file) {}

  Result<Duration> CheckPieces(std::span<const Piece> pieces) {
    uint64_t offset = 0;
    Duration duration{};
    Duration surplus{};  // Of the frames over the declared durations, which may be nominal.
    for (const Piece& piece : pieces) {
      const Result<Buffer> start = file_.ReadRange(piece.begin_offset, kMaxBoxHeaderSize);
      if (!start) return ForwardError(start);
      if (HasSegmentSignature(start->span()) && std::max(offset, data_end_offset_) > piece.begin_offset) {
        return MakeSegmentError(*(&piece - 1), "its last fragment is incomplete");
      }
      if (offset >= piece.end_offset) continue;
      first_gap_.reset();
      durations_.clear();
      while (offset < piece.end_offset) {
        const Result<uint64_t> size = AddBox(offset);
        if (!size) return MakeSegmentError(piece, size.error().message);
        offset += *size;
      }
      if (durations_.empty() && piece.declared_duration > 0s) return MakeSegmentError(piece, "it has no frames");
      // A manifest can declare a gap between two segments.
      if (first_gap_ > kMinGap && &piece != pieces.data() &&
          (&piece - 1)->declared_duration - duration > *first_gap_ / 2) {
        return MakeGapError(*(&piece - 1), *first_gap_);
      }
      duration = {};
      for (const auto& [track_id, track_duration] : durations_) duration = std::max(duration, track_duration);
      if (&piece != &pieces.back()) surplus += duration - piece.declared_duration;
    }
    return duration + std::max(surplus, Duration::zero());
  }

 private:
  static bool HasSegmentSignature(ByteSpan bytes) {
    const std::string_view type = ParseBoxHeader(bytes, 0).type;
    return type == "styp" || type == "sidx" || type == "moof" || type == "emsg" || type == "prft";
  }

  // Returns the size of the box at `offset`.
  Result<uint64_t> AddBox(uint64_t offset) {
    const Result<Buffer> start = file_.ReadRange(offset, kMaxBoxHeaderSize);
    if (!start) return ForwardError(start);
    const BoxHeader header = ParseBoxHeader(start->span(), 0);
    if (header.size == 0 && header.type == "mdat") return file_.size() - offset;
    if (header.size < header.header_size || header.size > file_.size() - offset) {
      return MakeError(ErrorCode::kInvalidArgument, "it has an MP4 box of size {}", header.size);
    }
    if ((header.type != "moof" || !movie_) && (header.type != "moov" || movie_)) return header.size;
    const Result<Buffer> bytes = file_.ReadRange(offset, std::min(header.size, kMaxHeaderBoxSize));
    if (!bytes) return ForwardError(bytes);
    if (!movie_) {
      header_ = *bytes;
      Result<Movie> movie = Movie::Parse(header_.span());
      if (!movie) return ForwardError(movie);
      movie_ = std::move(*movie);
      return header.size;
    }
    const auto fragments = ParseMovieFragment(*movie_, bytes->span().subspan(header.header_size), offset);
    if (!fragments) return ForwardError(fragments);
    for (const LocatedFragment& located : *fragments) AddFragment(located);
    return header.size;
  }

  void AddFragment(const LocatedFragment& located) {
    const TrackFragment& fragment = located.fragment;
    for (const ByteRange& range : located.ranges)
      data_end_offset_ = std::max(data_end_offset_, range.offset + range.size);
    const MovieTrack& track = *movie_->FindTrack(fragment.track_id);
    if (!track.is_video() && track.handler != "soun") return;
    const auto [end_time, is_first] = end_times_.try_emplace(track.id);
    const int64_t time = fragment.decode_time.value_or(end_time->second);
    const int64_t gap = is_first ? 0 : time - end_time->second - fragment.samples.front().duration / 2;
    if (!first_gap_) first_gap_ = ConvertTicksToDuration(gap, track.timescale);
    end_time->second = time + fragment.GetDuration();
    durations_[track.id] += ConvertTicksToDuration(fragment.GetDuration(), track.timescale);
  }

  const InputFile& file_;
  Buffer header_;
  std::optional<Movie> movie_;  // Refers to `header_`.
  uint64_t data_end_offset_ = 0;
  std::map<uint32_t, int64_t> end_times_;   // By track id.
  std::map<uint32_t, Duration> durations_;  // In the current piece.
  std::optional<Duration> first_gap_;       // Before the first fragment of the current piece.
};

// Packed audio has no timestamps, so a loss would make all later frames early.
Result<Duration> CheckPackedAudio(const InputFile& file, std::span<const Piece> pieces) {
  constexpr Duration kMaxShortfall = 100ms;
  Duration duration{};
  for (const Piece& piece : pieces) {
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
Result<Duration> CheckPieces(const InputFile& file, std::span<const Piece> pieces, std::vector<std::string>& warnings) {
  const Result<Buffer> start = file.ReadRange(0, kFramingProbeSize);
  if (!start) return ForwardError(start);
  if (HasMp4Signature(start->span())) return Mp4SegmentChecker(file).CheckPieces(pieces);
  const Result<std::unique_ptr<Demuxer>> demuxer = Demuxer::OpenHeader(file);
  if (!demuxer) return ForwardError(demuxer);
  if ((*demuxer)->HasFormat("aac,ac3,eac3,mp3")) return CheckPackedAudio(file, pieces);
  if (!(*demuxer)->HasFormat("mpegts")) return Duration::max();
  return TsSegmentChecker(file, pieces, warnings).CheckPieces(DetectTsFraming(start->span()).value_or(TsFraming()));
}

}  // namespace

Result<> CheckSegmentSizes(const InputPart& part) {
  for (const FileRange& range : *part.ranges) {
    const Result<uint64_t> size = MeasureRange(range);
    if (!size) return ForwardError(size);
    if (*size > 0) continue;
    if (part.ranges->size() == 1) return MakeError(ErrorCode::kInvalidArgument, "the file is empty");
    return MakeError(ErrorCode::kInvalidArgument, "the package is incomplete: the segment {:?} is empty",
                     GetFileName(range));
  }
  return {};
}

Result<> CheckSegments(const InputPart& part, std::vector<std::string>& warnings) {
  const Result<InputFile> file = InputFile::Concatenate({&part.ranges, 1});
  const Result<std::vector<Piece>> pieces = file ? ListPieces(part) : ForwardError(file);
  const Result<Duration> duration = pieces ? CheckPieces(*file, *pieces, warnings) : ForwardError(pieces);
  if (!duration) return ForwardError(duration);
  if (const Piece& last = pieces->back(); *duration < last.declared_duration - kDeclaredDurationError) {
    warnings.push_back(
        fmt::format("the segment {:?} may be truncated: it has {:.1f} s of frames, but the manifest declares {:.1f} s",
                    last.name, ToSeconds(*duration), ToSeconds(last.declared_duration)));
  }
  return {};
}

}  // namespace stripecast
