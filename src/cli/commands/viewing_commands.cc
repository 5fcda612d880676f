#include "cli/commands/commands.h"
#include "cli/commands/output_stream.h"
#include "cli/commands/text_format.h"
#include "io/http/http.h"
#include "protocol/csv.h"
#include "protocol/viewing_columns.h"

namespace stripecast {
namespace {

// A report reads the records of every stream.
constexpr Duration kReportTimeout = 1h;

struct ReportCommand {
  void AddOptions(CLI::App& app) {
    AddTitleArgument(app, parameters["title"], "Only this title");
    app.add_option("--from", parameters["from"], "The first day, in UTC; by default 31 days ago")
        ->type_name("YYYY-MM-DD");
    app.add_option("--to", parameters["to"], "The last day; by default today")->type_name("YYYY-MM-DD");
    app.add_option("--account", parameters["account"], "Only this account reference");
    app.add_flag("--csv", is_csv, "Print CSV for a spreadsheet");
  }

  // Returns the response of `path` for the parameters that are set.
  Json FetchReport(CommandContext& context, std::string path) const {
    if (is_csv && context.is_json()) throw CLI::ExcludesError("--csv", "--json");
    for (const auto& [name, value] : parameters) {
      if (!value.empty())
        path += fmt::format("{}{}={}", path.contains('?') ? '&' : '?', name, EncodeUrlComponent(value));
    }
    return context.OpenSession(Role::kBackend).CallApi({.target = std::move(path), .timeout = kReportTimeout});
  }

  void PrintReport(CommandContext& context, std::span<const std::string_view> columns, const Json& rows,
                   Table table) const {
    if (!is_csv) return context.PrintResult(rows, FormatTable(std::move(table)));
    OutputStream("-").Write(AsBytes(FormatCsvHeader(columns) + FormatCsvRows(columns, rows)));
  }

  static std::string FormatWatchedTime(const Json& row) {
    return FormatDuration(row.at("watched_s")) + (row.at("is_stale") ? " (stale)" : "");
  }

  std::map<std::string, std::string> parameters;
  bool is_csv = false;
};

struct ListViewingsCommand : ReportCommand {
  void Run(CommandContext& context) {
    Json rows = Json::array();
    do {
      Json page = FetchReport(context, "/v1/viewings");
      for (Json& row : page.at("viewings")) rows.push_back(std::move(row));
      parameters["after"] = page.at("next_after");
    } while (!parameters["after"].empty());
    std::stable_sort(rows.begin(), rows.end(), [](const Json& left, const Json& right) {
      return left.at("start_unix_s") < right.at("start_unix_s");
    });
    Table table = {{"STREAM", "WATCHED", "SOURCE", "ACCOUNT", "TITLE"}};
    for (const Json& row : rows)
      table.push_back(
          {row.at("stream_id"), FormatWatchedTime(row), row.at("source"), row.at("account"), row.at("title")});
    PrintReport(context, kViewingColumns, rows, std::move(table));
  }
};

struct ViewingTotalsCommand : ReportCommand {
  void AddOptions(CLI::App& app) {
    ReportCommand::AddOptions(app);
    app.add_option("--period", parameters["period"], "One row for each title and day or month, or for the whole range")
        ->check(CLI::IsMember({"day", "month", "range"}));
  }

  void Run(CommandContext& context) const {
    const Json rows = FetchReport(context, "/v1/viewing-totals").at("totals");
    Table table = {{"FROM", "TO", "STREAMS", "WATCHED", "ESTIMATED", "TITLE"}};
    for (const Json& row : rows) {
      table.push_back({row.at("from"), row.at("to"), row.at("stream_count").dump(), FormatWatchedTime(row),
                       FormatDuration(row.at("estimated_s")), row.at("title")});
    }
    PrintReport(context, kViewingTotalColumns, rows, std::move(table));
  }
};

}  // namespace

void AddViewingCommands(CLI::App& app, CommandContext& context) {
  CLI::App& group = AddCommandGroup(app, "viewings", "Report how long titles were watched");
  AddCommand<ListViewingsCommand>(group, context, "list", "List each stream's viewing record");
  AddCommand<ViewingTotalsCommand>(group, context, "totals", "Show the streams and the time watched for each title");
}

}  // namespace stripecast
