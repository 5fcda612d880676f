#include "tests/simulation/load/crowd_simulation.h"

#include <spdlog/spdlog.h>

#include <deque>

#include "client/api/stream_api.h"
#include "client/viewer/viewer.h"
#include "headend/catalog/title_record.h"
#include "protocol/capacity.h"
#include "tests/simulation/system/invariant.h"
#include "tests/simulation/system/simulated_cluster.h"
#include "tests/simulation/system/simulation_log.h"
#include "tests/simulation/system/synthetic_title.h"

namespace stripecast {
namespace {

constexpr size_t kBackendCount = 16;
constexpr Duration kShortPlayDuration = 30s;
constexpr Duration kTailDuration = 30s;
// Of the viewers of a partial copy, this share seeks to a random position at its first frame.
constexpr double kPartialSeekShare = 0.25;
constexpr double kSampledSeekShare = 0.5;
// As in the scenario checker.
constexpr Duration kMaxFirstFrameWait = 10s;

struct Totals {
  uint32_t admitted_count = 0;
  uint32_t first_request_count = 0;
  uint32_t partial_count = 0;
  uint32_t played_unit_count = 0;
  uint32_t wrong_unit_count = 0;
  std::map<std::string, uint32_t> failure_counts;
  std::vector<double> start_waits_s;  // From the first request.
  std::vector<double> seek_waits_s;
};

class Player final : public ViewerObserver {
 public:
  Player(SimulatedCluster& cluster, size_t index, const SyntheticTitle& film, Totals& totals, TimePoint request_time)
      : world_(cluster.world()),
        film_(film),
        totals_(totals),
        process_(world_, fmt::format("viewer-{}", index)),
        headends_(cluster.CreateClient(process_)),
        wait_start_time_(request_time) {}

  void Start(const StreamGrant& grant) {
    viewer_ = Viewer::Start(process_.runtime(), grant, StreamApi(*headends_).CreateGrantRenewer(), {}, *this);
  }
  void SeekAfterFirstFrame(Duration delay) { seek_delay_ = delay; }
  // The reservation stays.
  void Stop() {
    if (viewer_ && wait_start_time_) has_stalled_ |= world_.Now() - *wait_start_time_ > kMaxFirstFrameWait;
    viewer_.reset();
  }
  [[nodiscard]] bool has_stalled() const { return has_stalled_; }

 private:
  void OnUnitPlaying(const ReceivedUnit& unit) override {
    ++totals_.played_unit_count;
    if (!std::ranges::equal(unit.data.span(), film_.units[unit.index].data.span())) ++totals_.wrong_unit_count;
    if (!wait_start_time_) return;
    const Duration wait = world_.Now() - *std::exchange(wait_start_time_, std::nullopt);
    (has_sought_ ? totals_.seek_waits_s : totals_.start_waits_s).push_back(ToSeconds(wait));
    has_stalled_ |= wait > kMaxFirstFrameWait;
    if (seek_delay_)
      world_.Schedule(*std::exchange(seek_delay_, std::nullopt), [this] { process_.loop().Post([this] { Seek(); }); });
  }
  void OnUnitReceived(const ReceivedUnit& /*unit*/) override {}
  void OnStall(UnitIndex /*unit*/) override { has_stalled_ = true; }
  void OnEnded() override {}
  void OnError(const Error& /*error*/) override { has_stalled_ = true; }

  void Seek() {
    if (!viewer_) return;
    has_sought_ = true;
    wait_start_time_ = world_.Now();
    viewer_->Seek(world_.random().DrawDuration({}, viewer_->GetTimeline().duration() * 9 / 10));
  }

  SimulatedWorld& world_;
  const SyntheticTitle& film_;
  Totals& totals_;
  SimulatedProcess process_;
  std::unique_ptr<HeadendClient> headends_;
  std::unique_ptr<Viewer> viewer_;
  std::optional<TimePoint> wait_start_time_;
  std::optional<Duration> seek_delay_;
  bool has_sought_ = false;
  bool has_stalled_ = false;
};

ClusterPlan MakeClusterPlan(const CrowdOptions& options) {
  ClusterPlan plan{.group_count = options.group_count, .headend_count = options.headend_count};
  plan.headend.admission.reconnect_grace = 2 * (FromSeconds(options.arrival_duration_s) + kTailDuration);
  plan.node.link_mbit = options.link_mbit / options.scale;
  plan.node.disk_mib_s = options.disk_mib_s / options.scale;
  plan.node.disk_iops = GetDiskIops(options.disk_mib_s, /*disk_iops=*/0);
  return plan;
}

Json DescribeWaits(std::vector<double> waits_s) {
  if (waits_s.empty()) return nullptr;
  std::ranges::sort(waits_s);
  return {{"count", waits_s.size()},
          {"p50_s", waits_s[waits_s.size() / 2]},
          {"p99_s", waits_s[waits_s.size() * 99 / 100]},
          {"max_s", waits_s.back()}};
}

class CrowdSimulation {
 public:
  explicit CrowdSimulation(const CrowdOptions& options)
      : options_(options), world_(options.seed), cluster_(world_, MakeClusterPlan(options)) {}

