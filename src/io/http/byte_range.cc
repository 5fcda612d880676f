#include "io/http/byte_range.h"

#include <absl/strings/match.h>

#include <charconv>

#include "base/quote.h"

namespace stripecast {
namespace {

// Bounds the client's text in an error message.
constexpr size_t kMaxQuotedLength = 64;

}  // namespace

Result<std::optional<RangeHeader>> RangeHeader::Parse(std::string_view header) {
  constexpr std::string_view kPrefix = "bytes=";
  if (!absl::StartsWithIgnoreCase({header.data(), header.size()}, kPrefix.data()) || header.contains(','))
    return std::nullopt;
  const std::string_view text = header.substr(kPrefix.size());
  const size_t dash_index = text.find('-');
  RangeHeader range;
  const auto parse_bound = [](std::string_view digits, std::optional<uint64_t>& bound) {
    if (digits.empty()) return true;
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), bound.emplace());
    return error == std::errc() && end == digits.end();
  };
  if (dash_index == std::string_view::npos || text == "-" || !parse_bound(text.substr(0, dash_index), range.first) ||
      !parse_bound(text.substr(dash_index + 1), range.last) || (range.last && range.first > range.last)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "invalid Range {}: expected bytes=FIRST-, bytes=FIRST-LAST or bytes=-LENGTH",
                     QuoteText(header.substr(0, kMaxQuotedLength)));
  }
  return range;
}

std::optional<BodyRange> RangeHeader::Resolve(size_t length) const {
  const size_t last_value = last.value_or(length);
  const BodyRange range = first ? BodyRange{*first, last_value < length ? last_value + 1 : length}
                                : BodyRange{length - std::min(last_value, length), length};
  return range.begin < range.end ? std::optional(range) : std::nullopt;
}

}  // namespace stripecast
