#include "media/mp4/sample_entry.h"

#include <absl/strings/ascii.h>

namespace stripecast {
namespace {

// Returns the boxes that follow the fixed fields of `entry`.
ByteSpan GetChildBoxes(const Box& entry, bool is_video) {
  if (is_video) return ByteReader(entry.payload).SkipBytes(78).remainder();
  const uint64_t version = ByteReader(entry.payload).SkipBytes(8).ReadInteger(2);  // Not 0 only in QuickTime.
  return ByteReader(entry.payload).SkipBytes(version == 0 ? 28 : version == 1 ? 44 : 64).remainder();
}

// ISO/IEC 14496-15, annex E.3.
std::string FormatHevcParameters(ByteReader config) {
  const uint64_t profile = config.SkipBytes(1).ReadInteger(1);
  const uint32_t compatibility = config.ReadUint32();
  uint32_t reversed_compatibility = 0;
  for (int bit = 0; bit < 32; ++bit) reversed_compatibility |= (compatibility >> bit & 1) << (31 - bit);
  ByteSpan constraints = config.ReadBytes(6);
  while (!constraints.empty() && constraints.back() == 0) constraints = constraints.first(constraints.size() - 1);
  constexpr std::string_view kProfileSpaces[] = {"", "A", "B", "C"};
  std::string text = fmt::format(".{}{}.{:X}.{}{}", kProfileSpaces[profile >> 6], profile & 0x1f,
                                 reversed_compatibility, (profile & 0x20) != 0 ? 'H' : 'L', config.ReadInteger(1));
  for (const uint8_t byte : constraints) text += fmt::format(".{:02X}", byte);
  return text;
}

std::string FormatVpParameters(ByteReader config) {
  const uint64_t fields = config.SkipBytes(4).ReadInteger(3);
  return fmt::format(".{:02}.{:02}.{:02}", fields >> 16, fields >> 8 & 0xff, fields >> 4 & 0xf);
}

std::string FormatAv1Parameters(ByteReader config) {
  const uint64_t profile_and_level = config.SkipBytes(1).ReadInteger(1);
  const uint64_t flags = config.ReadInteger(1);
  const int bit_depth = (flags & 0x40) == 0 ? 8 : (flags & 0x20) == 0 ? 10 : 12;
  return fmt::format(".{}.{:02}{}.{:02}", profile_and_level >> 5, profile_and_level & 0x1f,
                     (flags & 0x80) != 0 ? 'H' : 'M', bit_depth);
}

// Skips the tag and the variable-length size of an MPEG-4 descriptor.
void SkipDescriptorHeader(ByteReader& reader) {
  reader.SkipBytes(1);
  while ((reader.ReadInteger(1) & 0x80) != 0) {
  }
}

std::string FormatMpeg4Parameters(ByteReader descriptor) {
  constexpr uint64_t kMpeg4Audio = 0x40;
  SkipDescriptorHeader(descriptor.SkipBytes(4));
  const uint64_t flags = descriptor.SkipBytes(2).ReadInteger(1);
  if ((flags & 0x80) != 0) descriptor.SkipBytes(2);
  if ((flags & 0x40) != 0) descriptor.SkipBytes(descriptor.ReadInteger(1));
  if ((flags & 0x20) != 0) descriptor.SkipBytes(2);
  SkipDescriptorHeader(descriptor);
  const uint64_t object_type = descriptor.ReadInteger(1);
  if (object_type != kMpeg4Audio) return fmt::format(".{:02X}", object_type);
  SkipDescriptorHeader(descriptor.SkipBytes(12));
  const uint64_t audio_config = descriptor.ReadInteger(2);
  const uint64_t audio_object_type = audio_config >> 11;
  return fmt::format(".40.{}", audio_object_type == 31 ? 32 + (audio_config >> 5 & 0x3f) : audio_object_type);
}

std::string FormatParameters(ByteSpan children) {
  for (const Box& box : ParseBoxes(children)) {
    ByteReader reader(box.payload);
    if (box.type == "avcC") return fmt::format(".{:06x}", reader.SkipBytes(1).ReadInteger(3));
    if (box.type == "hvcC") return FormatHevcParameters(reader);
    if (box.type == "vpcC") return FormatVpParameters(reader);
    if (box.type == "av1C") return FormatAv1Parameters(reader);
    if (box.type == "esds") return FormatMpeg4Parameters(reader);
  }
  return "";
}

}  // namespace

std::string_view GetPreferredEntryType(const Box& entry) {
  if (entry.type != "hev1") return entry.type;
  const uint64_t array_count = ByteReader(FindBox(GetChildBoxes(entry, true), {"hvcC"})).SkipBytes(22).ReadInteger(1);
  return array_count >= 3 ? "hvc1" : "hev1";
}

std::string GetCodecString(const MovieTrack& track) {
  const ByteSpan children = GetChildBoxes(track.sample_entry, track.is_video());
  std::string type(track.is_encrypted() ? AsText(FindBox(children, {"sinf", "frma"}))
                                        : GetPreferredEntryType(track.sample_entry));
  if (type == "Opus" || type == "fLaC") absl::AsciiStrToLower(&type);  // The form that all browsers accept.
  std::erase_if(type, [](char character) { return !absl::ascii_isalnum(character) && character != '-'; });
  return type + FormatParameters(children);
}

std::string ExtractParameterSets(ByteSpan configuration, bool is_hevc) {
  ByteReader reader(configuration);
  const size_t length_size = (reader.SkipBytes(is_hevc ? 21 : 4).ReadInteger(1) & 3) + 1;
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

TrackProtection GetProtection(const MovieTrack& track) {
  const ByteSpan info = FindBox(GetChildBoxes(track.sample_entry, track.is_video()), {"sinf"});
  return {.scheme = AsText(ByteReader(FindBox(info, {"schm"})).SkipBytes(4).ReadBytes(4)),
          .default_key_id = ByteReader(FindBox(info, {"schi", "tenc"})).SkipBytes(8).ReadBytes(16)};
}

}  // namespace stripecast
