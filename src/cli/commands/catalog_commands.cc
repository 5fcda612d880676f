#include "cli/commands/commands.h"
#include "cli/commands/text_format.h"
#include "cli/commands/title_format.h"
#include "client/api/catalog_api.h"
#include "ingest/title_client.h"
#include "protocol/proto_json.h"

namespace stripecast {
namespace {

using TitleList = std::vector<proto::TitleInfo>;

TitleList ListTitles(ClientSession& session, decltype(&CatalogApi::ListAllTitles) list = &CatalogApi::ListAllTitles) {
  CatalogApi catalog(session.GetHeadends());
  return session.Await<TitleList>([&](auto done) { (catalog.*list)(std::move(done)); });
}

TitleList ListOrphanedTitles(ClientSession& session) {
  const auto client = TitleClient::Create(session.GetRuntime(), session.GetHeadends(), session.GetToken());
  return session.Await<TitleList>([&](auto done) { client->ListOrphanedTitles(std::move(done)); });
}

// Each title is serialized at once, on its own line, because JSON values take several times the memory of their text.
std::string FormatTitlesAsJson(const TitleList& titles) {
  std::vector<std::string> lines;
  for (const proto::TitleInfo& title : titles) lines.push_back(SerializeJson(ConvertTitleToJson(title)));
  return fmt::format("[{}]", fmt::join(lines, ",\n "));
}

std::string FormatTitlesAsTable(const TitleList& titles) {
  Table table = {{"DURATION", "UNITS", "MBIT/S", "SIZE", "NAME"}};
  for (const proto::TitleInfo& info : titles) {
    const Json title = ConvertTitleToJson(info);
    std::vector<double> bitrates;
    for (const Json& rendition : title["renditions"]) bitrates.push_back(rendition["bitrate_mbit"]);
    table.push_back({FormatDuration(title["duration_s"]), title["unit_count"].dump(),
                     fmt::format("{:.1f}", fmt::join(bitrates, "/")), FormatBytes(title["total_bytes"]), info.name()});
  }
  return FormatTable(std::move(table));
}

struct TitlesCommand {
  void AddOptions(CLI::App& app) {
    app.add_flag("--damaged", is_damaged_only,
                 "Only titles with lost units or in unavailable groups; ingest their sources again to repair them");
    app.add_flag("--prepared", is_prepared_only, "Only titles that are prepared for an audience")
        ->excludes("--damaged");
    app.add_flag("--orphaned", is_orphaned_only,
                 "The titles that the nodes of abandoned groups have kept; see `export --orphaned`")
        ->excludes("--damaged", "--prepared");
  }

  void Run(CommandContext& context) const {
    auto list = &CatalogApi::ListAllTitles;
    if (is_damaged_only) list = &CatalogApi::ListDamagedTitles;
    if (is_prepared_only) list = &CatalogApi::ListPreparedTitles;
    ClientSession& session = context.OpenSession(is_orphaned_only ? Role::kAdmin : Role::kBackend);
    if (is_damaged_only && session.CallApi({.target = "/v1/titles?damaged=true&limit=1"}).at("may_be_incomplete")) {
      PrintDiagnostic(
          "stripecast: if etcd was restored, this list lacks later titles of the groups that do not answer");
    }
    const TitleList titles = is_orphaned_only ? ListOrphanedTitles(session) : ListTitles(session, list);
    PrintLine(context.is_json() ? FormatTitlesAsJson(titles) : FormatTitlesAsTable(titles));
  }

  bool is_damaged_only = false;
  bool is_prepared_only = false;
  bool is_orphaned_only = false;
};

struct DeleteCommand {
  void AddOptions(CLI::App& app) { AddTitleArgument(app, name)->required(); }

  void Run(CommandContext& context) const {
    ClientSession& session = context.OpenSession(Role::kAdmin);
    session.Await([&](auto done) { CatalogApi(session.GetHeadends()).DeleteTitle(name, std::move(done)); });
    context.PrintResult({{"name", name}}, "Deleted " + QuoteText(name));
  }

  std::string name;
};

struct VerifyCommand {
  void AddOptions(CLI::App& app) { AddTitleArgument(app, selected_name, "The title's name [all titles]"); }

