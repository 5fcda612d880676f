#include "media/mp4/mp4_index.h"

#include <algorithm>
#include <array>
#include <map>

#include "erasure/manifest.h"
#include "media/mp4/fragment_reader.h"
#include "media/mp4/sample_entry.h"

namespace stripecast {
namespace {

constexpr uint64_t kMaxFragmentSize = kMaxUnitLength - (1 << 20);
// A nominal 3 s fragment lasts 3.003 s at 29.97 Hz, or an audio frame more.
constexpr Duration kMaxFragmentDuration = kMaxUnitDuration + 100ms;
constexpr Duration kDurationTolerance = 1s;

bool IsFragmentPrefix(std::string_view type) {
  return type == "styp" || type == "sidx" || type == "ssix" || type == "emsg" || type == "prft";
}

// Returns the distance from the end of a `sidx` box to the end of the last fragment that it lists.
uint64_t GetIndexedSize(ByteSpan segment_index) {
  ByteReader reader(segment_index);
  const size_t field_size = reader.ReadUint32() >> 24 == 1 ? 8 : 4;
  uint64_t size = reader.SkipBytes(8 + field_size).ReadInteger(field_size);
  for (uint64_t count = reader.SkipBytes(2).ReadInteger(2); count > 0; --count) {
    size += reader.ReadUint32() & INT32_MAX;
    reader.SkipBytes(8);
  }
  return size;
}

// Returns whether the samples of `located` need initialization vectors that it does not have. A sample group may mark
// them as clear.
bool LacksEncryptionData(const MovieTrack& track, const LocatedFragment& located) {
  const auto is_encryption_box = [](const Box& box) {
    return box.type == "senc" || IsPiffEncryptionBox(box) ||
           (box.type == "sbgp" && AsText(ByteReader(box.payload).SkipBytes(4).ReadBytes(4)) == "seig");
  };
  return located.fragment.description_index == track.encrypted_description_index &&
         GetProtection(track).vector_size > 0 && located.encryption_ranges.empty() &&
         located.fragment.encryption_data.empty() &&
         std::ranges::none_of(located.fragment.auxiliary_boxes, is_encryption_box);
}

std::unexpected<Error> MakeBoxLimitError(uint64_t offset, uint64_t size) {
  return MakeError(
      ErrorCode::kInvalidArgument,
      "the MP4 box at byte {} has size {}, but only the sample tables of a file that is not fragmented may "
      "exceed {} MiB",
      offset, size, kMaxHeaderBoxSize >> 20);
}

// Copies the box at `offset`, which has `depth` ancestors, to `writer`. Of a sample table it copies only `stsd`.
Result<> CopyWithoutSampleTables(const InputFile& file, uint64_t offset, const BoxHeader& header, size_t depth,
                                 BoxWriter& writer) {
  constexpr std::array<std::string_view, 5> kSampleTablePath = {"moov", "trak", "mdia", "minf", "stbl"};
  if (depth == kSampleTablePath.size() && header.type != "stsd") return {};
  const bool is_parent = depth < kSampleTablePath.size() && header.type == kSampleTablePath[depth];
  if (writer.size() + (is_parent ? 0 : header.size) > kMaxHeaderBoxSize) return MakeBoxLimitError(offset, header.size);
  writer.BeginBox(header.type);
  const uint64_t end_offset = offset + header.size;
  offset += header.header_size;
  while (offset < end_offset) {
    const Result<Buffer> bytes = file.ReadRange(offset, is_parent ? kMaxBoxHeaderSize : end_offset - offset);
    if (!bytes) return ForwardError(bytes);
    if (!is_parent) {
      writer.WriteBytes(bytes->span());
      break;
    }
    const BoxHeader child = ParseBoxHeader(bytes->span(), end_offset - offset);
    if (child.size < child.header_size || child.size > end_offset - offset) break;
    if (Result<> copied = CopyWithoutSampleTables(file, offset, child, depth + 1, writer); !copied) return copied;
    offset += child.size;
  }
  writer.EndBox();
  return {};
}

class Mp4Indexer {
 public:
  explicit Mp4Indexer(const InputFile& file) : file_(file) {}

  Result<Mp4Index> BuildIndex() {
    // libavformat validates the rest of a file that is not fragmented, which may end with arbitrary bytes.
    while (offset_ < file_.size() && (!movie_ || movie_->is_fragmented)) {
      if (const Result<> added = AddNextBox(); !added) return ForwardError(added);
    }
    if (!movie_)
      return MakeError(ErrorCode::kInvalidArgument, "the file is truncated or incomplete: it has no moov box");
    if (!movie_->is_fragmented) {
      if (const Result<> checked = CheckTrailingBoxes(); !checked) return ForwardError(checked);
      return Mp4Index{index_.is_encrypted, "it is not fragmented"};
    }
    if (index_.cut_points.empty())
      return MakeError(ErrorCode::kInvalidArgument, "the file is truncated: it has a header but no fragments");
    if (latest_end_time_ + kDurationTolerance < movie_->fragmented_duration) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "the file is truncated: it declares {:.1f} s, but its fragments end at {:.1f} s",
                       ToSeconds(movie_->fragmented_duration), ToSeconds(latest_end_time_));
    }
    return std::move(index_);
  }

