#include "tests/simulation/load/load_simulation.h"

#include <spdlog/spdlog.h>

#include <deque>
#include <fstream>

#include "base/exceptions.h"
#include "ingest/title_client.h"
#include "tests/simulation/load/scenario_faults.h"
#include "tests/simulation/system/invariant.h"
#include "tests/simulation/system/simulation_log.h"
#include "tools/load/load_viewer.h"
#include "tools/load/stripecast_service.h"

namespace stripecast {
namespace {

// The shaper of tools/scenario/network.py, and a home router.
constexpr QueueOptions kShaperQueue{.max_delay = 20ms, .burst = 20ms};
constexpr QueueOptions kDownlinkQueue{.max_delay = 100ms};
// Close to a node with TLS: 0.13 s for each Gbit that it reads and sends.
constexpr CpuCosts kNodeCpuCosts{.seconds_per_call = 8e-6, .seconds_per_byte = 0.5e-9};
// As SystemRuntime sets TCP_NOTSENT_LOWAT.
constexpr double kUnsentBytesPerMbit = 325;
// Linux's default. It enlarges the window on long paths.
constexpr double kReceiveWindow = 128 << 10;
constexpr double kRemoteReceiveWindow = 1 << 20;
// The viewers start at a multiple of this, so that the times in the log are easy to relate to the scenario's.
constexpr Duration kStartAlignment = 100s;
constexpr double kUnlimitedIops = 1e9;

ClusterPlan MakeClusterPlan(const Json& shape) {
  ClusterPlan plan{shape.at("groups"), shape.at("spares"), shape.at("headends")};
  plan.headend.group_size = shape.at("group_size");
  plan.headend.parity_count = shape.value("parity_count", plan.headend.parity_count);
  plan.headend.reserved_faults = shape.value("reserved_faults", plan.headend.reserved_faults);
  plan.headend.admission.reconstruction = shape.value("reconstruction", plan.headend.admission.reconstruction);
  plan.node.link_mbit = shape.at("link_mbit");
  plan.node.disk_mib_s = shape.value("disk_mib_s", plan.node.disk_mib_s);
  plan.node.disk_iops = shape.value("disk_iops", shape.contains("disk_mib_s") ? kUnlimitedIops : 0);
  return plan;
}

// One of the scenario's viewers, on a host of its own.
struct ViewerProcess {
  ViewerProcess(SimulatedCluster& cluster, const SimulatedHost& host, const Workload& workload, size_t index,
                HistoryWriter& history)
      : process(cluster.world(), host.name),
        headends(cluster.CreateClient(process)),
        context{process.runtime(), service, workload, history, process.loop().Now()},
        viewer(context, index) {}

  SimulatedProcess process;
  std::unique_ptr<HeadendClient> headends;
  StripecastService service{*headends};
  LoadContext context;
  LoadViewer viewer;
};

class LoadSimulation {
 public:
  explicit LoadSimulation(const std::filesystem::path& directory)
      : directory_(directory),
        scenario_(Json::parse(std::ifstream(directory / "scenario.json"))),
        conditions_(Json::parse(std::ifstream(directory / "simulation.json"))),
        scale_(conditions_.at("scale")),
        workload_(scenario_),
        world_(scenario_.at("seed").get<uint64_t>()),
        cluster_(world_, MakeClusterPlan(scenario_.at("cluster")),
                 {kNodeCpuCosts.seconds_per_call, kNodeCpuCosts.seconds_per_byte * scale_}) {}

  void Run() {
    if (workload_.library().layout().is_mp4) {
      ThrowError("cannot simulate library.ladder, library.audio_tracks or HTTP players; use scripts/run-scenario");
    }
    ConfigureSimulationLog(world_, /*is_verbose=*/true);
    ConfigureServers();
    IngestLibrary();
    world_.RunFor(kStartAlignment - (world_.Now().time_since_epoch() % kStartAlignment));
    spdlog::info("the viewers start");
    StartViewers();
    for (const Json& event : conditions_.at("events")) faults_.ScheduleEvent(event);
    for (Duration time{}; time < workload_.duration(); time += 1s) RunSecond(time);
    for (HistoryWriter& history : histories_) history.Finish();
    std::ofstream(directory_ / "observations.json") << observations_;
  }

