#include "cli/commands/text_format.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <cmath>

#include "cli/config/files.h"

namespace stripecast {

void PrintLine(std::string_view text) {
  WriteToDescriptor(STDOUT_FILENO, fmt::format("{}\n", text), "standard output");
}

void PrintDiagnostic(std::string_view text) { std::fputs(fmt::format("{}\n", text).c_str(), stderr); }

std::string EscapeControlCharacters(std::string_view text) {
  std::string escaped;
  for (const char character : text) {
    escaped += absl::ascii_iscntrl(character) ? fmt::format("\\x{:02x}", character) : std::string(1, character);
  }
  return escaped;
}

std::string QuoteText(std::string_view text) { return fmt::format("\"{}\"", EscapeControlCharacters(text)); }

std::string FormatBytes(double byte_count) {
  constexpr std::array kUnits = {"B", "KiB", "MiB", "GiB", "TiB", "PiB"};
  size_t unit_index = 0;
  for (; byte_count >= 1024 && unit_index + 1 < kUnits.size(); ++unit_index) byte_count /= 1024;
  return fmt::format("{:.{}f} {}", byte_count, unit_index == 0 ? 0 : 1, kUnits[unit_index]);
}

std::string FormatDuration(double seconds) {
  const int64_t total = std::llround(seconds);
  if (total < 3600) return fmt::format("{}:{:02}", total / 60, total % 60);
  return fmt::format("{}:{:02}:{:02}", total / 3600, total / 60 % 60, total % 60);
}

std::string JoinUrl(std::string_view server_url, const std::string& path) {
  if (server_url.ends_with('/')) server_url.remove_suffix(1);
  return std::string(server_url) + path;
}

std::string FormatTable(Table table) {
  std::vector<size_t> widths(table.front().size());
  for (auto& row : table) {
    for (size_t column = 0; column < row.size(); ++column) {
      row[column] = EscapeControlCharacters(row[column]);
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::vector<std::string> lines;
  for (const auto& row : table) {
    std::string& line = lines.emplace_back();
    for (size_t column = 0; column < row.size(); ++column) line += fmt::format("{:{}}  ", row[column], widths[column]);
    absl::StripTrailingAsciiWhitespace(&line);
  }
  return fmt::to_string(fmt::join(lines, "\n"));
}

}  // namespace stripecast
