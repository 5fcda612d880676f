#pragma once

#include <cstdint>

namespace stripecast {

// What a node tells its group's owner about one connected viewer, as a byte of ViewerList.states.
struct ViewerState {
  static constexpr ViewerState Decode(char code) {
    const uint32_t bits = static_cast<uint8_t>(code);
    return {(bits & 1) != 0, bits >> 1};
  }
  [[nodiscard]] constexpr char Encode() const { return static_cast<char>((is_paused ? 1 : 0) | mirror_level << 1); }

  bool is_paused = false;
  uint32_t mirror_level = 0;
};

}  // namespace stripecast
