#include "media/mp4/sample_entry.h"

namespace stripecast {
namespace {

// Returns the boxes that follow the fixed fields of `entry`.
ByteSpan GetChildBoxes(const Box& entry, bool is_video) {
  if (is_video) return ByteReader(entry.payload).SkipBytes(78).remainder();
  const uint64_t version = ByteReader(entry.payload).SkipBytes(8).ReadInteger(2);  // Not 0 only in QuickTime.
  return ByteReader(entry.payload).SkipBytes(version == 0 ? 28 : version == 1 ? 44 : 64).remainder();
}

// Skips the tag and the variable-length size of an MPEG-4 descriptor.
void SkipDescriptorHeader(ByteReader& reader) {
  reader.SkipBytes(1);
  while ((reader.ReadInteger(1) & 0x80) != 0) {
  }
}

}  // namespace

Mpeg4Configuration ParseMpeg4Configuration(ByteSpan descriptor) {
  ByteReader reader(descriptor);
  SkipDescriptorHeader(reader.SkipBytes(4));
  const uint64_t flags = reader.SkipBytes(2).ReadInteger(1);
  if ((flags & 0x80) != 0) reader.SkipBytes(2);
  if ((flags & 0x40) != 0) reader.SkipBytes(reader.ReadInteger(1));
  if ((flags & 0x20) != 0) reader.SkipBytes(2);
  SkipDescriptorHeader(reader);
  const uint64_t object_type = reader.ReadInteger(1);
  SkipDescriptorHeader(reader.SkipBytes(12));
  return {object_type, reader.remainder()};
}

std::string_view GetPreferredEntryType(const Box& entry) {
  if (entry.type != "hev1") return entry.type;
  const uint64_t array_count = ByteReader(FindBox(GetChildBoxes(entry, true), {"hvcC"})).SkipBytes(22).ReadInteger(1);
  return array_count >= 3 ? "hvc1" : "hev1";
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
