#include "media/codecs/caption_scanner.h"

#include <utility>

#include "media/mp4/box.h"
#include "media/mpegts/elementary_stream.h"

namespace stripecast {
namespace {

size_t ReadSeiNumber(ByteReader& reader) {
  size_t sum = 0;
  for (uint64_t byte = 0xff; byte == 0xff; sum += byte) byte = reader.ReadInteger(1);
  return sum;
}

}  // namespace

void CaptionScanner::ScanSei(ByteSpan payload) {
  constexpr size_t kRegisteredUserData = 4;
  constexpr uint64_t kAtscProviderCode = 0xb50031;
  const std::string unescaped = RemoveEmulationPrevention(payload);
  for (ByteReader reader(AsBytes(unescaped)); reader.remainder().size() > 2;) {
    const size_t type = ReadSeiNumber(reader);
    ByteReader message(reader.ReadBytes(ReadSeiNumber(reader)));
    if (type == kRegisteredUserData && message.ReadInteger(3) == kAtscProviderCode) ScanUserData(message.remainder());
  }
}

// Frames arrive in decode order, so a CEA-708 packet is read only as far as the frame in which it starts.
void CaptionScanner::ScanUserData(ByteSpan user_data) {
  constexpr uint8_t kValidFlag = 4;
  constexpr size_t kPacketData = 2;
  constexpr size_t kPacketStart = 3;
  ByteReader reader(user_data);
  if (AsText(reader.ReadBytes(5)) != "GA94\3") return;
  std::string packet;
  for (uint64_t count = reader.ReadInteger(2) >> 8 & 0x1f; count > 0; --count) {
    const ByteSpan triple = reader.ReadBytes(3);
    if (triple.empty() || (triple[0] & kValidFlag) == 0) continue;
    const size_t type = triple[0] & 3;
    if (type < kPacketData) ScanBytePair(type, triple[1] & 0x7f, triple[2] & 0x7f);
    if (type == kPacketStart) ScanPacket(AsBytes(std::exchange(packet, "")));
    if (type == kPacketStart || (type == kPacketData && !packet.empty())) packet += AsText(triple.subspan(1));
  }
  ScanPacket(AsBytes(packet));
}

void CaptionScanner::ScanBytePair(size_t field, uint8_t first, uint8_t second) {
  uint32_t& channel = current_channels_[field];
  if (first >= 0x20) {  // Characters.
    if (channel != 0) cea608_channels_.insert(channel);
  } else if (first >= 0x10) {  // A control code.
    const bool starts_text_mode = (first & 0x16) == 0x14 && (second == 0x2a || second == 0x2b);
    channel = starts_text_mode ? 0 : 1 + 2 * field + (first >> 3 & 1);
  } else if (first != 0) {  // Extended data services.
    channel = 0;
  }
}

void CaptionScanner::ScanPacket(ByteSpan packet) {
  constexpr uint64_t kExtendedService = 7;
  ByteReader reader(packet);
  const size_t word_count = ((reader.ReadInteger(1) - 1) & 0x3f) + 1;
  reader = ByteReader(reader.remainder().first(std::min(2 * word_count - 1, reader.remainder().size())));
  while (const uint64_t header = reader.ReadInteger(1)) {
    const uint64_t service = header >> 5 == kExtendedService ? reader.ReadInteger(1) & 0x3f : header >> 5;
    if (service != 0 && (header & 0x1f) != 0) cea708_services_.insert(service);
    reader.SkipBytes(header & 0x1f);
  }
}

}  // namespace stripecast
