#include "media/mp4/fragment_reader.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "media/mp4/sample_entry.h"

namespace stripecast {
namespace {

bool IsAuxiliaryBox(std::string_view type) {
  return type == "senc" || type == "saiz" || type == "sbgp" || type == "sgpd" || type == "subs";
}

// Appends the samples of a `trun` box and advances `data_offset` past them. Returns false if it is corrupt.
bool ParseRun(ByteSpan payload, const SampleDefaults& defaults, uint64_t base_offset, uint64_t& data_offset,
              LocatedFragment& located) {
  ByteReader reader(payload);
  const uint32_t flags = reader.ReadUint32();
  const auto read_field = [&](uint32_t flag, uint32_t default_value) {
    return (flags & flag) != 0 ? reader.ReadUint32() : default_value;
  };
  const uint32_t sample_count = reader.ReadUint32();
  if (located.fragment.samples.size() + sample_count > kMaxSampleCount) return false;
  if ((flags & 0x1) != 0) data_offset = base_offset + static_cast<int32_t>(reader.ReadUint32());
  const uint32_t first_flags = read_field(0x4, defaults.flags);
  ByteRange range{.offset = data_offset};
  for (uint32_t index = 0; index < sample_count; ++index) {
    located.fragment.samples.push_back({.duration = read_field(0x100, defaults.duration),
                                        .size = read_field(0x200, defaults.size),
                                        .flags = read_field(0x400, index == 0 ? first_flags : defaults.flags),
                                        .composition_offset = static_cast<int32_t>(read_field(0x800, 0))});
    range.size += located.fragment.samples.back().size;
  }
  if (range.size > 0) located.ranges.push_back(range);
  data_offset += range.size;
  return !reader.has_failed();
}

// Locates the data that the `saiz` and `saio` boxes of `traf` describe. It has one offset, or one for each run.
void LocateEncryptionData(ByteSpan traf, const MovieTrack& track, uint64_t base_offset,
                          std::span<const size_t> run_ends, LocatedFragment& located) {
  const ByteSpan offset_box = FindBox(traf, {"saio"});
  ByteReader offsets = SkipAuxiliaryType(offset_box);
  ByteReader sizes = SkipAuxiliaryType(FindBox(traf, {"saiz"}));
  const uint64_t default_size = sizes.ReadInteger(1);
  const size_t sample_count = std::min<size_t>(sizes.ReadUint32(), located.fragment.samples.size());
  const size_t offset_count = std::min<size_t>(offsets.ReadUint32(), run_ends.size());
  const size_t vector_size = GetProtection(track).vector_size;
  for (size_t run = 0, sample = 0; run < offset_count; ++run) {
    ByteRange range{base_offset + offsets.ReadInteger(offset_box[0] == 0 ? 4 : 8)};
    for (; sample < sample_count && (run + 1 == offset_count || sample < run_ends[run]); ++sample) {
      const uint64_t size = default_size != 0 ? default_size : sizes.ReadInteger(1);
      located.fragment.has_subsamples |= size > vector_size;
      range.size += size;
    }
    if (range.size > 0) located.encryption_ranges.push_back(range);
  }
}

// In each track but its first, FFmpeg 9 lists the encryption parameters of all earlier samples before those of the
// fragment. A player would decrypt with the wrong ones, so only the last remain.
void RemoveEarlierEncryptionData(ByteSpan traf, TrackFragment& fragment) {
  ByteReader entries(FindBox(traf, {"senc"}));
  const uint32_t flags = entries.ReadUint32();
  const size_t entry_count = entries.ReadUint32();
  ByteReader sizes = SkipAuxiliaryType(FindBox(traf, {"saiz"}));
  const auto default_size = static_cast<uint8_t>(sizes.ReadInteger(1));
  if (entry_count <= fragment.samples.size() || sizes.ReadUint32() != entry_count) return;
  std::vector<uint8_t> own_sizes(fragment.samples.size(), default_size);
  if (default_size == 0)
    std::ranges::copy(sizes.SkipBytes(entry_count - own_sizes.size()).ReadBytes(own_sizes.size()), own_sizes.begin());
  const size_t data_size = std::accumulate(own_sizes.begin(), own_sizes.end(), size_t{0});
  if (data_size == 0 || data_size > entries.remainder().size()) return;
  std::erase_if(fragment.auxiliary_boxes, [](const Box& box) { return box.type == "senc" || box.type == "saiz"; });
  fragment.encryption_data = {entries.remainder().last(data_size)};
  fragment.encryption_sizes = std::move(own_sizes);
  fragment.has_subsamples = (flags & 2) != 0;
}

// `data_offset` is the end of the previous track's data, which is the implicit base of this one.
std::optional<LocatedFragment> ParseTrackFragment(const Movie& movie, ByteSpan traf, uint64_t moof_offset,
                                                  uint64_t& data_offset) {
  ByteReader header(FindBox(traf, {"tfhd"}));
  const uint32_t flags = header.ReadUint32();
  const MovieTrack* track = movie.FindTrack(header.ReadUint32());
  if (track == nullptr) return std::nullopt;
  if ((flags & 0x20000) != 0) data_offset = moof_offset;
  if ((flags & 0x1) != 0) data_offset = header.ReadInteger(8);
  SampleDefaults defaults = track->defaults;
  if ((flags & 0x2) != 0) defaults.description_index = header.ReadUint32();
  if ((flags & 0x8) != 0) defaults.duration = header.ReadUint32();
  if ((flags & 0x10) != 0) defaults.size = header.ReadUint32();
  if ((flags & 0x20) != 0) defaults.flags = header.ReadUint32();
  if (header.has_failed()) return std::nullopt;

  const uint64_t base_offset = data_offset;
  LocatedFragment located{{.track_id = track->id, .description_index = defaults.description_index}};
  std::vector<size_t> run_ends;
  bool has_encryption_box = false;
  for (const Box& box : ParseBoxes(traf)) {
    if (box.type == "tfdt") {
      ByteReader reader(box.payload);
      const auto decode_time = static_cast<int64_t>(reader.ReadInteger(reader.ReadUint32() >> 24 == 1 ? 8 : 4));
      located.fragment.decode_time = std::clamp(decode_time, -kMaxTicks, kMaxTicks);
    } else if (box.type == "trun") {
      if (!ParseRun(box.payload, defaults, base_offset, data_offset, located)) return std::nullopt;
      run_ends.push_back(located.fragment.samples.size());
    } else if (IsAuxiliaryBox(box.type) || IsPiffEncryptionBox(box)) {
      located.fragment.auxiliary_boxes.push_back(box);
      has_encryption_box |= box.type == "senc" || box.type == "uuid";
    }
  }
  if (track->is_encrypted() && !has_encryption_box) LocateEncryptionData(traf, *track, base_offset, run_ends, located);
  if (has_encryption_box) RemoveEarlierEncryptionData(traf, located.fragment);
  return located;
}

// Expands the run-length encoded `table` (`stts` or `ctts`) into `field` of each sample.
template <typename Field>
void ExpandRunLengths(ByteSpan table, Field Sample::* field, std::vector<Sample>& samples) {
  ByteReader reader(table);
  reader.SkipBytes(8);
  for (auto sample = samples.begin(); !reader.remainder().empty();) {
    uint32_t count = reader.ReadUint32();
    const auto value = static_cast<Field>(reader.ReadUint32());
    for (; count > 0 && sample != samples.end(); --count) (*sample++).*field = value;
  }
}

std::vector<ByteRange> ReadChunkRanges(ByteSpan sample_table, std::span<const Sample> samples) {
  const bool has_wide_offsets = !FindBox(sample_table, {"co64"}).empty();
  ByteReader offsets(FindBox(sample_table, {has_wide_offsets ? "co64" : "stco"}));
  ByteReader chunk_runs(FindBox(sample_table, {"stsc"}));
  offsets.SkipBytes(8);
  uint32_t next_run_chunk = chunk_runs.SkipBytes(8).ReadUint32();
  size_t samples_per_chunk = 0;
  std::vector<ByteRange> ranges;
  for (uint32_t chunk = 1; !offsets.remainder().empty(); ++chunk) {
    if (chunk == next_run_chunk) {
      samples_per_chunk = chunk_runs.ReadUint32();
      next_run_chunk = chunk_runs.SkipBytes(4).ReadUint32();
    }
    ranges.push_back({.offset = offsets.ReadInteger(has_wide_offsets ? 8 : 4)});
    const size_t sample_count = std::min(samples_per_chunk, samples.size());
    for (const Sample& sample : samples.first(sample_count)) ranges.back().size += sample.size;
    samples = samples.subspan(sample_count);
  }
  return ranges;
}

std::vector<Sample> ReadTableSamples(ByteSpan sample_table, uint32_t sample_count) {
  ByteReader sizes(FindBox(sample_table, {"stsz"}));
  const uint32_t common_size = sizes.SkipBytes(4).ReadUint32();
  sizes.SkipBytes(4);
  ByteReader keyframes(FindBox(sample_table, {"stss"}));
  std::vector<Sample> samples(sample_count, {.flags = Sample::GetFlags(keyframes.remainder().empty())});
  for (Sample& sample : samples) sample.size = common_size != 0 ? common_size : sizes.ReadUint32();
  for (keyframes.SkipBytes(8); !keyframes.remainder().empty();) {
    const uint32_t index = keyframes.ReadUint32() - 1;
    if (index < sample_count) samples[index].flags = Sample::GetFlags(true);
  }
  ExpandRunLengths(FindBox(sample_table, {"stts"}), &Sample::duration, samples);
  ExpandRunLengths(FindBox(sample_table, {"ctts"}), &Sample::composition_offset, samples);
  return samples;
}

// Appends the bytes of `ranges` to `spans`. Returns false unless they are inside `unit`, which is at `file_offset`.
bool ResolveRanges(ByteSpan unit, uint64_t file_offset, std::span<const ByteRange> ranges,
                   std::vector<ByteSpan>& spans) {
  return std::ranges::all_of(ranges, [&](const ByteRange& range) {
    ByteReader reader(unit);
    spans.push_back(reader.SkipBytes(range.offset - file_offset).ReadBytes(range.size));
    return !reader.has_failed();
  });
}

}  // namespace

ByteReader SkipAuxiliaryType(ByteSpan payload) {
  ByteReader reader(payload);
  return reader.SkipBytes((reader.ReadUint32() & 1) != 0 ? 8 : 0);
}

Result<std::vector<LocatedFragment>> ParseMovieFragment(const Movie& movie, ByteSpan moof_payload,
                                                        uint64_t file_offset) {
  std::vector<LocatedFragment> fragments;
  uint64_t data_offset = file_offset;
  size_t sample_count = 0;
  const std::vector<Box> boxes = ParseBoxes(moof_payload);
  std::vector<Box> key_boxes;
  std::ranges::copy_if(boxes, std::back_inserter(key_boxes), [](const Box& box) { return box.type == "pssh"; });
  std::set<uint32_t> track_ids;
  for (const Box& box : boxes) {
    if (box.type != "traf") continue;
    std::optional<LocatedFragment> located = ParseTrackFragment(movie, box.payload, file_offset, data_offset);
    if (located) sample_count += located->fragment.samples.size();
    if (!located || sample_count > kMaxSampleCount) {
      return MakeError(ErrorCode::kInvalidArgument, "the moof box at byte {} is corrupt", file_offset);
    }
    if (located->fragment.samples.empty()) continue;
    if (track_ids.insert(located->fragment.track_id).second) located->fragment.movie_boxes = key_boxes;
    fragments.push_back(std::move(*located));
  }
  return fragments;
}

Result<std::vector<LocatedFragment>> ParseSampleTables(const Movie& movie) {
  std::vector<LocatedFragment> fragments;
  size_t total_sample_count = 0;
  for (const MovieTrack& track : movie.tracks) {
    const uint32_t sample_count = ByteReader(FindBox(track.sample_table, {"stsz"})).SkipBytes(8).ReadUint32();
    if (sample_count == 0) continue;
    total_sample_count += sample_count;
    if (total_sample_count > kMaxSampleCount) {
      return MakeError(ErrorCode::kInvalidArgument, "the moov box of the fragmented file has more than {} samples",
                       kMaxSampleCount);
    }
    LocatedFragment located{{.track_id = track.id, .samples = ReadTableSamples(track.sample_table, sample_count)}};
    located.ranges = ReadChunkRanges(track.sample_table, located.fragment.samples);
    fragments.push_back(std::move(located));
  }
  return fragments;
}

Result<std::vector<TrackFragment>> ParseUnitFragments(const Movie& movie, ByteSpan unit, uint64_t file_offset) {
  std::vector<TrackFragment> fragments;
  size_t sample_count = 0;
  for (const Box& box : ParseBoxes(unit)) {
    if (box.type != "moof" && !(box.type == "moov" && file_offset == 0)) continue;
    const uint64_t box_offset = file_offset + (box.bytes.data() - unit.data());
    auto located = box.type == "moof" ? ParseMovieFragment(movie, box.payload, box_offset) : ParseSampleTables(movie);
    if (!located) return ForwardError(located);
    for (auto& [fragment, ranges, encryption_ranges] : *located) {
      if (!ResolveRanges(unit, file_offset, ranges, fragment.data) ||
          !ResolveRanges(unit, file_offset, encryption_ranges, fragment.encryption_data)) {
        return MakeError(ErrorCode::kInvalidArgument, "the {} box at byte {} refers to data outside its fragment",
                         box.type, box_offset);
      }
      sample_count += fragment.samples.size();
      if (sample_count > kMaxSampleCount) {
        return MakeError(ErrorCode::kInvalidArgument, "the fragments from byte {} to {} have more than {} samples",
                         file_offset, box_offset, kMaxSampleCount);
      }
      fragments.push_back(std::move(fragment));
    }
  }
  return fragments;
}

}  // namespace stripecast
