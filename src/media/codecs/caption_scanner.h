#pragma once

#include <array>
#include <set>
#include <string>

#include "base/buffer.h"

namespace stripecast {

// Finds the CEA-608 channels and CEA-708 services that are in use in ATSC A/53 caption data. Broadcasts carry that data
// in every frame, as padding, also if they have no captions.
class CaptionScanner {
 public:
  // `payload` is an SEI NAL unit of H.264 or HEVC, without its header.
  void ScanSei(ByteSpan payload);
  // `user_data` starts with its four-byte identifier.
  void ScanUserData(ByteSpan user_data);

  [[nodiscard]] const std::set<uint32_t>& cea608_channels() const { return cea608_channels_; }
  [[nodiscard]] const std::set<uint32_t>& cea708_services() const { return cea708_services_; }

 private:
  void ScanBytePair(size_t field, uint8_t first, uint8_t second);
  void ScanPacket(ByteSpan packet);

  std::set<uint32_t> cea608_channels_;
  std::set<uint32_t> cea708_services_;
  std::array<uint32_t, 2> current_channels_{};  // For each field; 0 while it carries something else than captions.
};

}  // namespace stripecast
