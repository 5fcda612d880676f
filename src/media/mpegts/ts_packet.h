#pragma once

#include <optional>
#include <string>

#include "base/buffer.h"

namespace stripecast {

constexpr size_t kTsPacketSize = 188;
constexpr uint32_t kTsTimescale = 90'000;
constexpr int64_t kTsWrapTicks = int64_t{1} << 33;
// A larger step between two timestamps is no frame duration.
constexpr int64_t kMaxTsStep = int64_t{10} * kTsTimescale;
// The frame duration until one is known: that of 25 Hz.
constexpr int64_t kDefaultTsStep = 3600;
constexpr uint32_t kTsStrides[] = {188, 192, 204};
constexpr size_t kFramingProbeSize = 16 << 10;
// That of a packet with a PCR. A muxer pads the last packet of a frame, unless the frame happens to fill it.
constexpr size_t kMinUnpaddedPayloadSize = 176;

// Where the packets are in a file. M2TS adds 4 bytes before each packet, and DVB captures may add 16 after it.
struct TsFraming {
  uint32_t first_offset = 0;
  uint32_t stride = kTsPacketSize;
};

// `file_start` is the first few kilobytes of a file.
std::optional<TsFraming> DetectTsFraming(ByteSpan file_start);

struct TsPacket {
  uint32_t pid = 0;
  bool starts_payload = false;
  bool is_random_access = false;
  bool has_error = false;  // The receiver could not correct it, so any other field may be wrong.
  bool is_scrambled = false;
  uint8_t continuity_counter = 0;
  ByteSpan payload;
};

// `bytes` has the size of one stride. Returns nullopt if the sync byte is missing.
std::optional<TsPacket> ParseTsPacket(ByteSpan bytes);

struct PesHeader {
  [[nodiscard]] bool is_video() const { return stream_id >> 4 == 0xe; }
  [[nodiscard]] bool is_audio() const { return stream_id >> 5 == 6; }
  // AC-3, DTS and Opus, but also subtitles and metadata.
  [[nodiscard]] bool is_private() const { return stream_id == 0xbd || stream_id == 0xfd; }

  uint8_t stream_id = 0;
  bool is_scrambled = false;
  size_t header_size = 0;
  size_t packet_size = 0;      // Includes the header; 0 if the packet ends only where the next one starts.
  std::optional<int64_t> dts;  // 33 bits. Equal to the PTS if only that is coded.
  int32_t composition_offset = 0;
};

// Returns nullopt unless `bytes` starts with a complete PES header.
std::optional<PesHeader> ParsePesHeader(ByteSpan bytes);

// `header` is that of the PES packet that starts in `packet`, if any.
inline bool IsScrambled(const TsPacket& packet, const std::optional<PesHeader>& header) {
  return !packet.has_error && (packet.is_scrambled || (header && header->is_scrambled));
}

// Separates the PES headers of one PID from their payloads. It may start inside a PES packet.
class PesReader {
 public:
  struct Output {
    std::optional<PesHeader> header;  // If the packet completes one.
    ByteSpan payload;                 // Valid while the packet is, until the next call.
  };

  Output AddPacket(const TsPacket& packet);

 private:
  std::string header_bytes_;  // Of a header that spans packets.
};

// Returns the packets of a PES packet without a timestamp.
std::string WritePes(uint32_t pid, bool is_video, ByteSpan payload, uint32_t stride);

// Returns `minuend - subtrahend` for 33-bit timestamps that may have wrapped.
constexpr int64_t SubtractTimestamps(int64_t minuend, int64_t subtrahend) { return (minuend - subtrahend) << 31 >> 31; }

}  // namespace stripecast
