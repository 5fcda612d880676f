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

  static std::string FormatWatchedTime(const Json& row) {
    return FormatDuration(row.at("watched_s")) + (row.at("is_stale") ? " (stale)" : "");
  }

  std::map<std::string, std::string> parameters;
  bool is_csv = false;
};

struct ListViewingsCommand : ReportCommand {
  // A month has millions of rows, so each is kept as text, which is a fraction of the size of its Json value.
  struct Row {
    int64_t start_unix_s = 0;
    std::vector<std::string> cells;  // Of the table, or only the row's CSV or JSON text.
  };

  [[nodiscard]] std::vector<std::string> FormatCells(const CommandContext& context, const Json& row) const {
    if (is_csv) return {FormatCsvRows(kViewingColumns, Json::array({row}))};
    if (context.is_json()) return {SerializeJson(row)};
    return {row.at("stream_id"), FormatWatchedTime(row), row.at("source"), row.at("account"), row.at("title")};
  }

  void Run(CommandContext& context) {
    std::vector<Row> rows;
    do {
      const Json page = FetchReport(context, "/v1/viewings");
      for (const Json& row : page.at("viewings")) rows.push_back({row.at("start_unix_s"), FormatCells(context, row)});
      parameters["after"] = page.at("next_after");
    } while (!parameters["after"].empty());
    std::ranges::stable_sort(rows, {}, &Row::start_unix_s);
    if (!is_csv && !context.is_json()) {
      Table table = {{"STREAM", "WATCHED", "SOURCE", "ACCOUNT", "TITLE"}};
      for (Row& row : rows) table.push_back(std::move(row.cells));
      return context.PrintResult({}, FormatTable(std::move(table)));
    }
    std::string text = is_csv ? FormatCsvHeader(kViewingColumns) : "[";
    for (const Row& row : rows) {
      if (!is_csv) text += &row == rows.data() ? "\n  " : ",\n  ";
      text += row.cells.front();
    }
    if (!is_csv) text += rows.empty() ? "]\n" : "\n]\n";
    OutputStream("-").Write(AsBytes(text));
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
    if (!is_csv) return context.PrintResult(rows, FormatTable(std::move(table)));
    OutputStream("-").Write(AsBytes(FormatCsvHeader(kViewingTotalColumns) + FormatCsvRows(kViewingTotalColumns, rows)));
  }
};

}  // namespace

void AddViewingCommands(CLI::App& app, CommandContext& context) {
  CLI::App& group = AddCommandGroup(app, "viewings", "Report how long titles were watched");
  AddCommand<ListViewingsCommand>(group, context, "list", "List each stream's viewing record");
  AddCommand<ViewingTotalsCommand>(group, context, "totals", "Show the streams and the time watched for each title");
}

}  // namespace stripecast
