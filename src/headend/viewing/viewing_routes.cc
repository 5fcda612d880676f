#include "headend/viewing/viewing_routes.h"

#include <absl/strings/numbers.h>

#include "base/quote.h"
#include "base/task_completion.h"
#include "headend/cluster/command_order.h"
#include "headend/viewing/viewing_report.h"
#include "protocol/csv.h"
#include "protocol/viewing_columns.h"

namespace stripecast {
namespace {

// A page ends with the first bucket that reaches it.
constexpr size_t kPageRowCount = 10'000;

Result<ViewingTotals::Period> ParsePeriod(std::string_view text) {
  using enum ViewingTotals::Period;
  if (text.empty() || text == "range") return kRange;
  if (text == "day") return kDay;
  if (text == "month") return kMonth;
  return MakeError(ErrorCode::kInvalidArgument, "the parameter \"period\" is {}; expected day, month or range",
                   QuoteText(text));
}

}  // namespace

ViewingRoutes::ViewingRoutes(HeadendContext headend, StreamContext context, StreamRouter& router, ShardClient& shards,
                             AccountDirectory& directory)
    : context_(context), router_(router), shards_(shards), directory_(directory) {
  const auto add_route = [&](const ApiEndpoint& endpoint, auto handler) {
    headend.api.AddRoute("GET", endpoint, Role::kBackend, [this, handler](const ApiCall& call) {
      Completion<> report_failure = [call](const Result<>& result) {
        if (!result) call.Fail(ForwardError(result));
      };
      calls_.AddTask(ReportCompletion(std::invoke(handler, this, call), std::move(report_failure)));
    });
  };
  add_route({"/v1/viewings", {}, {"from", "to", "title", "account", QueryParameter::MakePossiblyEmpty("after")}},
            &ViewingRoutes::ListViewings);
  add_route({"/v1/viewing-totals", {}, {"from", "to", "title", "account", "period", "format"}},
            &ViewingRoutes::ListTotals);
}

Task<> ViewingRoutes::ListViewings(ApiCall call) {
  const WallTime now = context_.loop.GetWallTime();
  const auto range = ParseDayRange(call.GetParameter("from"), call.GetParameter("to"), now);
  if (!range) co_return ForwardError(range);
  uint32_t first_bucket = 0;
  if (const std::string after = call.GetParameter("after");
      !after.empty() && (!absl::SimpleAtoi(after, &first_bucket) || first_bucket >= kBucketCount)) {
    co_return MakeError(ErrorCode::kInvalidArgument, R"(the parameter "after" is {}; expected a page's "next_after")",
                        QuoteText(after));
  }
  Json page;
  Json& rows = page["viewings"] = Json::array();
  const auto add_row = [&](const proto::StreamRecord& record) {
    if (std::optional<Json> row = DescribeViewing(record, *range, now)) rows.push_back(std::move(*row));
    return rows.size() < kPageRowCount;
  };
  const auto next_bucket = co_await VisitStreams(call, first_bucket, add_row);
  if (!next_bucket) co_return ForwardError(next_bucket);
  const Result<> named = co_await AddTitleNames(rows);
  if (!named) co_return named;
  page["next_after"] = *next_bucket < kBucketCount ? std::to_string(*next_bucket) : "";
  call.Reply(std::move(page));
  co_return {};
}

Task<> ViewingRoutes::ListTotals(ApiCall call) {
  const WallTime now = context_.loop.GetWallTime();
  const auto range = ParseDayRange(call.GetParameter("from"), call.GetParameter("to"), now);
  if (!range) co_return ForwardError(range);
  const auto period = ParsePeriod(call.GetParameter("period"));
  if (!period) co_return ForwardError(period);
  const std::string format = call.GetParameter("format");
  if (!format.empty() && format != "json" && format != "csv") {
    co_return MakeError(ErrorCode::kInvalidArgument, "the parameter \"format\" is {}; expected json or csv",
                        QuoteText(format));
  }
  ViewingTotals totals(*range, *period, now);
  const auto add_stream = [&totals](const proto::StreamRecord& record) {
    totals.AddStream(record);
    return true;
  };
  const auto scanned = co_await VisitStreams(call, /*first_bucket=*/0, add_stream);
  if (!scanned) co_return ForwardError(scanned);
  Json response;
  Json& rows = response["totals"] = totals.ListRows();
  const Result<> named = co_await AddTitleNames(rows);
  if (!named) co_return named;
  std::stable_sort(rows.begin(), rows.end(), [](const Json& left, const Json& right) {
    return std::tie(left.at("from"), left.at("title")) < std::tie(right.at("from"), right.at("title"));
  });
  if (format != "csv") {
    call.Reply(std::move(response));
    co_return {};
  }
  HttpResponse file;
  file.headers["content-type"] = "text/csv; charset=utf-8";
  file.body =
      Buffer::CopyFrom(AsBytes(FormatCsvHeader(kViewingTotalColumns) + FormatCsvRows(kViewingTotalColumns, rows)));
  call.SendResponse(std::move(file));
  co_return {};
}

Task<uint32_t> ViewingRoutes::VisitStreams(ApiCall call, uint32_t first_bucket,
                                           std::function<bool(const proto::StreamRecord&)> visit) {
  uint64_t title_id = 0;
  if (const std::string name = call.GetParameter("title"); !name.empty()) {
    Result<> confirmed;
    if (context_.catalog.FindByName(name) == nullptr) confirmed = co_await router_.ConfirmCatalog();
    if (!confirmed) co_return ForwardError(confirmed);
    // A deleted title keeps its record, and its viewings.
    const proto::TitleRecord* title = context_.catalog.FindByName(name);
    if (title == nullptr) co_return context_.catalog.ExplainMissingTitle(name);
    title_id = title->title_id();
  }
  const auto is_selected = [title_id, account = call.GetParameter("account")](const proto::Ticket& ticket) {
    return (title_id == 0 || ticket.title_id() == title_id) && (account.empty() || ticket.account() == account);
  };
  ViewingScan scan(context_, shards_, directory_, first_bucket, is_selected);
  for (bool needs_more = true; needs_more && scan.next_bucket() < kBucketCount;) {
    if (const Result<> awaited = CheckClientWaits(call); !awaited) co_return ForwardError(awaited);
    const auto records = co_await scan.ReadStreams();
    if (!records) co_return ForwardError(records);
    for (const proto::StreamRecord& record : *records) needs_more = visit(record);
  }
  co_return scan.next_bucket();
}

Task<> ViewingRoutes::AddTitleNames(Json& rows) {
  const auto look_up_title = [this](const Json& row) {
    return context_.catalog.LookUpTitle(ParseId<TitleId>(row.at("title_id").get<std::string>()).value());
  };
  if (!std::ranges::all_of(rows, [&](const Json& row) { return look_up_title(row).has_value(); })) {
    const Result<> confirmed = co_await router_.ConfirmCatalog();
    if (!confirmed) co_return confirmed;
  }
  for (Json& row : rows) {
    const auto title = look_up_title(row);
    if (!title && title.error().code != ErrorCode::kNotFound) co_return ForwardError(title);
    row["title"] = title ? (*title)->name() : "";
  }
  co_return {};
}

}  // namespace stripecast
