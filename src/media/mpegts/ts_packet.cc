#include "media/mpegts/ts_packet.h"

#include <algorithm>

namespace stripecast {
namespace {

constexpr uint8_t kSyncByte = 0x47;

constexpr size_t GetPrefixSize(size_t stride) { return stride == 192 ? 4 : 0; }

int64_t ReadTimestamp(ByteSpan bytes) {
  return int64_t{bytes[0] & 0xe} << 29 | bytes[1] << 22 | (bytes[2] & 0xfe) << 14 | bytes[3] << 7 | bytes[4] >> 1;
}

}  // namespace

std::optional<TsFraming> DetectTsFraming(ByteSpan file_start) {
  constexpr size_t kCheckedPacketCount = 16;
  for (uint32_t first_offset = 0; first_offset + 3 * kTsPacketSize <= file_start.size(); ++first_offset) {
    for (const uint32_t stride : kTsStrides) {
      const size_t end = std::min(file_start.size(), first_offset + kCheckedPacketCount * stride);
      size_t offset = first_offset + GetPrefixSize(stride);
      while (offset < end && file_start[offset] == kSyncByte) offset += stride;
      if (offset >= end) return TsFraming{first_offset, stride};
    }
  }
  return std::nullopt;
}

std::optional<TsPacket> ParseTsPacket(ByteSpan bytes) {
  bytes = bytes.subspan(GetPrefixSize(bytes.size()), kTsPacketSize);
  if (bytes[0] != kSyncByte) return std::nullopt;
  const bool has_adaptation_field = (bytes[3] & 0x20) != 0;
  const bool has_payload = (bytes[3] & 0x10) != 0;
  const size_t header_size = has_adaptation_field ? 5 + bytes[4] : 4;
  return TsPacket{.pid = static_cast<uint32_t>((bytes[1] & 0x1f) << 8 | bytes[2]),
                  .starts_payload = has_payload && (bytes[1] & 0x40) != 0,
                  .is_random_access = header_size > 5 && (bytes[5] & 0x40) != 0,
                  .has_error = (bytes[1] & 0x80) != 0,
                  .is_scrambled = has_payload && (bytes[3] & 0xc0) != 0,
                  .continuity_counter = static_cast<uint8_t>(bytes[3] & 0xf),
                  .payload = has_payload && header_size < kTsPacketSize ? bytes.subspan(header_size) : ByteSpan()};
}

std::optional<PesHeader> ParsePesHeader(ByteSpan bytes) {
  if (bytes.size() < 9 || bytes[0] != 0 || bytes[1] != 0 || bytes[2] != 1) return std::nullopt;
  const size_t length = bytes[4] << 8 | bytes[5];
  PesHeader header{.stream_id = bytes[3],
                   .is_scrambled = bytes[6] >> 6 == 2 && (bytes[6] & 0x30) != 0,
                   .header_size = size_t{9} + bytes[8],
                   .packet_size = length == 0 ? 0 : length + 6};
  if (bytes.size() < header.header_size) return std::nullopt;
  if ((bytes[7] & 0x80) == 0 || header.header_size < 14) return header;
  const int64_t pts = ReadTimestamp(bytes.subspan(9));
  header.dts = (bytes[7] & 0x40) != 0 && header.header_size >= 19 ? ReadTimestamp(bytes.subspan(14)) : pts;
  header.composition_offset = static_cast<int32_t>(SubtractTimestamps(pts, *header.dts));
  return header;
}

PesReader::Output PesReader::AddPacket(const TsPacket& packet) {
  if (packet.starts_payload) header_bytes_.clear();
  if (!packet.starts_payload && header_bytes_.empty()) return {.payload = packet.payload};
  const size_t previous_size = header_bytes_.size();
  header_bytes_ += AsText(packet.payload);
  const std::optional<PesHeader> header = ParsePesHeader(AsBytes(header_bytes_));
  const bool may_be_header = std::string_view("\0\0\1", 3).starts_with(std::string_view(header_bytes_).substr(0, 3));
  if (!header && may_be_header) return {};
  header_bytes_.clear();
  return {header, packet.payload.subspan(header ? header->header_size - previous_size : 0)};
}

std::string WritePes(uint32_t pid, bool is_video, ByteSpan payload, uint32_t stride) {
  constexpr size_t kMaxPayloadSize = kTsPacketSize - 4;
  const size_t length = is_video ? 0 : 3 + payload.size();  // Only video may leave it unstated.
  std::string pes = {
      0, 0, 1, is_video ? '\xe0' : '\xc0', static_cast<char>(length >> 8), static_cast<char>(length), '\x80', 0, 0};
  pes += AsText(payload);
  std::string packets;
  for (size_t offset = 0; offset < pes.size(); offset += kMaxPayloadSize) {
    const std::string chunk = pes.substr(offset, kMaxPayloadSize);
    const size_t padding_size = kMaxPayloadSize - chunk.size();
    std::string packet = {static_cast<char>(kSyncByte),
                          static_cast<char>((offset == 0 ? 0x40 : 0) | pid >> 8),
                          static_cast<char>(pid),
                          static_cast<char>((padding_size > 0 ? 0x30 : 0x10) | offset / kMaxPayloadSize % 16),
                          static_cast<char>(padding_size - 1),
                          0};
    packet.resize(4 + padding_size, '\xff');
    packets.append(GetPrefixSize(stride), '\0')
        .append(packet)
        .append(chunk)
        .append(stride - kTsPacketSize - GetPrefixSize(stride), '\0');
  }
  return packets;
}

}  // namespace stripecast
