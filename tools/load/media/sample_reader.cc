#include "tools/load/media/sample_reader.h"

#include <algorithm>

#include "base/quote.h"
#include "media/mp4/box.h"

namespace stripecast {
namespace {

constexpr size_t kBoxHeaderLength = 8;
constexpr uint64_t kMaxParsedBoxLength = 1 << 20;
constexpr uint32_t kMaxRunSampleCount = 100'000;
constexpr uint32_t kNonSyncSampleFlag = 0x10000;

// The flags of `tfhd` and `trun` in ISO/IEC 14496-12.
constexpr uint32_t kHasBaseDataOffset = 0x1;
constexpr uint32_t kHasDescriptionIndex = 0x2;
constexpr uint32_t kHasDefaultDuration = 0x8;
constexpr uint32_t kHasDefaultLength = 0x10;
constexpr uint32_t kHasDefaultFlags = 0x20;
constexpr uint32_t kBaseIsMoof = 0x20000;
constexpr uint32_t kHasDataOffset = 0x1;
constexpr uint32_t kHasFirstFlags = 0x4;
constexpr uint32_t kHasDurations = 0x100;
constexpr uint32_t kHasLengths = 0x200;
constexpr uint32_t kHasFlags = 0x400;
constexpr uint32_t kHasCompositionOffsets = 0x800;

std::unexpected<Error> MakeBoxError(std::string_view type, std::string_view problem) {
  return MakeError(ErrorCode::kDataLoss, "the MP4 box {} {}", QuoteText(type), problem);
}

class FullBoxReader : public ByteReader {
 public:
  explicit FullBoxReader(ByteSpan payload) : ByteReader(payload), header_(ReadUint32()) {}

  [[nodiscard]] bool HasFlag(uint32_t flag) const { return (header_ & flag) != 0; }
  uint32_t ReadField(uint32_t flag, uint32_t default_value) { return HasFlag(flag) ? ReadUint32() : default_value; }
  uint64_t ReadTime() { return ReadInteger(GetTimeLength()); }
  ByteReader& SkipTimes(size_t count) { return SkipBytes(count * GetTimeLength()); }

 private:
  [[nodiscard]] size_t GetTimeLength() const { return header_ >> 24 == 1 ? 8 : 4; }

