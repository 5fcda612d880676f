#include "headend/viewing/viewing_routes.h"

#include <absl/strings/numbers.h>

#include "base/quote.h"
#include "base/task_completion.h"
#include "headend/accounts/shard_entry.h"
#include "headend/cluster/command_order.h"
#include "io/loop_tasks.h"
#include "protocol/csv.h"
#include "protocol/viewing_columns.h"

namespace stripecast {
namespace {

// A page ends with the first step of its scan that reaches it.
constexpr size_t kPageRowCount = 10'000;
// Each running report buffers pages of every node, and takes CPU time from the viewers' requests.
constexpr size_t kMaxAccountScanCount = 4;
constexpr size_t kMaxFullScanCount = 2;
// Of the running and the waiting reports.
constexpr size_t kMaxReportCount = 64;
constexpr Duration kRetryDelay = 5s;

Result<ViewingTotals::Period> ParsePeriod(std::string_view text) {
  using enum ViewingTotals::Period;
  if (text.empty() || text == "range") return kRange;
  if (text == "day") return kDay;
  if (text == "month") return kMonth;
  return MakeError(ErrorCode::kInvalidArgument, "the parameter \"period\" is {}; expected day, month or range",
                   QuoteText(text));
}

// A month by day has hundreds of thousands of rows, so only one at a time is a Json value.
std::string FormatTotals(const ViewingTotals& totals, const TitleNames& names, bool is_csv) {
  std::string text = is_csv ? FormatCsvHeader(kViewingTotalColumns) : R"({"totals":[)";
  totals.VisitRows(names, [&](Json row) {
    if (is_csv) {
      text += FormatCsvRows(kViewingTotalColumns, Json::array({std::move(row)}));
      return;
    }
    if (text.back() != '[') text += ',';
    text += SerializeJson(row);
  });
  if (!is_csv) text += "]}";
  return text;
}

}  // namespace

ViewingRoutes::ViewingRoutes(HeadendContext headend, StreamContext context, StreamRouter& router, ShardClient& shards,
                             AccountDirectory& directory)
    : context_(context),
      router_(router),
      shards_(shards),
      directory_(directory),
      account_scans_(context.loop, kMaxAccountScanCount),
      full_scans_(context.loop, kMaxFullScanCount) {
  const auto add_route = [&](const ApiEndpoint& endpoint, auto handler) {
    headend.api.AddRoute("GET", endpoint, Role::kBackend, [this, handler](const ApiCall& call) {
      if (calls_.running_count() >= kMaxReportCount) {
        return call.Fail(MakeError(ErrorCode::kResourceExhausted,
                                   "this head-end has {} viewing reports in progress; retry later", kMaxReportCount),
                         kRetryDelay);
      }
      Completion<> report_failure = [call](const Result<>& result) {
        if (!result) call.Fail(ForwardError(result));
      };
      calls_.AddTask(ReportCompletion(RunReport(call, handler), std::move(report_failure)));
    });
  };
  add_route({"/v1/viewings",
             {},
             {"from", "to", "title", "account", QueryParameter::MakePossiblyEmpty("after")},
             RequestPriority::kBeforeStart},
            &ViewingRoutes::ListViewings);
  add_route(
      {"/v1/viewing-totals", {}, {"from", "to", "title", "account", "period", "format"}, RequestPriority::kBeforeStart},
      &ViewingRoutes::ListTotals);
}

Task<> ViewingRoutes::RunReport(ApiCall call, Task<> (ViewingRoutes::*report)(ApiCall)) {
  Semaphore& scans = call.GetParameter("account").empty() ? full_scans_ : account_scans_;
  const auto permit = co_await scans.Acquire();
  co_return co_await std::invoke(report, this, call);
}

Task<> ViewingRoutes::ListViewings(ApiCall call) {
  const WallTime now = context_.loop.GetWallTime();
  const auto range = ParseDayRange(call.GetParameter("from"), call.GetParameter("to"), now);
  if (!range) co_return ForwardError(range);
  KeyCursor cursor = 0;
  if (const std::string after = call.GetParameter("after");
      !after.empty() && (!absl::SimpleAtoi(after, &cursor) || cursor >= kEndCursor)) {
    co_return MakeError(ErrorCode::kInvalidArgument, R"(the parameter "after" is {}; expected a page's "next_after")",
                        QuoteText(after));
  }
  Json page;
  Json& rows = page["viewings"] = Json::array();
  std::vector<TitleId> title_ids;  // Of each row.
  const auto add_row = [&](const proto::StreamRecord& record) {
    if (std::optional<Json> row = DescribeViewing(record, *range, now)) {
      rows.push_back(std::move(*row));
      title_ids.push_back(TitleId{record.ticket().title_id()});
    }
    return rows.size() < kPageRowCount;
  };
  const auto next_cursor = co_await VisitStreams(call, cursor, add_row);
  if (!next_cursor) co_return ForwardError(next_cursor);
  const std::set<TitleId> distinct_ids(title_ids.begin(), title_ids.end());
  const auto names = co_await LookUpTitleNames(distinct_ids);
  if (!names) co_return ForwardError(names);
  for (size_t index = 0; index < rows.size(); ++index) rows[index]["title"] = names->at(title_ids[index]);
  page["next_after"] = *next_cursor < kEndCursor ? std::to_string(*next_cursor) : "";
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
  const auto scanned = co_await VisitStreams(call, /*cursor=*/0, add_stream);
  if (!scanned) co_return ForwardError(scanned);
  auto names = co_await LookUpTitleNames(totals.title_ids());
  if (!names) co_return ForwardError(names);
  const auto formatting =
      ComputeOnWorker(context_.loop, [totals = std::move(totals), names = std::move(*names), format] {
        return Result<std::string>(FormatTotals(totals, names, format == "csv"));
      });
  const auto text = co_await formatting;
  if (format != "csv") {
    call.ReplyWithJsonText(*text);
    co_return {};
  }
  HttpResponse file;
  file.headers["content-type"] = "text/csv; charset=utf-8";
  file.body = Buffer::CopyFrom(AsBytes(*text));
  call.SendResponse(std::move(file));
  co_return {};
}

Task<KeyCursor> ViewingRoutes::VisitStreams(ApiCall call, KeyCursor cursor,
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
  const std::string account = call.GetParameter("account");
  KeyRange range = account.empty() ? KeyRange() : KeyRange::FromBuckets(MakeAccountQuery(account).bucket(), 1);
  range.begin = std::clamp(cursor, range.begin, range.end);
  const auto is_selected = [title_id, account](const proto::Ticket& ticket) {
    return (title_id == 0 || ticket.title_id() == title_id) && (account.empty() || ticket.account() == account);
  };
  ViewingScan scan(context_, shards_, directory_, range, is_selected);
  for (bool needs_more = true; needs_more && !scan.IsFinished();) {
    if (const Result<> awaited = CheckClientWaits(call); !awaited) co_return ForwardError(awaited);
    const auto records = co_await scan.ReadStreams();
    if (!records) co_return ForwardError(records);
    for (const proto::StreamRecord& record : *records) needs_more = visit(record);
  }
  co_return scan.IsFinished() ? kEndCursor : scan.next_cursor();
}

Task<TitleNames> ViewingRoutes::LookUpTitleNames(std::set<TitleId> title_ids) {
  if (!std::ranges::all_of(title_ids, [this](TitleId id) { return context_.catalog.LookUpTitle(id).has_value(); })) {
    const Result<> confirmed = co_await router_.ConfirmCatalog();
    if (!confirmed) co_return ForwardError(confirmed);
  }
  TitleNames names;
  for (const TitleId id : title_ids) {
    const auto title = context_.catalog.LookUpTitle(id);
    if (!title && title.error().code != ErrorCode::kNotFound) co_return ForwardError(title);
    names[id] = title ? (*title)->name() : "";
  }
  co_return names;
}

}  // namespace stripecast
