#include <absl/strings/ascii.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <deque>
#include <fstream>
#include <iostream>
#include <numeric>

#include "base/heap.h"
#include "tools/load/http/static_files.h"
#include "tools/load/http/static_service.h"
#include "tools/load/load_viewer.h"
#include "tools/load/stripecast_service.h"
#include "tools/load/title_transfer.h"

namespace stripecast {
namespace {

// The time that the viewers get in order to tell the nodes that they leave.
constexpr Duration kCloseDelay = 300ms;

struct LoadOptions {
  std::string scenario_file;
  std::string output_file;
  std::string token_file;
  ClusterAccess access;
  std::vector<std::string> gateway_urls;
  SegmentStoreOptions segment_store;
  TransferOptions transfer;
  std::vector<uint32_t> title_indexes;
  size_t shard_index = 0;
  size_t shard_count = 1;
  double start_unix_s = 0;
  bool reads_start_time = false;
  size_t reserved_memory_mib = 0;
};

void AddTlsOptions(CLI::App& command, TlsOptions& tls) {
  command.add_option("--tls", tls.mode)->check(CLI::IsMember({"auto", "always", "off"}));
  command.add_option("--ca-file", tls.ca_file, "Verifies the servers' certificates");
}

void AddClusterOptions(CLI::App& command, LoadOptions& options) {
  command.add_option("--headend", options.access.headend_urls, "A head-end's URL; repeatable")->required();
  command.add_option("--token-file", options.token_file, "Contains an admin token")->required();
  AddTlsOptions(command, options.access.tls);
  command.parse_complete_callback([&options] {
    options.access.token = std::string(absl::StripAsciiWhitespace(ReadSmallFile(options.token_file)));
  });
}

Json ReadScenario(const LoadOptions& options) { return Json::parse(std::ifstream(options.scenario_file)); }

void RunTransfer(TransferKind kind, LoadOptions& options) {
  const Library library(ReadScenario(options));
  if (options.title_indexes.empty()) {
    options.title_indexes.resize(library.title_count());
    std::iota(options.title_indexes.begin(), options.title_indexes.end(), 0);
  }
  std::vector<GeneratedTitle> titles;
  for (const uint32_t index : options.title_indexes) titles.push_back(library.GetTitle(index));
  if (!TransferTitles(kind, options.access, titles, options.transfer)) ThrowError("at least one title failed");
}

void RunViewers(SystemRuntime& system, VideoService& service, const Workload& workload, const LoadOptions& options) {
  if (options.shard_index >= options.shard_count) {
    ThrowError("--shard-index {} must be below --shard-count {}", options.shard_index, options.shard_count);
  }
  const Runtime runtime = system.GetRuntime();
  ReserveHeapMemory(options.reserved_memory_mib << 20);
  double start_unix_s = options.start_unix_s;
  if (options.reads_start_time) {
    std::cout << "ready\n";
    if (!(std::cin >> start_unix_s)) ThrowError("expected the start time on standard input");
  }
  TimePoint start_time = runtime.loop.Now();
  if (start_unix_s > 0) start_time += WallTime(FromSeconds(start_unix_s)) - runtime.loop.GetWallTime();

  HistoryWriter history(runtime.loop, start_time, options.output_file);
  const LoadContext context = {runtime, service, workload, history, start_time};
  std::deque<LoadViewer> viewers;
  for (size_t index = options.shard_index; index < workload.plans().size(); index += options.shard_count) {
    viewers.emplace_back(context, index);
  }
  const auto stop_timer = runtime.loop.CreateTimer([&] { system.Stop(); });
  stop_timer->StartAt(start_time + workload.duration());
  system.Run();
  history.Finish();

  viewers.clear();
  stop_timer->StartAfter(kCloseDelay);
  system.Run();
}

CLI::App& AddCommand(CLI::App& app, LoadOptions& options, const std::string& name, const std::string& description) {
  CLI::App& command = *app.add_subcommand(name, description);
  command.add_option("scenario", options.scenario_file, "The scenario file")->required()->check(CLI::ExistingFile);
  return command;
}

void AddViewerOptions(CLI::App& command, LoadOptions& options) {
  command.add_option("-o,--output", options.output_file, "The history file")->required();
  command.add_option("--shard-index", options.shard_index);
  command.add_option("--shard-count", options.shard_count);
  command.add_option("--start-time", options.start_unix_s, "The Unix time of the scenario's second 0; by default now");
  command.add_flag("--read-start-time", options.reads_start_time,
                   "Print a line when ready, and then read the start time from standard input");
  command.add_option("--reserved-memory-mib", options.reserved_memory_mib, "Memory to make resident before the start");
}

void AddClusterCommands(CLI::App& app, LoadOptions& options) {
  const auto add_transfer_command = [&](TransferKind kind, const std::string& name, const std::string& description) {
    CLI::App& command = AddCommand(app, options, name, description);
    AddClusterOptions(command, options);
    command.add_option("--titles", options.title_indexes, "Title indexes; by default the whole library");
    command.add_option("--threads", options.transfer.thread_count)->check(CLI::PositiveNumber);
    command.add_option("--titles-per-thread", options.transfer.titles_per_thread)->check(CLI::PositiveNumber);
    command.final_callback([kind, &options] { RunTransfer(kind, options); });
  };
  add_transfer_command(TransferKind::kIngest, "ingest", "Save the library's titles");
  add_transfer_command(TransferKind::kReadBack, "read-back", "Export the titles and compare them with the generator's");

  CLI::App& checksums = AddCommand(app, options, "checksums", "Write the library's checksums for the checker");
  checksums.add_option("-o,--output", options.output_file)->required();
  checksums.add_option("--threads", options.transfer.thread_count)->check(CLI::PositiveNumber);
  checksums.final_callback(
      [&] { Library(ReadScenario(options)).WriteChecksums(options.output_file, options.transfer.thread_count); });

  CLI::App& play = AddCommand(app, options, "play", "Run one shard of the viewers and record their history");
  AddClusterOptions(play, options);
  AddViewerOptions(play, options);
  play.add_option("--gateway", options.gateway_urls, "A gateway's URL, for HTTP players; repeatable");
  play.final_callback([&] {
    const Workload workload(ReadScenario(options));
    const auto is_http = [](const ViewerPlan& plan) { return plan.player != PlayerKind::kLibrary; };
    if (options.gateway_urls.empty() && std::ranges::any_of(workload.plans(), is_http)) {
      ThrowError("viewers.players has HTTP players, which need --gateway");
    }
    const ClusterClient cluster(options.access);
    StripecastService service(*cluster.headends, options.gateway_urls);
    RunViewers(*cluster.system, service, workload, options);
  });
}

void AddSegmentCommands(CLI::App& app, LoadOptions& options) {
  SegmentStoreOptions& store = options.segment_store;
  CLI::App& upload = AddCommand(app, options, "upload-segments", "Store the library as static HLS files");
  CLI::App& play = AddCommand(app, options, "play-segments", "Like play, from those files");
  for (CLI::App* command : {&upload, &play}) {
    command->add_option("--servers", store.servers, "Each server's HOST:PORT, group by group")
        ->required()
        ->expected(2, -1);
    AddTlsOptions(*command, store.tls);
    command->add_flag("--two-copies", store.has_two_copies, "The servers share no storage; keep each file on two");
  }
  upload.final_callback([&] {
    const Json scenario = ReadScenario(options);
    UploadLibrary(SegmentStore(store, scenario), Library(scenario), store.tls);
  });

  AddViewerOptions(play, options);
  play.add_option("--progress-timeout", store.progress_timeout_s,
                  "Seconds of silence before a download of http_tuned moves");
  play.final_callback([&] {
    const Json scenario = ReadScenario(options);
    const SegmentStore servers(store, scenario);
    const auto system = GetValueOrThrow(SystemRuntime::Create(store.tls));
    const auto service = CreateStaticService(system->GetRuntime().loop, servers, FromSeconds(store.progress_timeout_s));
    RunViewers(*system, *service, Workload(scenario), options);
  });
}

}  // namespace
}  // namespace stripecast

int main(int argc, char** argv) {
  std::signal(SIGPIPE, SIG_IGN);
  spdlog::set_default_logger(spdlog::stderr_logger_mt("stripecast-load"));

  CLI::App app("Generates a scenario's library and viewers for a running cluster", "stripecast-load");
  stripecast::LoadOptions options;
  app.require_subcommand(1)->option_defaults()->always_capture_default();
  stripecast::AddClusterCommands(app, options);
  stripecast::AddSegmentCommands(app, options);
  try {
    CLI11_PARSE(app, argc, argv);
    return EXIT_SUCCESS;
  } catch (const std::exception& error) {
    fmt::print(stderr, "stripecast-load: {}\n", error.what());
    return EXIT_FAILURE;
  }
}