  uint32_t header_;
};

Duration ConvertTicks(int64_t ticks, uint32_t timescale) {
  return Duration(std::llround(static_cast<double>(ticks) * (Duration(1s).count() / static_cast<double>(timescale))));
}

}  // namespace

void SampleReader::AppendBytes(ByteSpan bytes) {
  while (!bytes.empty() && progress_.status) {
    progress_.offset < progress_.payload_end_offset ? ConsumePayload(bytes) : ConsumeBoxStart(bytes);
  }
}

Result<TrackDigests> SampleReader::TakeDigests() {
  Progress progress = std::exchange(progress_, {});
  if (!progress.status) return ForwardError(progress.status);
  if (!progress.box.empty() || progress.offset < progress.payload_end_offset || !progress.samples.empty()) {
    return MakeError(ErrorCode::kDataLoss, "the MP4 data ends inside a box or fragment, at byte {}", progress.offset);
  }
  for (const auto& [id, header] : headers_) progress.digests.try_emplace(header.track);
  return progress.digests;
}

void SampleReader::ConsumeBoxStart(ByteSpan& bytes) {
  std::string& box = progress_.box;
  const auto fill_box = [&](size_t length) {
    const size_t count = std::min(bytes.size(), length - std::min(length, box.size()));
    box += AsText(bytes.first(count));
    bytes = bytes.subspan(count);
    progress_.offset += count;
    return box.size() >= length;
  };
  if (!fill_box(kBoxHeaderLength)) return;
  const bool has_large_size = ByteReader(AsBytes(box)).ReadUint32() == 1;
  if (has_large_size && !fill_box(kMaxBoxHeaderSize)) return;
  const BoxHeader header = ParseBoxHeader(AsBytes(box), /*available_size=*/0);
  const std::string type(header.type);
  const uint64_t box_offset = progress_.offset - box.size();
  const bool is_parsed = type == "moov" || type == "moof";
  if (header.size < header.header_size || (is_parsed && header.size > kMaxParsedBoxLength)) {
    progress_.status = MakeBoxError(type, fmt::format("has the size {}", header.size));
  } else if (!is_parsed) {
    progress_.payload_end_offset = box_offset + header.size;
  } else if (fill_box(header.size)) {
    const ByteSpan payload = AsBytes(box).subspan(header.header_size);
    progress_.status = type == "moov" ? ParseMovie(payload) : ParseFragment(payload, box_offset);
  } else {
    return;
  }
  box.clear();
}

void SampleReader::ConsumePayload(ByteSpan& bytes) {
  const uint64_t begin = progress_.offset;
  const uint64_t end = std::min(begin + bytes.size(), progress_.payload_end_offset);
  std::vector<PendingSample>& samples = progress_.samples;
  for (; !samples.empty() && samples.back().offset < end; samples.pop_back()) {
    PendingSample& sample = samples.back();
    const uint64_t sample_end = sample.offset + sample.properties.length;
    const uint64_t first = std::max(sample.offset, begin);
    const uint64_t last = std::clamp(sample_end, first, end);
    sample.checksum = ComputeChecksum(bytes.subspan(first - begin, last - first), sample.checksum);
    if (sample_end > end) break;
    progress_.digests[sample.track].AddSample(sample.properties, sample.checksum);
  }
  bytes = bytes.subspan(end - begin);
  progress_.offset = end;
}

Result<> SampleReader::ParseMovie(ByteSpan payload) {
  headers_.clear();
  for (const Box& box : ParseBoxes(payload)) {
    if (box.type != "trak") continue;
    if (Result<> parsed = ParseTrack(box.payload); !parsed) return parsed;
  }
  for (const Box& box : ParseBoxes(FindBox(payload, {"mvex"}))) {
    FullBoxReader reader(box.payload);
    const auto header = headers_.find(reader.ReadUint32());
    if (box.type != "trex" || header == headers_.end()) continue;
    header->second.defaults = {reader.SkipBytes(4).ReadUint32(), reader.ReadUint32(), reader.ReadUint32()};
  }
  return {};
}

Result<> SampleReader::ParseTrack(ByteSpan payload) {
  const uint32_t track_id = FullBoxReader(FindBox(payload, {"tkhd"})).SkipTimes(2).ReadUint32();
  FullBoxReader media(FindBox(payload, {"mdia", "mdhd"}));
  const uint32_t timescale = media.SkipTimes(2).ReadUint32();
  const uint64_t packed_language = media.SkipTimes(1).ReadInteger(2);
  std::string language;
  for (const int shift : {10, 5, 0}) language += static_cast<char>(0x60 + ((packed_language >> shift) & 0x1f));
  ByteReader entry(FindBox(payload, {"mdia", "minf", "stbl", "stsd"}));
  const std::string_view codec = AsText(entry.SkipBytes(12).ReadBytes(4));
  const std::optional<GeneratedTrack> track =
      codec == "mp4a" ? layout_.FindAudioTrack(language) : layout_.FindRendition(entry.SkipBytes(24).ReadInteger(2));
  if (!track || timescale == 0) return MakeBoxError("trak", "describes no track of the title");
  headers_[track_id] = {*track, timescale};
  return {};
}

Result<> SampleReader::ParseFragment(ByteSpan payload, uint64_t fragment_offset) {
  if (!progress_.samples.empty()) return MakeBoxError("moof", "precedes samples of the previous fragment");
  RunContext context = {.data_offset = fragment_offset};
  for (const Box& track_fragment : ParseBoxes(payload)) {
    if (track_fragment.type != "traf") continue;
    FullBoxReader reader(FindBox(track_fragment.payload, {"tfhd"}));
    const auto header = headers_.find(reader.ReadUint32());
    if (header == headers_.end()) return MakeBoxError("tfhd", "names a track that the init segment lacks");
    if (reader.HasFlag(kHasBaseDataOffset)) return MakeBoxError("tfhd", "has an absolute offset");
    if (reader.ReadField(kHasDescriptionIndex, 1) != 1) return MakeBoxError("tfhd", "names a second sample entry");
    context.header = header->second;
    SampleDefaults& defaults = context.header.defaults;
    defaults = {reader.ReadField(kHasDefaultDuration, defaults.duration),
                reader.ReadField(kHasDefaultLength, defaults.length),
                reader.ReadField(kHasDefaultFlags, defaults.flags)};
    if (reader.HasFlag(kBaseIsMoof)) context.data_offset = fragment_offset;
    context.base_offset = context.data_offset;
    FullBoxReader decode_time(FindBox(track_fragment.payload, {"tfdt"}));
    context.decode_ticks = static_cast<int64_t>(decode_time.ReadTime() & (INT64_MAX >> 8));
    if (reader.has_failed() || decode_time.has_failed()) return MakeBoxError("traf", "lacks a whole tfhd or tfdt box");
    for (const Box& box : ParseBoxes(track_fragment.payload)) {
      if (box.type != "trun") continue;
      if (Result<> parsed = ParseRun(box.payload, context); !parsed) return parsed;
    }
  }
  std::vector<PendingSample>& samples = progress_.samples;
  if (!std::ranges::is_sorted(samples, {}, &PendingSample::offset))
    std::ranges::sort(samples, {}, &PendingSample::offset);
  std::ranges::reverse(samples);
  return {};
}

Result<> SampleReader::ParseRun(ByteSpan payload, RunContext& context) {
  const auto& [track, timescale, defaults] = context.header;
  FullBoxReader reader(payload);
  const uint32_t sample_count = reader.ReadUint32();
  if (sample_count > kMaxRunSampleCount) return MakeBoxError("trun", fmt::format("has {} samples", sample_count));
  if (reader.HasFlag(kHasDataOffset)) {
    context.data_offset = context.base_offset + static_cast<int32_t>(reader.ReadUint32());
  }
  if (progress_.samples.empty()) progress_.samples.reserve(sample_count);
  const uint32_t first_flags = reader.ReadField(kHasFirstFlags, defaults.flags);
  for (uint32_t index = 0; index < sample_count; ++index) {
    const uint32_t duration = reader.ReadField(kHasDurations, defaults.duration);
    const uint32_t length = reader.ReadField(kHasLengths, defaults.length);
    const uint32_t flags = reader.ReadField(kHasFlags, index == 0 ? first_flags : defaults.flags);
    const auto composition_offset = static_cast<int32_t>(reader.ReadField(kHasCompositionOffsets, 0));
    const SampleProperties properties = {length, ConvertTicks(context.decode_ticks + composition_offset, timescale),
                                         ConvertTicks(duration, timescale), (flags & kNonSyncSampleFlag) == 0};
    progress_.samples.push_back({context.data_offset, track, properties});
    context.data_offset += length;
    context.decode_ticks += duration;
  }
  if (reader.has_failed()) return MakeBoxError("trun", "is truncated");
  return {};
}

}  // namespace stripecast
