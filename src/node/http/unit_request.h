#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/result.h"
#include "io/http/byte_range.h"
#include "node/scheduling/priority.h"
#include "packaging/track_name.h"
#include "protocol/deadlines.h"

namespace stripecast {

// GET /units/TICKET/TRACK/UNIT?deadline_ms=&avoid=; see docs/unit-requests.md.
struct UnitRequest {
  // `range_header` is empty if the request has none. Fails with kNotFound for another path, and with kInvalidArgument
  // for a malformed value. Other query parameters are ignored, since players add their own.
  static Result<UnitRequest> Parse(std::string_view target, std::string_view range_header);

  std::string ticket;
  TrackName track;  // With a ticket of tracks, a RenditionName is an index in TitleInfo.tracks.
  UnitIndex unit = 0;
  std::optional<Duration> deadline;  // From the request's arrival. A start or a seek has none.
  uint32_t avoided_slots = 0;
  std::optional<RangeHeader> range;
  std::optional<std::string> range_condition;  // The If-Range header.
};

// What a request's priority depends on, apart from the stream's budget.
struct RequestUrgency {
  // Returns the priority that the request claims at `now`. Like a prefetched push, a unit that is due later than a
  // viewer's buffer lasts gets only spare capacity until then, and so does not spend the reservation.
  [[nodiscard]] Priority GetPriority(TimePoint now) const;

  TimePoint arrival_time;
  std::optional<Duration> deadline;
  TimePoint demotion_end_time;  // Until then, the request gets only spare capacity.
  AdmissionTime admission_time = 0;
  TimePoint min_deadline;
};

}  // namespace stripecast
