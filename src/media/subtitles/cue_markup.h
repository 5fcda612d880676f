#pragma once

#include <string>
#include <string_view>

namespace stripecast {

// The syntax of a cue's text.
enum class CueMarkup : uint8_t {
  kWebVtt,
  kAss,         // Braces enclose style overrides or a comment.
  kDecodedAss,  // As libavcodec converts other formats: braces are text unless a backslash follows the first.
  kSubRip,      // As kDecodedAss, with HTML-like tags. Angle brackets around anything else are text.
};

// Converts `text`, which must be UTF-8, to WebVTT cue text. It keeps italic, bold and underline. Leaves out vector
// drawings, and then sets `has_drawing`.
std::string ConvertToCueText(std::string_view text, CueMarkup markup, bool& has_drawing);

}  // namespace stripecast
