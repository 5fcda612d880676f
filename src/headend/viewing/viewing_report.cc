#include "headend/viewing/viewing_report.h"

#include <algorithm>
#include <tuple>

#include "base/quote.h"
#include "headend/accounts/account_streams.h"
#include "protocol/viewing_meter.h"

namespace stripecast {
namespace {

constexpr absl::CivilDay kFirstDay(1970, 1, 1);

absl::CivilDay GetDay(Duration unix_time) { return kFirstDay + (unix_time / 24h); }
bool ContainsDay(DayRange range, absl::CivilDay day) { return range.from <= day && day <= range.to; }
double ConvertToSeconds(int64_t milliseconds) { return static_cast<double>(milliseconds) / 1000; }

Result<absl::CivilDay> ParseDay(std::string_view parameter, std::string_view text, absl::CivilDay default_day) {
  if (text.empty()) return default_day;
  if (absl::CivilDay day; absl::ParseCivilTime(std::string(text), &day) && absl::FormatCivilTime(day) == text)
    return day;
  return MakeError(ErrorCode::kInvalidArgument, "the parameter \"{}\" is {}; expected a date such as 2027-01-31",
                   parameter, QuoteText(text));
}

// Returns the viewing of `record` with only the days of `range`.
proto::Viewing SelectViewing(const proto::StreamRecord& record, DayRange range, WallTime now) {
  proto::Viewing viewing = record.viewing();
  if (record.may_be_stale() && viewing.days().empty()) {
    // It may have played since its copy, so it must not be missing without a mark.
    viewing.set_start_unix_s(record.update_unix_ms() / 1000);
    viewing.set_sample_unix_ms(record.update_unix_ms());
    viewing.add_days()->set_day(GetUpdateTime(record).time_since_epoch() / 24h);
    viewing.mutable_days(0)->set_title_version(record.ticket().title_version());
  }
  SettleEstimate(now, viewing);
  auto& days = *viewing.mutable_days();
  const auto is_outside = [range](const proto::ViewingDay& day) { return !ContainsDay(range, kFirstDay + day.day()); };
  days.erase(std::remove_if(days.begin(), days.end(), is_outside), days.end());
  return viewing;
}

}  // namespace

Result<DayRange> ParseDayRange(std::string_view from, std::string_view to, WallTime now) {
  const absl::CivilDay first_complete_day = GetDay(now.time_since_epoch() - kPositionRetention) + 1;
  const auto from_day = ParseDay("from", from, first_complete_day);
  if (!from_day) return ForwardError(from_day);
  const auto to_day = ParseDay("to", to, GetDay(now.time_since_epoch()));
  if (!to_day) return ForwardError(to_day);
  if (std::min(*from_day, *to_day) < first_complete_day) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "cannot report on {}: viewing records are kept for {} days, so the first complete day is {}",
                     absl::FormatCivilTime(std::min(*from_day, *to_day)), kPositionRetention / 24h,
                     absl::FormatCivilTime(first_complete_day));
  }
  if (*to_day < *from_day) {
    return MakeError(ErrorCode::kInvalidArgument, R"(the parameter "from" is {}, which is after "to", {})",
                     absl::FormatCivilTime(*from_day), absl::FormatCivilTime(*to_day));
  }
  return DayRange{*from_day, *to_day};
}

std::optional<Json> DescribeViewing(const proto::StreamRecord& record, DayRange range, WallTime now) {
  const proto::Viewing viewing = SelectViewing(record, range, now);
  if (viewing.days().empty()) return std::nullopt;
  int64_t reported_ms = 0;
  int64_t estimated_ms = 0;
  for (const proto::ViewingDay& day : viewing.days()) {
    reported_ms += day.reported_ms();
    estimated_ms += day.estimated_ms();
  }
  const bool is_estimated = estimated_ms > 0 || (reported_ms == 0 && viewing.kind() >= proto::ViewingSample::SEGMENT);
  return std::make_optional(Json{{"stream_id", FormatId(GetStreamId(record))},
                                 {"account", record.ticket().account()},
                                 {"title_id", FormatId(TitleId{record.ticket().title_id()})},
                                 {"title_version", viewing.days().rbegin()->title_version()},
                                 {"start_unix_s", viewing.start_unix_s()},
                                 {"end_unix_s", viewing.sample_unix_ms() / 1000},
                                 {"watched_s", ConvertToSeconds(reported_ms + estimated_ms)},
                                 {"estimated_s", ConvertToSeconds(estimated_ms)},
                                 {"source", is_estimated ? "estimated" : "reported"},
                                 {"is_active", IsStreamActive(record)},
                                 {"is_stale", record.may_be_stale()}});
}

void ViewingTotals::AddStream(const proto::StreamRecord& record) {
  const proto::Viewing viewing = SelectViewing(record, range_, now_);
  const auto get_total = [&](absl::CivilDay day) -> Total& {
    const TitleId title_id{record.ticket().title_id()};
    title_ids_.insert(title_id);
    return totals_[{GetPeriod(day).from, title_id}];
  };
  for (const proto::ViewingDay& day : viewing.days()) {
    Total& total = get_total(kFirstDay + day.day());
    total.reported_ms += day.reported_ms();
    total.estimated_ms += day.estimated_ms();
    total.is_stale |= record.may_be_stale();
  }
  if (const absl::CivilDay start_day = GetDay(viewing.start_unix_s() * 1s); ContainsDay(range_, start_day))
    ++get_total(start_day).stream_count;
}

void ViewingTotals::VisitRows(const TitleNames& names, const std::function<void(Json)>& visit) const {
  std::vector<std::tuple<absl::CivilDay, std::string_view, TitleId>> order;
  order.reserve(totals_.size());
  for (const auto& [key, total] : totals_) order.emplace_back(key.first, names.at(key.second), key.second);
  std::ranges::sort(order);
  for (const auto& [day, name, title_id] : order) {
    const Total& total = totals_.at({day, title_id});
    visit({{"from", absl::FormatCivilTime(day)},
           {"to", absl::FormatCivilTime(GetPeriod(day).to)},
           {"title_id", FormatId(title_id)},
           {"stream_count", total.stream_count},
           {"watched_s", ConvertToSeconds(total.reported_ms + total.estimated_ms)},
           {"reported_s", ConvertToSeconds(total.reported_ms)},
           {"estimated_s", ConvertToSeconds(total.estimated_ms)},
           {"is_stale", total.is_stale},
           {"title", name}});
  }
}

DayRange ViewingTotals::GetPeriod(absl::CivilDay day) const {
  if (period_ == Period::kDay) return {day, day};
  if (period_ == Period::kRange) return range_;
  const absl::CivilMonth month(day);
  return {std::max(range_.from, absl::CivilDay(month)), std::min(range_.to, absl::CivilDay(month + 1) - 1)};
}

}  // namespace stripecast
