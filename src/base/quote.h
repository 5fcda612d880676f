#pragma once

#include <string>
#include <string_view>

namespace stripecast {

// Returns `text` in double quotes for a message, with quotes and control characters escaped, and invalid UTF-8
// replaced. Use it instead of the debug format of fmt 9, which ends the process if the text ends inside a character.
std::string QuoteText(std::string_view text);

}  // namespace stripecast
