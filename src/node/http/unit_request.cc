#include "node/http/unit_request.h"

#include <absl/strings/match.h>

#include <boost/url/parse.hpp>
#include <charconv>
#include <limits>
#include <vector>

#include "base/quote.h"
#include "erasure/timeline.h"

namespace stripecast {
namespace {

// Bounds the client's text in an error message.
constexpr size_t kMaxQuotedLength = 64;

template <typename Integer>
Result<> ParseInteger(std::string_view name, std::string_view text, Integer& value) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error == std::errc() && end == text.end()) return {};
  return MakeError(ErrorCode::kInvalidArgument, "invalid {} {}: expected a decimal integer from 0 to {}", name,
                   QuoteText(text.substr(0, kMaxQuotedLength)), std::numeric_limits<Integer>::max());
}

// Returns nullopt for another range unit and for several ranges, which RFC 9110 lets a server ignore.
Result<std::optional<RangeHeader>> ParseRangeHeader(std::string_view header) {
  constexpr std::string_view kPrefix = "bytes=";
  if (!absl::StartsWithIgnoreCase({header.data(), header.size()}, kPrefix.data()) || header.contains(','))
    return std::nullopt;
  const std::string_view text = header.substr(kPrefix.size());
  const size_t dash_index = text.find('-');
  RangeHeader range;
  const auto parse_bound = [](std::string_view digits, std::optional<uint64_t>& bound) {
    return digits.empty() || ParseInteger("offset", digits, bound.emplace()).has_value();
  };
  if (dash_index == std::string_view::npos || text == "-" || !parse_bound(text.substr(0, dash_index), range.first) ||
      !parse_bound(text.substr(dash_index + 1), range.last) || (range.last && range.first > range.last)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "invalid Range {}: expected bytes=FIRST-, bytes=FIRST-LAST or bytes=-LENGTH",
                     QuoteText(header.substr(0, kMaxQuotedLength)));
  }
  return range;
}

Result<> ParseQuery(const boost::urls::url_view& url, UnitRequest& request) {
  for (const auto& parameter : url.params()) {
    if (parameter.value.empty()) continue;
    if (parameter.key == "avoid") {
      if (auto parsed = ParseInteger("avoid", parameter.value, request.avoided_slots); !parsed) return parsed;
    } else if (parameter.key == "deadline_ms") {
      uint32_t deadline_ms = 0;
      if (auto parsed = ParseInteger("deadline_ms", parameter.value, deadline_ms); !parsed) return parsed;
      request.deadline = std::chrono::milliseconds(deadline_ms);
    }
  }
  return {};
}

}  // namespace

std::optional<UnitByteRange> RangeHeader::Resolve(size_t length) const {
  const size_t last_value = last.value_or(length);
  const UnitByteRange range = first ? UnitByteRange{*first, last_value < length ? last_value + 1 : length}
                                    : UnitByteRange{length - std::min(last_value, length), length};
  return range.begin < range.end ? std::optional(range) : std::nullopt;
}

Result<UnitRequest> UnitRequest::Parse(std::string_view target, std::string_view range_header) {
  // A proxy may send the absolute form (RFC 9112, section 3.2.2).
  const auto url =
      target.starts_with('/') ? boost::urls::parse_origin_form(target) : boost::urls::parse_absolute_uri(target);
  if (!url) return MakeError(ErrorCode::kInvalidArgument, "the request target is not a percent-encoded path");
  if (url->segments().size() != 4 || url->segments().front() != "units") {
    return MakeError(ErrorCode::kNotFound, "this port serves only /units/TICKET/TRACK/UNIT");
  }
  std::vector<std::string> segments(url->segments().begin(), url->segments().end());
  UnitRequest request{.ticket = std::move(segments[1])};
  const std::optional<TrackName> track = ParseTrackName(segments[2]);
  if (!track) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "invalid TRACK {}: expected a track id, RENDITION.TRACK.VERSION or RENDITION",
                     QuoteText(segments[2].substr(0, kMaxQuotedLength)));
  }
  request.track = *track;
  if (const auto parsed = ParseInteger("UNIT", segments[3], request.unit); !parsed) return ForwardError(parsed);
  if (const auto parsed = ParseQuery(*url, request); !parsed) return ForwardError(parsed);
  const auto range = ParseRangeHeader(range_header);
  if (!range) return ForwardError(range);
  request.range = *range;
  return request;
}

Priority RequestUrgency::GetPriority(TimePoint now) const {
  if (now < demotion_end_time || (deadline && arrival_time + *deadline - now > kViewerBuffer))
    return {WorkClass::kExcess, now, admission_time};
  if (!deadline) return {WorkClass::kStartup, arrival_time, admission_time};
  return {WorkClass::kScheduled, std::max(arrival_time + std::max(*deadline, kMinRequestDeadline), min_deadline),
          admission_time};
}

}  // namespace stripecast
