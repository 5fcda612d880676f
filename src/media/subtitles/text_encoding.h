#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace stripecast {

// What ConvertLegacyTexts has assumed.
struct LegacyConversion {
  size_t text_count = 0;
  std::string encoding;
};

// Converts those of `texts` that are not UTF-8 from their likeliest encoding. `language` is a language tag, or empty.
// Call it before parsing any markup, because the second byte of a double-byte character can equal a brace, a backslash
// or a vertical bar.
LegacyConversion ConvertLegacyTexts(std::span<std::string> texts, const std::string& language);

// Splits `text` at CR LF, LF and CR.
std::vector<std::string> SplitTextLines(const std::string& text);

// If `text` has a byte order mark, returns it in UTF-8 without the mark; otherwise unchanged.
std::string DecodeByteOrderMark(std::string_view text);

}  // namespace stripecast