 private:
  void ConfigureServers() {
    node_quota_.set_core_count(scenario_.at("cluster").value("node_cores", CpuQuota::kUnlimitedCoreCount));
    for (const SimulatedServer* server : cluster_.ListServers("")) {
      server->host().network_jitter = 50us;
      server->host().max_disk_latency = 1ms;
    }
    for (const SimulatedServer* node : cluster_.ListServers("node")) {
      SimulatedHost& host = node->host();
      host.queue = kShaperQueue;
      host.max_unsent_length = std::max<size_t>(static_cast<size_t>(host.link_mbit * kUnsentBytesPerMbit), 8192);
      host.reports_local_drops = !conditions_.at("silent_drops");
      host.disk_mib_s = scenario_.at("cluster").value("disk_mib_s", 10'000.0);
      host.disk_read_overhead = FromSeconds(1 / scenario_.at("cluster").value("disk_iops", kUnlimitedIops));
      host.cpu_quota = &node_quota_;
    }
  }

  void IngestLibrary() {
    const Library& library = workload_.library();
    library.WriteChecksums(directory_ / "library.bin", 1);
    const auto headends = cluster_.CreateClient(runner_);
    const auto client = TitleClient::Create(runner_.runtime(), *headends, cluster_.token());
    for (uint32_t index = 0; index < library.title_count(); ++index) {
      const GeneratedTitle title = library.GetTitle(index);
      RequireSuccess(world_.Await<IngestResult>([&](auto done) {
        client->IngestTitle({.name = title.GetName(), .renditions = {[&] { return title.OpenSource(); }}}, done);
      }),
                     "ingest");
    }
  }

  void StartViewers() {
    std::filesystem::create_directory(directory_ / "histories");
    for (size_t path = 0; path < kPathCount; ++path) {
      histories_.emplace_back(runner_.loop(), runner_.loop().Now(), directory_ / fmt::format("histories/{}.log", path));
    }
    const Duration max_round_trip = FromSeconds(conditions_.at("max_round_trip_ms").get<double>() / 1000);
    for (size_t index = 0; index < workload_.plans().size(); ++index) {
      SimulatedHost& host = world_.GetHost(fmt::format("viewer-{}", index));
      host.router = &world_.GetHost(fmt::format("path-{}", index % kPathCount));
      host.router->link_mbit = kUnshapedMbit;
      host.router->queue = kShaperQueue;
      host.link_mbit = conditions_.value("downlink_mbit", kUnshapedMbit);
      host.queue = kDownlinkQueue;
      host.loss_rate = conditions_.at("loss_percent").get<double>() / 100;
      host.network_delay += world_.random().DrawDuration({}, max_round_trip / 2);
      host.receive_window = static_cast<size_t>((max_round_trip > 0s ? kRemoteReceiveWindow : kReceiveWindow) / scale_);
      viewers_.emplace_back(cluster_, host, workload_, index, histories_[index % kPathCount]);
    }
  }

  void RunSecond(Duration start_time) {
    const double second = ToSeconds(start_time);
    const std::map<std::string, double> initial_mbit = ReadLinkCounters();
    world_.RunFor(std::min<Duration>(1s, workload_.duration() - start_time));
    Json sample = {{"second", second}};
    for (const auto& [column, mbit] : ReadLinkCounters()) sample[column] = std::round(mbit - initial_mbit.at(column));
    observations_["samples"].push_back(std::move(sample));
    for (GroupIndex group = 0; group < cluster_.group_count(); ++group) {
      if (faults_.CountFaultySlots(group) > 1) observations_["double_faults"].push_back({group, second, second + 1});
    }
  }

  // Returns the Mbit that each link has carried, at the scenario's original scale.
  std::map<std::string, double> ReadLinkCounters() {
    std::map<std::string, double> counters;
    for (const SimulatedServer* node : cluster_.ListServers("node")) {
      const SimulatedHost& host = node->host();
      counters["egress_mbit:" + host.name] = host.egress.sent_byte_count() * 8e-6 * scale_;
      counters["ingress_mbit:" + host.name] = host.ingress.sent_byte_count() * 8e-6 * scale_;
    }
    return counters;
  }

  std::filesystem::path directory_;
  Json scenario_;
  Json conditions_;
  double scale_;  // The divisor of the scenario's rates.
  Workload workload_;
  CpuQuota node_quota_;
  SimulatedWorld world_;
  SimulatedCluster cluster_;
  ScenarioFaults faults_{cluster_, node_quota_};
  SimulatedProcess runner_{world_, "runner"};
  std::deque<HistoryWriter> histories_;
  std::deque<ViewerProcess> viewers_;
  Json observations_;
};

}  // namespace

void RunLoadSimulation(const std::filesystem::path& directory) { LoadSimulation(directory).Run(); }

}  // namespace stripecast
