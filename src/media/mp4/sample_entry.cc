#include "media/mp4/sample_entry.h"

#include <array>

namespace stripecast {
namespace {

// Returns the boxes that follow the fixed fields of `entry`.
ByteSpan GetChildBoxes(const Box& entry, bool is_video) {
  if (is_video) return ByteReader(entry.payload).SkipBytes(78).remainder();
  const uint64_t version = ByteReader(entry.payload).SkipBytes(8).ReadInteger(2);  // Not 0 only in QuickTime.
  return ByteReader(entry.payload).SkipBytes(version == 0 ? 28 : version == 1 ? 44 : 64).remainder();
}

// Skips the tag of an MPEG-4 descriptor, and returns its size.
uint32_t ReadDescriptorHeader(ByteReader& reader) {
  reader.SkipBytes(1);
  uint32_t size = 0;
  for (uint64_t byte = 0x80; (byte & 0x80) != 0;) {
    byte = reader.ReadInteger(1);
    size = size << 7 | (byte & 0x7f);
  }
  return size;
}

void WriteBox(std::string_view type, ByteSpan payload, BoxWriter& writer) {
  writer.BeginBox(type);
  writer.WriteBytes(payload);
  writer.EndBox();
}

// Removes from `replacements` those that it has used.
void CopyEntryBoxes(ByteSpan boxes, EntryBoxes& replacements, BoxWriter& writer) {
  for (const Box& box : ParseBoxes(boxes)) {
    const auto replacement = replacements.extract(box.type);
    WriteBox(box.type, replacement ? AsBytes(replacement.mapped()) : box.payload, writer);
  }
}

}  // namespace

Mpeg4Configuration ParseMpeg4Configuration(ByteSpan descriptor) {
  ByteReader reader(descriptor);
  ReadDescriptorHeader(reader.SkipBytes(4));
  const uint64_t flags = reader.SkipBytes(2).ReadInteger(1);
  if ((flags & 0x80) != 0) reader.SkipBytes(2);
  if ((flags & 0x40) != 0) reader.SkipBytes(reader.ReadInteger(1));
  if ((flags & 0x20) != 0) reader.SkipBytes(2);
  ReadDescriptorHeader(reader);
  const uint64_t object_type = reader.ReadInteger(1);
  constexpr std::string_view kDecoderInfoTag = "\5";
  if (!AsText(reader.SkipBytes(12).remainder()).starts_with(kDecoderInfoTag)) return {object_type};
  const size_t size = ReadDescriptorHeader(reader);
  return {object_type, reader.ReadBytes(std::min(size, reader.remainder().size()))};
}

std::string WriteAacDescriptor(ByteSpan configuration) {
  BoxWriter writer;
  writer.WriteInteger(0, 4);
  writer.WriteInteger(0x0300 | (23 + configuration.size()), 2);  // The ES descriptor, with an id and flags of 0.
  writer.WriteInteger(0, 3);
  writer.WriteInteger(0x0400 | (15 + configuration.size()), 2);  // The decoder configuration.
  writer.WriteInteger(0x4015, 2);                                // An MPEG-4 audio stream.
  writer.WriteBytes(std::array<uint8_t, 11>{});                  // The buffer size and the bitrates are unknown.
  writer.WriteInteger(0x0500 | configuration.size(), 2);
  writer.WriteBytes(configuration);
  writer.WriteInteger(0x060102, 3);  // MP4's predefined sync layer.
  return writer.bytes();
}

std::optional<DolbyVisionConfiguration> FindDolbyVision(const Box& entry) {
  for (const std::string_view type : {"dvcC", "dvvC", "dvwC"}) {
    ByteReader reader(FindBox(GetChildBoxes(entry, true), {type}));
    const uint64_t fields = reader.SkipBytes(2).ReadInteger(3);
    if (!reader.has_failed()) return DolbyVisionConfiguration{fields >> 17, fields >> 11 & 0x3f, fields >> 4 & 0xf};
  }
  return std::nullopt;
}

std::string_view GetDolbyVisionType(std::string_view base_type) {
  static const std::map<std::string_view, std::string_view> kTypes = {
      {"hvc1", "dvh1"}, {"hev1", "dvhe"}, {"avc1", "dva1"}, {"avc3", "dvav"}, {"av01", "dav1"}};
  return kTypes.contains(base_type) ? kTypes.at(base_type) : "";
}

std::string_view GetPreferredEntryType(const Box& entry) {
  std::string_view type = entry.type;
  const uint64_t array_count = ByteReader(FindBox(GetChildBoxes(entry, true), {"hvcC"})).SkipBytes(22).ReadInteger(1);
  if (array_count >= 3 && type == "hev1") type = "hvc1";
  if (array_count >= 3 && type == "dvhe") type = "dvh1";
  const std::optional<DolbyVisionConfiguration> dolby_vision = FindDolbyVision(entry);
  const bool needs_dolby_vision = dolby_vision && dolby_vision->compatibility_id == 0;
  return needs_dolby_vision && !GetDolbyVisionType(type).empty() ? GetDolbyVisionType(type) : type;
}

std::string WriteSampleEntry(const MovieTrack& track, EntryBoxes boxes) {
  const Box& entry = track.sample_entry;
  const ByteSpan children = GetChildBoxes(entry, track.is_video());
  BoxWriter writer;
  writer.BeginBox(entry.type);
  writer.WriteBytes(entry.payload.first(entry.payload.size() - children.size()));
  for (const Box& child : ParseBoxes(children)) {
    if (child.type == "wave") writer.BeginBox(child.type);
    CopyEntryBoxes(child.type == "wave" ? child.payload : child.bytes, boxes, writer);
    if (child.type == "wave") writer.EndBox();
  }
  for (const auto& [type, payload] : boxes) WriteBox(type, AsBytes(payload), writer);
  writer.EndBox();
  return writer.bytes();
}

ByteSpan FindEntryBox(const MovieTrack& track, std::string_view type) {
  const ByteSpan children = GetChildBoxes(track.sample_entry, track.is_video());
  const ByteSpan payload = FindBox(children, {type});
  return payload.empty() ? FindBox(children, {"wave", type}) : payload;  // QuickTime nests an audio configuration.
}

size_t GetNalLengthSize(ByteSpan configuration, bool is_hevc) {
  return (ByteReader(configuration).SkipBytes(is_hevc ? 21 : 4).ReadInteger(1) & 3) + 1;
}

std::string ExtractParameterSets(ByteSpan configuration, bool is_hevc) {
  ByteReader reader(configuration);
  const size_t length_size = GetNalLengthSize(configuration, is_hevc);
  reader.SkipBytes(is_hevc ? 22 : 5);
  const uint64_t array_count = is_hevc ? reader.ReadInteger(1) : 2;
  BoxWriter writer;
  for (uint64_t array = 0; array < array_count; ++array) {
    uint64_t count = is_hevc ? reader.SkipBytes(1).ReadInteger(2) : reader.ReadInteger(1) & (array == 0 ? 0x1f : 0xff);
    for (; count > 0 && !reader.has_failed(); --count) {
      const ByteSpan parameter_set = reader.ReadBytes(reader.ReadInteger(2));
      writer.WriteInteger(parameter_set.size(), length_size);
      writer.WriteBytes(parameter_set);
    }
  }
  return writer.bytes();
}

std::string CombineHevcProfiles(std::string_view first, std::string_view second) {
  constexpr int kProfileMask = 0x1f;
  constexpr int kTierFlag = 0x20;
  if (first.size() != kHevcProfileSize || second.size() != kHevcProfileSize) return std::string(first);
  std::string combined((second[0] & kProfileMask) > (first[0] & kProfileMask) ? second : first);
  combined.front() = static_cast<char>(combined.front() | ((first[0] | second[0]) & kTierFlag));
  combined.back() = static_cast<char>(std::max(AsBytes(first).back(), AsBytes(second).back()));
  return combined;
}

TrackProtection GetProtection(const MovieTrack& track) {
  const ByteSpan info = FindBox(GetChildBoxes(track.encrypted_entry, track.is_video()), {"sinf"});
  return {.scheme = AsText(ByteReader(FindBox(info, {"schm"})).SkipBytes(4).ReadBytes(4)),
          .default_key_id = ByteReader(FindBox(info, {"schi", "tenc"})).SkipBytes(8).ReadBytes(16),
          .vector_size = ByteReader(FindBox(info, {"schi", "tenc"})).SkipBytes(7).ReadInteger(1)};
}

}  // namespace stripecast
