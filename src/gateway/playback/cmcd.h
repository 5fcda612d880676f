#pragma once

#include <optional>
#include <string_view>

#include "base/time.h"

namespace stripecast {

// What a player states with a request for a segment, in Common Media Client Data (CTA-5004).
struct Cmcd {
  // `text` is the query parameter CMCD, or the CMCD headers joined by commas. Returns nothing without a valid `bl` or
  // `su`. Other malformed values and unknown keys are ignored, as the specification requires.
  static std::optional<Cmcd> Parse(std::string_view text);

  // Shaka Player omits an empty buffer, but a page may also have turned the key off.
  std::optional<Duration> buffer_length;  // bl; of version 2's list, the longest.
  double playback_rate = 1;               // pr
  bool is_waiting = false;                // su: for a start, a seek or a stall.
  bool has_starved = false;               // bs: since the previous request. Some players also set it for a seek.
};

}  // namespace stripecast
