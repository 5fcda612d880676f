#include "gateway/playback/cmcd.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

namespace stripecast {
namespace {

constexpr double kMinPlaybackRate = 1.0 / 16;
constexpr double kMaxPlaybackRate = 16;

// Returns `text` without its quoted strings, which may have commas.
std::string RemoveStrings(std::string_view text) {
  std::string result;
  bool is_quoted = false;
  for (size_t index = 0; index < text.size(); ++index) {
    if (is_quoted && text[index] == '\\') {
      ++index;
    } else if (text[index] == '"') {
      is_quoted = !is_quoted;
    } else if (!is_quoted) {
      result += text[index];
    }
  }
  return result;
}

// `value` is "21300" or "(21300;v 15000;a)".
std::optional<Duration> ParseBufferLength(absl::string_view value) {
  std::optional<Duration> length;
  for (const absl::string_view item : absl::StrSplit(value, absl::ByAnyChar("( )"), absl::SkipEmpty())) {
    uint32_t milliseconds = 0;
    if (!absl::SimpleAtoi(item.substr(0, item.find(';')), &milliseconds)) return std::nullopt;
    length = std::max<Duration>(length.value_or(0s), milliseconds * 1ms);
  }
  return length;
}

}  // namespace

std::optional<Cmcd> Cmcd::Parse(std::string_view text) {
  Cmcd cmcd;
  const std::string members = RemoveStrings(text);
  for (const absl::string_view member : absl::StrSplit(members, ',')) {
    const auto [key, value] = std::pair<absl::string_view, absl::string_view>(
        absl::StrSplit(absl::StripAsciiWhitespace(member), absl::MaxSplits('=', 1)));
    const bool is_true = value.empty() || value == "?1" || value == "true";
    if (key == "bl") cmcd.buffer_length = ParseBufferLength(value);
    if (key == "su") cmcd.is_waiting = is_true;
    if (key == "bs") cmcd.has_starved = is_true;
    if (double rate = 0; key == "pr" && absl::SimpleAtod(value, &rate) && rate >= kMinPlaybackRate)
      cmcd.playback_rate = std::min(rate, kMaxPlaybackRate);
  }
  return cmcd.buffer_length || cmcd.is_waiting ? std::optional(cmcd) : std::nullopt;
}

}  // namespace stripecast