  Json Run() {
    ConfigureSimulationLog(world_, options_.is_verbose);
    for (const SimulatedServer* server : cluster_.ListServers("")) {
      server->host().network_jitter = 50us;
      server->host().max_disk_latency = 1ms;
      server->host().disk_mib_s = options_.disk_mib_s / options_.scale;
    }
    SaveFilm();
    for (GroupIndex group = 0; group < cluster_.group_count(); ++group) cluster_.KillTolerableHolders(group);
    world_.RunFor(10s);

    start_time_ = world_.Now();
    const Duration arrival_duration = FromSeconds(options_.arrival_duration_s);
    for (uint32_t index = 0; index < options_.viewer_count; ++index) {
      world_.Schedule(world_.random().DrawDuration({}, arrival_duration),
                      [this, index] { RequestAdmission(index, world_.Now(), /*is_first=*/true); });
    }
    while (world_.Now() < start_time_ + arrival_duration + kTailDuration) {
      world_.RunFor(10s);
      fmt::print(stderr, "{:.0f} s: {} admitted, {} at their first request, {} onto partial copies, {} groups\n",
                 ToSeconds(world_.Now() - start_time_), totals_.admitted_count, totals_.first_request_count,
                 totals_.partial_count, counts_by_group_.size());
    }
    std::ranges::for_each(players_, &Player::Stop);
    return {{"viewers", options_.viewer_count},
            {"admitted", totals_.admitted_count},
            {"admitted_at_first_request", totals_.first_request_count},
            {"failed_requests", totals_.failure_counts},
            {"admitted_onto_partial_copies", totals_.partial_count},
            {"groups_with_viewers", counts_by_group_.size()},
            {"playing_viewers", players_.size()},
            {"stalled_viewers", std::ranges::count_if(players_, &Player::has_stalled)},
            {"played_units", totals_.played_unit_count},
            {"wrong_units", totals_.wrong_unit_count},
            {"start_waits", DescribeWaits(totals_.start_waits_s)},
            {"seek_waits", DescribeWaits(totals_.seek_waits_s)}};
  }

 private:
  struct Backend {
    Backend(SimulatedCluster& cluster, size_t index)
        : process(cluster.world(), fmt::format("backend-{}", index)), headends(cluster.CreateClient(process)) {}

    SimulatedProcess process;
    std::unique_ptr<HeadendClient> headends;
  };

  void SaveFilm() {
    const auto mean_length = static_cast<size_t>(options_.film_mbit * 1e6 / 8 * 2 / options_.scale);
    while (2 * static_cast<double>(film_.units.size()) < options_.film_duration_s) {
      std::string bytes(world_.random().DrawInteger(mean_length / 2, mean_length * 3 / 2), '.');
      std::ranges::generate(bytes, [this] { return static_cast<char>(world_.random().DrawInteger(0, 255)); });
      film_.units.push_back({Buffer::CopyFrom(AsBytes(bytes)), 2s});
    }
    while (backends_.size() < kBackendCount) backends_.emplace_back(cluster_, backends_.size());
    world_.RunFor(10s);
    const auto client = TitleClient::Create(backends_[0].process.runtime(), *backends_[0].headends, cluster_.token());
    RequireSuccess(world_.Await<IngestResult>([&](auto done) { client->IngestTitle(film_.MakeIngestRequest(), done); }),
                   "ingest");
  }

  void RequestAdmission(uint32_t index, TimePoint request_time, bool is_first) {
    StreamApi(*backends_[index % kBackendCount].headends)
        .AdmitStream({.title = film_.name}, [=, this](const AdmissionResult& grant) {
          if (grant) {
            totals_.first_request_count += is_first ? 1 : 0;
            return HandleGrant(*grant, request_time);
          }
          ++totals_.failure_counts[grant.error().message];
          world_.Schedule(1s, [=, this] { RequestAdmission(index, request_time, /*is_first=*/false); });
        });
  }

  void HandleGrant(StreamGrant grant, TimePoint request_time) {
    ++totals_.admitted_count;
    ++counts_by_group_[grant.group.group()];
    const bool is_partial = HasPartialCopy(grant.group.group());
    totals_.partial_count += is_partial ? 1 : 0;
    const bool is_sampled = world_.random().DrawBoolean(options_.sampled_share);
    if (!is_sampled && !is_partial && request_time - start_time_ >= FromSeconds(options_.early_duration_s)) return;

    Player& player = players_.emplace_back(cluster_, players_.size(), film_, totals_, request_time);
    if (is_partial && world_.random().DrawBoolean(kPartialSeekShare)) {
      player.SeekAfterFirstFrame(0s);
    } else if (is_sampled && world_.random().DrawBoolean(kSampledSeekShare)) {
      player.SeekAfterFirstFrame(world_.random().DrawDuration({}, kTailDuration / 2));
    }
    player.Start(grant);
    if (!is_sampled) world_.Schedule(kShortPlayDuration, [&player] { player.Stop(); });
  }

  bool HasPartialCopy(GroupIndex group) {
    if (complete_groups_.contains(group)) return false;
    proto::TitleRecord title;
    title.ParseFromString(cluster_.database().ReadRange(MakePrefixRange("catalog/records/"))->entries.at(0).value);
    const proto::ReplicaRecord* replica = FindActiveReplica(title, /*part=*/0, group);
    if (replica != nullptr && IsServing(*replica)) complete_groups_.insert(group);
    return !complete_groups_.contains(group);
  }

  CrowdOptions options_;
  SimulatedWorld world_;
  SimulatedCluster cluster_;
  SyntheticTitle film_{"film"};
  Totals totals_;
  TimePoint start_time_;
  std::map<GroupIndex, uint32_t> counts_by_group_;
  std::set<GroupIndex> complete_groups_;
  std::deque<Backend> backends_;
  std::deque<Player> players_;
};

}  // namespace

Json RunCrowdSimulation(const CrowdOptions& options) {
  spdlog::set_level(
      spdlog::level::off);  // The constructor forms the groups, and the report goes to standard output too.
  return CrowdSimulation(options).Run();
}

}  // namespace stripecast
