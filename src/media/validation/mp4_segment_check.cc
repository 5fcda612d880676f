#include <algorithm>
#include <map>

#include "media/mp4/fragment_reader.h"
#include "media/mp4/mp4_index.h"
#include "media/validation/segment_piece.h"

namespace stripecast {
namespace {

Duration AddDurations(Duration first, Duration second) {
  return Duration(std::clamp((first + second).count(), -kMaxTicks, kMaxTicks));
}

class Mp4SegmentChecker {
 public:
  explicit Mp4SegmentChecker(const InputFile& file) : file_(file) {}

  Result<Duration> CheckPieces(std::span<const SegmentPiece> pieces) {
    uint64_t offset = 0;
    Duration duration{};
    Duration surplus{};  // Of the frames over the declared durations, which may be nominal.
    for (const SegmentPiece& piece : pieces) {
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
      if (&piece != &pieces.back()) surplus = AddDurations(surplus, duration - piece.declared_duration);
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
    end_time->second = std::min(time + fragment.GetDuration(), kMaxTicks);
    Duration& duration = durations_[track.id];
    duration = AddDurations(duration, ConvertTicksToDuration(fragment.GetDuration(), track.timescale));
  }

  const InputFile& file_;
  Buffer header_;
  std::optional<Movie> movie_;  // Refers to `header_`.
  uint64_t data_end_offset_ = 0;
  std::map<uint32_t, int64_t> end_times_;   // By track id.
  std::map<uint32_t, Duration> durations_;  // In the current piece.
  std::optional<Duration> first_gap_;       // Before the first fragment of the current piece.
};

}  // namespace

Result<Duration> CheckMp4Pieces(const InputFile& file, std::span<const SegmentPiece> pieces) {
  return Mp4SegmentChecker(file).CheckPieces(pieces);
}

}  // namespace stripecast