 private:
  // libavformat ignores a second file. A second `moov` box alone may be a stale copy of the first.
  Result<> CheckTrailingBoxes() {
    while (true) {
      const Result<Buffer> bytes = file_.ReadRange(offset_, kMaxBoxHeaderSize);
      if (!bytes) return ForwardError(bytes);
      const BoxHeader header = ParseBoxHeader(bytes->span(), file_.size() - offset_);
      if (header.size < header.header_size || header.size > file_.size() - offset_) return {};
      if (header.type == "ftyp") return MakeConcatenationError(offset_);
      offset_ += header.size;
    }
  }

  Result<> AddNextBox() {
    const Result<Buffer> header_bytes = file_.ReadRange(offset_, kMaxBoxHeaderSize);
    if (!header_bytes) return ForwardError(header_bytes);
    const BoxHeader header = ParseBoxHeader(header_bytes->span(), file_.size() - offset_);
    if (const uint64_t size = std::max<uint64_t>(header.size, header.header_size); size > file_.size() - offset_) {
      return MakeTruncationError(file_, "last MP4 box", offset_ + size);
    }
    if (movie_ && header.type == "moov") return MakeConcatenationError(offset_);
    const bool is_parsed = movie_ ? header.type == "moof" || header.type == "sidx" : header.type == "ftyp";
    if (header.size < header.header_size) {
      return MakeError(ErrorCode::kInvalidArgument, "the file is corrupt: the MP4 box at byte {} has size {}", offset_,
                       header.size);
    }
    if (header.type == "moov") {
      if (Result<> added = AddMovie(header); !added) return added;
    } else if (is_parsed) {
      if (header.size > kMaxHeaderBoxSize) return MakeBoxLimitError(offset_, header.size);
      const Result<Buffer> bytes = file_.ReadRange(offset_, header.size);
      if (!bytes) return ForwardError(bytes);
      if (Result<> added = AddBox(ParseBoxes(bytes->span()).front()); !added) return added;
    }
    offset_ += header.size;
    if (!IsFragmentPrefix(header.type)) fragment_offset_ = offset_;
    if (!index_.cut_points.empty() && offset_ - index_.cut_points.back().offset > kMaxFragmentSize) {
      index_.remux_reason = fmt::format("a fragment is larger than {} MiB", kMaxFragmentSize >> 20);
    }
    return {};
  }

  Result<> AddBox(const Box& box) {
    if (box.type == "moof") return AddFragments(ParseMovieFragment(*movie_, box.payload, offset_));
    if (box.type == "sidx") {
      const uint64_t end_offset = offset_ + box.bytes.size() + GetIndexedSize(box.payload);
      return end_offset > file_.size() ? MakeTruncationError(file_, "last indexed fragment", end_offset) : Result<>();
    }
    index_.header += AsText(box.bytes);
    return {};
  }

  Result<> AddMovie(const BoxHeader& header) {
    const Result<std::string> box = ReadMovieBox(file_, offset_, header);
    if (!box) return ForwardError(box);
    index_.header += *box;
    Result<Movie> movie = Movie::Parse(AsBytes(index_.header));
    if (!movie) return ForwardError(movie);
    movie_ = std::move(*movie);
    index_.is_encrypted = std::ranges::any_of(movie_->tracks, &MovieTrack::is_encrypted);
    if (!movie_->is_fragmented) return {};
    if (header.size > kMaxHeaderBoxSize) return MakeBoxLimitError(offset_, header.size);
    Result<> added = AddFragments(ParseSampleTables(*movie_));
    index_.has_header_samples = !index_.cut_points.empty();
    return added;
  }