  void Run(CommandContext& context) const {
    ClientSession& session = context.OpenSession(Role::kIngest);
    std::vector<std::string> names;
    if (!selected_name.empty()) {
      names.push_back(selected_name);
    } else {
      for (const auto& title : ListTitles(session)) names.push_back(title.name());
    }
    const auto client = TitleClient::Create(session.GetRuntime(), session.GetHeadends(), session.GetToken());
    Json reports = Json::array();
    size_t failure_count = 0;
    for (const std::string& name : names) {
      const auto outcome =
          session.AwaitResult<Result<VerifyResult>>([&](auto done) { client->VerifyTitle(name, std::move(done)); });
      if (!outcome && outcome.error().code == ErrorCode::kNotFound && selected_name.empty()) {
        PrintDiagnostic(fmt::format("stripecast: skipping {}: it has been deleted", QuoteText(name)));
        continue;
      }
      const VerifyResult result = outcome ? *outcome : VerifyResult{.problems = {outcome.error().message}};
      reports.push_back({{"name", name},
                         {"checked_bytes", result.checked_bytes},
                         {"damaged_piece_count", result.damaged_piece_count},
                         {"repaired_piece_count", result.repaired_piece_count},
                         {"problems", result.problems}});
      if (!result.problems.empty()) ++failure_count;
      if (!context.is_json()) PrintReport(name, result);
    }
    context.PrintResult(reports, "");
    if (failure_count > 0) ThrowError("{} of {} titles failed verification", failure_count, names.size());
  }

  static void PrintReport(const std::string& name, const VerifyResult& result) {
    PrintLine(fmt::format("{}: {}; checked {}, {} damaged pieces, {} repaired", QuoteText(name),
                          result.problems.empty() ? "OK" : "FAILED", FormatBytes(result.checked_bytes),
                          result.damaged_piece_count, result.repaired_piece_count));
    for (const std::string& problem : result.problems) PrintDiagnostic("  " + EscapeControlCharacters(problem));
  }

  std::string selected_name;
};

struct SummaryCommand {
  static void Run(CommandContext& context) {
    ClientSession& session = context.OpenSession(Role::kAdmin);
    const auto summary = session.Await<proto::CatalogSummary>(
        [&](auto done) { CatalogApi(session.GetHeadends()).GetSummary(std::move(done)); });
    Table table = {{"GROUP", "REPLICAS", "STORED", ""}};
    for (const proto::GroupStorage& group : summary.groups()) {
      table.push_back({std::to_string(group.group()), std::to_string(group.replica_count()),
                       FormatBytes(group.stored_bytes()), group.is_draining() ? "draining" : ""});
    }
    context.PrintResult(ConvertMessageToJson(summary),
                        fmt::format("{} titles ({} damaged) of {}, stored in {}{}\n\n{}", summary.title_count(),
                                    summary.damaged_title_count(), FormatBytes(summary.title_bytes()),
                                    FormatBytes(summary.stored_bytes()),
                                    summary.is_rebalancing() ? "; rebalancing" : "", FormatTable(std::move(table))));
  }
};

struct RestoreCommand {
  static void Run(CommandContext& context) {
    ClientSession& session = context.OpenSession(Role::kAdmin);
    const auto report = session.Await<proto::RestoreReport>(
        [&](auto done) { CatalogApi(session.GetHeadends()).RestoreCatalog(std::move(done)); });
    std::string text =
        fmt::format("The catalog agrees with the nodes and has {} titles", report.restored_title_count());
    for (const std::string& name : report.renamed_titles()) text += "\nRenamed after a conflict: " + QuoteText(name);
    context.PrintResult(ConvertMessageToJson(report), text);
  }
};

}  // namespace

void AddCatalogCommands(CLI::App& app, CommandContext& context) {
  CLI::App& titles =
      AddCommand<TitlesCommand>(app, context, "titles", "List the titles, convert them, or prepare one for a premiere");
  AddPreparationCommands(titles, context);
  AddRightsCommands(titles, context);
  AddTrackCommands(app, titles, context);
  AddCommand<DeleteCommand>(app, context, "delete", "Delete a title; its admitted viewers can finish");
  AddCommand<VerifyCommand>(app, context, "verify", "Read all data and parity of titles, and repair what is damaged");
  CLI::App& group = AddCommandGroup(app, "catalog", "Summarize or restore the catalog");
  AddCommand<SummaryCommand>(group, context, "summary", "Show the titles and bytes of each group");
  AddCommand<RestoreCommand>(group, context, "restore", "Wait until the catalog agrees with the nodes");
}

}  // namespace stripecast
