#pragma once

#include <string>
#include <string_view>

namespace stripecast {

bool IsValidUtf8(std::string_view text);

// Returns the likeliest encoding of `text`, which is not UTF-8. `language` is an ISO 639 code, or empty.
std::string GuessLegacyEncoding(std::string_view text, const std::string& language);

// `encoding` is one of ICU's names.
std::string ConvertToUtf8(std::string_view text, const std::string& encoding);

// If `text` has a byte order mark, returns it in UTF-8 without the mark; otherwise unchanged.
std::string DecodeByteOrderMark(std::string_view text);

}  // namespace stripecast
