#pragma once

#include <string>
#include <string_view>

namespace stripecast {

// The syntax of a cue's text.
enum class CueMarkup : uint8_t {
  kWebVtt,
  kHtml,        // HTML's tags and character references, and ASS overrides. Other brackets and braces are text.
  kAss,         // Braces enclose style overrides or a comment.
  kSubRip,      // As kHtml, with the backslash escapes of ASS.
  kDecodedAss,  // As libavcodec converts other formats: as kSubRip, but a backslash also escapes a brace.
};

// Returns the WebVTT cue text that shows `text` literally.
std::string EscapeCueText(std::string_view text);

// Returns WebVTT cue text without its tags. It keeps character references.
std::string RemoveCueTags(std::string_view cue_text);

// Converts `text`, which must be UTF-8, to WebVTT cue text. It keeps italic, bold and underline. Leaves out vector
// drawings, and then sets `has_drawing`.
std::string ConvertToCueText(std::string_view text, CueMarkup markup, bool& has_drawing);

}  // namespace stripecast