  Result<> AddFragments(const Result<std::vector<LocatedFragment>>& fragments) {
    if (!fragments) return ForwardError(fragments);
    if (data_end_offset_ > fragment_offset_) index_.remux_reason = "the data of its fragments overlap";
    std::optional<CutPoint> cut_point;
    for (const LocatedFragment& located : *fragments) {
      const TrackFragment& fragment = located.fragment;
      for (const ByteRange& range : located.ranges)
        data_end_offset_ = std::max(data_end_offset_, range.offset + range.size);
      if (data_end_offset_ > file_.size()) return MakeTruncationError(file_, "last fragment", data_end_offset_);
      const MovieTrack& track = *movie_->FindTrack(fragment.track_id);
      if (LacksEncryptionData(track, located)) {
        return MakeError(ErrorCode::kInvalidArgument,
                         "track {} is encrypted, but the fragment at byte {} has no initialization vectors (senc box), "
                         "so no player can decrypt it; FFmpeg writes such fragments. Encrypt the clear file again "
                         "with Shaka Packager, or with FFmpeg 9 and -movflags frag_keyframe+delay_moov",
                         track.id, offset_);
      }
      const bool is_main_video =
          track.is_video() && std::ranges::find_if(movie_->tracks, &MovieTrack::is_video)->id == track.id;
      if (!is_main_video && track.handler != "soun") continue;
      const CutPoint point = AddTrackFragment(track, fragment);
      if (!cut_point || (cut_point->kind == CutPoint::Kind::kAudio && is_main_video)) cut_point = point;
    }
    if (cut_point) index_.cut_points.push_back(*cut_point);
    return {};
  }

  CutPoint AddTrackFragment(const MovieTrack& track, const TrackFragment& fragment) {
    const Sample& first_sample = fragment.samples.front();
    TrackClock& clock =
        clocks_.try_emplace(track.id, TrackClock{track.edit_offset + first_sample.composition_offset}).first->second;
    const int64_t decode_time = fragment.decode_time.value_or(clock.end_decode_time);
    clock.end_decode_time = std::min(decode_time + fragment.GetDuration(), kMaxTicks);
    CutPoint point{fragment_offset_,
                   track.is_video() ? CutPoint::GetVideoKind(first_sample.is_keyframe()) : CutPoint::Kind::kAudio,
                   ConvertTicksToDuration(decode_time + clock.presentation_offset, track.timescale),
                   ConvertTicksToDuration(fragment.GetDuration(), track.timescale)};
    for (int64_t ticks = track.edit_offset - clock.presentation_offset; const Sample& sample : fragment.samples) {
      point.presentation_delay = std::max(point.presentation_delay,
                                          ConvertTicksToDuration(ticks + sample.composition_offset, track.timescale));
      ticks += sample.duration;
    }
    if (point.duration > kMaxFragmentDuration) {
      index_.remux_reason = fmt::format("a fragment lasts {:.1f} s", ToSeconds(point.duration));
    } else if (point.time + kMaxFragmentDuration < latest_start_time_) {
      index_.remux_reason = "its tracks are not interleaved";
    }
    latest_start_time_ = std::max(latest_start_time_, point.time);
    latest_end_time_ = std::max(latest_end_time_, point.time + point.duration);
    return point;
  }

  struct TrackClock {
    int64_t presentation_offset = 0;
    int64_t end_decode_time = 0;
  };

  const InputFile& file_;
  Mp4Index index_;
  std::optional<Movie> movie_;  // Refers to `index_.header`.
  std::map<uint32_t, TrackClock> clocks_;
  uint64_t offset_ = 0;           // Of the current box.
  uint64_t fragment_offset_ = 0;  // Of the boxes that introduce the current box, or of that box.
  uint64_t data_end_offset_ = 0;
  Duration latest_start_time_ = Duration::min();
  Duration latest_end_time_{};
};

}  // namespace

Result<std::string> ReadMovieBox(const InputFile& file, uint64_t offset, const BoxHeader& header) {
  if (header.size <= kMaxHeaderBoxSize) {
    const Result<Buffer> bytes = file.ReadRange(offset, header.size);
    if (!bytes) return ForwardError(bytes);
    return std::string(AsText(bytes->span()));
  }
  BoxWriter writer;
  if (const Result<> copied = CopyWithoutSampleTables(file, offset, header, /*depth=*/0, writer); !copied)
    return ForwardError(copied);
  return writer.bytes();
}

Result<Mp4Index> IndexMp4File(const InputFile& file) { return Mp4Indexer(file).BuildIndex(); }

bool IsEncryptedMp4(const InputFile& file) {
  for (uint64_t offset = 0; offset < file.size();) {
    const Buffer bytes = file.ReadRange(offset, kMaxBoxHeaderSize).value_or(Buffer());
    const BoxHeader header = ParseBoxHeader(bytes.span(), file.size() - offset);
    if (header.size < header.header_size || header.size > file.size() - offset) return false;
    if (header.type == "moov") {
      const std::string moov = ReadMovieBox(file, offset, header).value_or("");
      return std::ranges::any_of(Movie::Parse(AsBytes(moov)).value_or(Movie()).tracks, &MovieTrack::is_encrypted);
    }
    if (offset == 0 && !HasMp4Signature(bytes.span())) return false;
    offset += header.size;
  }
  return false;
}

}  // namespace stripecast
