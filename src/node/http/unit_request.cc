#include "node/http/unit_request.h"

#include <charconv>
#include <limits>
#include <vector>

#include "base/quote.h"
#include "erasure/timeline.h"
#include "io/http/request_target.h"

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

Result<> ParseQuery(const RequestTarget& target, UnitRequest& request) {
  for (const auto& [name, value] : target.parameters) {
    if (value.empty()) continue;
    if (name == "avoid") {
      if (auto parsed = ParseInteger(name, value, request.avoided_slots); !parsed) return parsed;
    } else if (name == "deadline_ms") {
      uint32_t deadline_ms = 0;
      if (auto parsed = ParseInteger(name, value, deadline_ms); !parsed) return parsed;
      request.deadline = std::chrono::milliseconds(deadline_ms);
    }
  }
  return {};
}

}  // namespace

Result<UnitRequest> UnitRequest::Parse(std::string_view target, std::string_view range_header) {
  auto url = ParseRequestTarget(target);
  if (!url) return ForwardError(url);
  std::vector<std::string>& segments = url->segments;
  if (segments.size() != 4 || segments.front() != "units") {
    return MakeError(ErrorCode::kNotFound, "this port serves only /units/TICKET/TRACK/UNIT");
  }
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
  const auto range = RangeHeader::Parse(range_header);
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
