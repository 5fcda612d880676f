// Turns stream records into the rows of viewing reports. Days are in UTC.
#pragma once

#include <absl/time/civil_time.h>

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "protocol/api_error.h"
#include "protocol/stream_record.h"

namespace stripecast {

// Both days are included.
struct DayRange {
  absl::CivilDay from;
  absl::CivilDay to;
};

// Parses two dates such as 2027-01-31. An empty `from` is the first day whose records are complete at `now`, and an
// earlier one is an error. An empty `to` is today.
Result<DayRange> ParseDayRange(std::string_view from, std::string_view to, WallTime now);

// Returns the row of `record` for the days of `range`, without "title", or nothing if it has no sample in them.
std::optional<Json> DescribeViewing(const proto::StreamRecord& record, DayRange range, WallTime now);

using TitleNames = std::map<TitleId, std::string>;

// Sums the streams by period and title. A stream counts in the period of its start, and each of its seconds in the
// period in which it was played, so the totals of adjacent ranges add up.
class ViewingTotals {
 public:
  enum class Period : uint8_t { kDay, kMonth, kRange };

  ViewingTotals(DayRange range, Period period, WallTime now) : range_(range), period_(period), now_(now) {}

  void AddStream(const proto::StreamRecord& record);
  [[nodiscard]] const std::set<TitleId>& title_ids() const { return title_ids_; }
  // Visits the rows in the order of their periods, and then of their titles' names. `names` has all of title_ids().
  void VisitRows(const TitleNames& names, const std::function<void(Json)>& visit) const;

 private:
  struct Total {
    uint64_t stream_count = 0;
    int64_t reported_ms = 0;
    int64_t estimated_ms = 0;
    bool is_stale = false;
  };

  [[nodiscard]] DayRange GetPeriod(absl::CivilDay day) const;

  DayRange range_;
  Period period_;
  WallTime now_;
  std::map<std::pair<absl::CivilDay, TitleId>, Total> totals_;  // By the first day of the period.
  std::set<TitleId> title_ids_;
};

}  // namespace stripecast
