#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace stripecast {

// Writes a line to standard output, and throws if that fails.
void PrintLine(std::string_view text);
// Writes a line to standard error.
void PrintDiagnostic(std::string_view text);

// Replaces control characters by escapes such as \x1b, so that user text cannot drive a terminal.
std::string EscapeControlCharacters(std::string_view text);
// Returns the escaped `text` in double quotes.
std::string QuoteText(std::string_view text);

// Such as "3.1 GiB".
std::string FormatBytes(double byte_count);
// Such as "1:02:03" or "0:45".
std::string FormatDuration(double seconds);

// Appends `path`, which starts with a slash, to the URL of a server.
std::string JoinUrl(std::string_view server_url, const std::string& path);

// The first row is the header.
using Table = std::vector<std::vector<std::string>>;
// Returns the escaped cells in aligned columns, with no final newline.
std::string FormatTable(Table table);

}  // namespace stripecast
