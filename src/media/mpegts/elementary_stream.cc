#include "media/mpegts/elementary_stream.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <cstring>

namespace stripecast {
namespace {

// Returns the offset of the first start code (0, 0, 1), or the size of `bytes`.
size_t FindStartCode(ByteSpan bytes) {
  for (size_t offset = 2; offset < bytes.size(); offset += 3) {
    const void* match = std::memchr(&bytes[offset], 1, bytes.size() - offset);
    if (match == nullptr) break;
    offset = static_cast<const uint8_t*>(match) - bytes.data();
    if (bytes[offset - 1] == 0 && bytes[offset - 2] == 0) return offset - 2;
  }
  return bytes.size();
}

// An open GOP starts with a recovery point message instead of an IDR picture.
std::optional<bool> DetectH264Keyframe(ByteSpan bytes, bool is_recovery_point) {
  while ((bytes = SkipStartCode(bytes)).size() >= 2) {
    const int type = bytes[0] & 0x1f;
    if (type == 5) return true;
    if (type == 7 || (type == 6 && bytes[1] == 6)) is_recovery_point = true;
    const bool is_intra_slice = bytes[1] == 0x88 || bytes[1] >> 4 == 0xb;  // Macroblock 0; slice type 7 or 2.
    if (type == 1) return is_recovery_point && is_intra_slice;
  }
  return std::nullopt;
}

std::optional<bool> DetectHevcKeyframe(ByteSpan bytes) {
  while (!(bytes = SkipStartCode(bytes)).empty()) {
    const int type = bytes[0] >> 1 & 0x3f;
    if (type < 32) return type >= 16 && type <= 23;
  }
  return std::nullopt;
}

std::optional<bool> DetectMpegKeyframe(ByteSpan bytes, bool is_mpeg4) {
  while ((bytes = SkipStartCode(bytes)).size() >= 3) {
    if (is_mpeg4 && bytes[0] == 0xb6) return bytes[1] >> 6 == 0;
    if (!is_mpeg4 && bytes[0] == 0) return (bytes[2] >> 3 & 7) == 1;
  }
  return std::nullopt;
}

}  // namespace

ByteSpan SkipStartCode(ByteSpan bytes) { return bytes.subspan(std::min(FindStartCode(bytes) + 3, bytes.size())); }

std::string RemoveEmulationPrevention(ByteSpan bytes) {
  return absl::StrReplaceAll(std::string(AsText(bytes)), {{{"\0\0\3", 3}, {"\0\0", 2}}});
}

bool HasNalUnits(std::string_view codec_name) { return codec_name == "h264" || codec_name == "hevc"; }

bool IsSelfFramingAudio(std::string_view codec_name) {
  constexpr std::string_view kCodecNames[] = {"aac", "ac3", "eac3", "dts", "mp2", "mp3", "opus"};
  return std::ranges::count(kCodecNames, codec_name) > 0;
}

void AppendLengthPrefixedFrame(ByteSpan frame, std::string& output) {
  while (!(frame = SkipStartCode(frame)).empty()) {
    const size_t end = FindStartCode(frame);
    size_t length = end;
    while (length > 0 && frame[length - 1] == 0) --length;
    if (length > 0) {
      for (const int shift : {24, 16, 8, 0}) output.push_back(static_cast<char>(length >> shift));
      output += AsText(frame.first(length));
    }
    frame = frame.subspan(end);
  }
}

std::string ExtractSequenceHeaders(std::string_view codec_name, ByteSpan frame) {
  std::string headers;
  bool has_sequence_header = false;
  while (!(frame = SkipStartCode(frame)).empty()) {
    const std::string_view unit = AsText(frame.first(FindStartCode(frame)));
    const int code = codec_name == "h264" ? frame[0] & 0x1f : codec_name == "hevc" ? frame[0] >> 1 : frame[0];
    const auto is_between = [code](int first, int last) { return code >= first && code <= last; };
    if (HasNalUnits(codec_name)) {
      has_sequence_header |= code == (codec_name == "h264" ? 7 : 33);
      if (codec_name == "h264" ? !is_between(7, 8) : !is_between(32, 34)) continue;
    } else {
      // MPEG-4 and MPEG-2 headers end at a group of pictures or a picture.
      if (codec_name == "mpeg4" ? code == 0xb3 || code == 0xb6 : code == 0xb8 || code == 0) break;
      has_sequence_header |= codec_name == "mpeg4" ? is_between(0x20, 0x2f) : code == 0xb3;
    }
    headers.append("\0\0\1", 3)
        .append(HasNalUnits(codec_name) ? unit.substr(0, unit.find_last_not_of('\0') + 1) : unit);
  }
  return has_sequence_header ? headers : "";
}

ByteSpan RemoveAdtsHeader(ByteSpan frame) {
  if (frame.size() < 9 || frame[0] != 0xff || (frame[1] & 0xf6) != 0xf0) return frame;
  const bool has_checksum = (frame[1] & 1) == 0;
  return frame.subspan(has_checksum ? 9 : 7);
}

std::optional<uint16_t> ReadAdtsFormat(ByteSpan frame) {
  if (RemoveAdtsHeader(frame).size() == frame.size()) return std::nullopt;
  return (frame[2] << 8 | frame[3]) & 0xfdc0;
}

std::string DescribeAudioFormat(int sample_rate, int channel_count) {
  if (channel_count == 0) return fmt::format("{} Hz", sample_rate);
  return fmt::format("{} Hz with {} channel{}", sample_rate, channel_count, channel_count == 1 ? "" : "s");
}

std::string DescribeAdtsFormat(uint16_t format) {
  constexpr std::string_view kProfiles[] = {"Main", "LC", "SSR", "LTP"};
  const int layout = format >> 6 & 7;
  return fmt::format("AAC-{} at {}", kProfiles[format >> 14],
                     DescribeAudioFormat(kAacSampleRates[format >> 10 & 0xf], layout == 7 ? 8 : layout));
}

std::optional<bool> DetectKeyframe(std::string_view codec_name, ByteSpan frame_start, bool is_random_access) {
  if (codec_name == "h264") return DetectH264Keyframe(frame_start, is_random_access);
  if (codec_name == "hevc") return DetectHevcKeyframe(frame_start);
  if (codec_name.starts_with("mpeg")) return DetectMpegKeyframe(frame_start, codec_name == "mpeg4");
  return is_random_access;
}

}  // namespace stripecast
