#include "tests/simulation/system/copy_simulation.h"

#include <spdlog/spdlog.h>

#include <list>

#include "headend/catalog/records.pb.h"
#include "io/loop_tasks.h"
#include "protocol/title_tracks.h"
#include "tests/simulation/system/invariant.h"
#include "tests/simulation/system/move_faults.h"
#include "tests/simulation/system/server_faults.h"
#include "tests/simulation/system/synthetic_dub.h"

namespace stripecast {
namespace {

constexpr size_t kCopyCount = 2;
constexpr const char* kDubbedName = "dubbed";
constexpr const char* kReplacedName = "replaced";
constexpr Duration kFaultPeriod = 90s;
constexpr Duration kMaxRecoveryTime = 5min;
// Shorter than the time from a replica's retirement to its erasure, and from there to a new copy.
constexpr Duration kCheckInterval = 10ms;

using Groups = std::set<GroupIndex>;

// Returns the groups that have each part of `version`.
std::map<uint32_t, Groups> MapPartGroups(const proto::TitleRecord& title, uint64_t version, bool includes_retiring) {
  std::map<uint32_t, Groups> groups;
  for (const proto::ReplicaRecord& replica : title.replicas()) {
    if (replica.version() == version && (replica.state() == proto::REPLICA_STATE_SERVING ||
                                         (includes_retiring && replica.state() == proto::REPLICA_STATE_RETIRING))) {
      groups[GetPartIndex(replica.info())].insert(replica.info().group());
    }
  }
  return groups;
}

bool HasAllCopies(const proto::TitleRecord& title, const proto::TitleInfo& version, bool includes_retiring) {
  auto groups = MapPartGroups(title, version.version(), includes_retiring);
  return std::ranges::all_of(ListCurrentParts(version),
                             [&](uint32_t part) { return groups[part].size() >= kCopyCount; });
}

// Reads the catalog's records from etcd, and uses none of the head-end's rules for copies.
class CopyCheck {
 public:
  explicit CopyCheck(SimulatedCluster& cluster) : cluster_(cluster) {}

  // Throws if a record violates the promise. Returns whether the current version of each has all of its copies.
  bool CheckRecords() {
    bool are_complete = true;
    const auto entries = cluster_.database().ReadRange(MakePrefixRange("catalog/records/")).value().entries;
    for (const KeyValue& entry : entries) {
      proto::TitleRecord title;
      title.ParseFromString(entry.value);
      const proto::TitleInfo& current =
          *std::ranges::find(title.versions(), title.current_version(), &proto::TitleInfo::version);
      title.name() == kDubbedName ? CheckTracks(title, current) : CheckVersions(title);
      are_complete &= HasAllCopies(title, current, /*includes_retiring=*/false);
    }
    return are_complete;
  }

 private:
  // A track keeps the copies that it has had until it is removed, and as many copies have some audio.
  void CheckTracks(const proto::TitleRecord& title, const proto::TitleInfo& current) {
    auto groups = MapPartGroups(title, current.version(), /*includes_retiring=*/false);
    Groups audio_groups;
    for (const uint32_t track : ListCurrentParts(current)) {
      if (groups[track].size() >= kCopyCount) copied_tracks_.insert(track);
      CheckInvariant(groups[track].size() >= (copied_tracks_.contains(track) ? kCopyCount : 1),
                     "Placement: track {} has fallen to {} copies", track, groups[track].size());
      if (current.tracks(static_cast<int>(track)).kind() == proto::TrackInfo::AUDIO) audio_groups.merge(groups[track]);
    }
    CheckInvariant(audio_groups.size() >= kCopyCount, "Placement: only {} copies have audio", audio_groups.size());
  }

  static void CheckVersions(const proto::TitleRecord& title) {
    const auto is_complete = [&](const proto::TitleInfo& version) {
      return HasAllCopies(title, version, /*includes_retiring=*/true);
    };
    CheckInvariant(std::ranges::any_of(title.versions(), is_complete), "Placement: no version up to {} has {} copies",
                   title.current_version(), kCopyCount);
  }

  SimulatedCluster& cluster_;
  std::set<uint32_t> copied_tracks_;
};

// The operator's commands. Each may fail during a fault.
class CopyWorkload {
 public:
  explicit CopyWorkload(SimulatedCluster& cluster) : cluster_(cluster) {
    for (const char* name : {kDubbedName, kReplacedName}) {
      const IngestRequest request = GenerateTitle(name).MakeIngestRequest();
      RequireSuccess(world_.Await<IngestResult>([&](auto done) { titles_->IngestTitle(request, done); }),
                     "Liveness: an ingest into a healthy cluster");
      PrepareReplicas(cluster, *headends_, name, kCopyCount);
    }
    clients_.AddTask(RepeatStep(2s, [this] { return ChangeTracks(); }));
    clients_.AddTask(RepeatStep(8s, [this] { return ReplaceTitle(); }));
    clients_.AddTask(RepeatStep(10s, [this] { return DrainGroup(); }));
  }

  void StopClients() { is_stopping_ = true; }
  [[nodiscard]] bool has_stopped() const { return clients_.running_count() == 0; }

 private:
  SyntheticTitle& GenerateTitle(const char* name) {
    SyntheticTitle& content = contents_.emplace_back(SyntheticTitle::Generate(name, random_));
    content.AddAudioTrack(/*has_equal_boundaries=*/true, random_);
    return content;
  }

  Task<> RepeatStep(Duration max_delay, std::function<Task<>()> run_step) {
    while (!is_stopping_) {
      const Duration delay = random_.DrawDuration({}, random_.DrawBoolean() ? 10ms : max_delay);
      co_await SleepFor(process_.loop(), delay);
      co_await run_step();
    }
    co_return {};
  }

  // Adds a dub, replaces the metadata, or removes the oldest audio track, so that no earlier revision stays complete.
  Task<> ChangeTracks() {
    const auto location = co_await CallAsync<proto::TitleLocation>(&CatalogApi::LocateTitle, catalog_, kDubbedName);
    if (!location) co_return {};
    const proto::TitleInfo& base = location->title();
    const std::vector<uint32_t> audio = ListTracks(base, GetCurrentRevision(base), proto::TrackInfo::AUDIO);
    if (audio.size() > 1 && random_.DrawBoolean(0.7)) co_return co_await RemoveTrack(base, audio.front());
    SyntheticDub content(GenerateTitle(kDubbedName),
                         random_.DrawBoolean() ? proto::TrackInfo::AUDIO : proto::TrackInfo::METADATA);
    proto::BeginIngestRequest request;
    request.set_name(kDubbedName);
    request.set_base_version(base.version());
    request.set_base_track_revision(GetCurrentRevision(base).revision());
    const auto added = co_await RunIngestAttempts(context_, request, content, /*on_progress=*/nullptr);
    spdlog::info("adding track {}: {}", base.tracks_size(), added ? "acknowledged" : added.error().message);
    co_return {};
  }

  Task<> RemoveTrack(const proto::TitleInfo& base, uint32_t track) {
    proto::RemoveTracksRequest request;
    request.set_base_version(base.version());
    request.set_base_track_revision(GetCurrentRevision(base).revision());
    request.add_track_ids(base.tracks(static_cast<int>(track)).track_id());
    (*request.add_renditions() = base.renditions(0)).mutable_export_tracks()->Truncate(1);
    const auto removed =
        co_await CallAsync<proto::TitleInfo>(&CatalogApi::RemoveTracks, catalog_, kDubbedName, request);
    spdlog::info("removing track {}: {}", track, removed ? "acknowledged" : removed.error().message);
    co_return {};
  }

  Task<> ReplaceTitle() {
    IngestRequest request = GenerateTitle(kReplacedName).MakeIngestRequest();
    request.replace = true;
    const auto result = co_await CallAsync<IngestResult>(&TitleClient::IngestTitle, *titles_, request);
    spdlog::info("replacing a title: {}", result ? "acknowledged" : result.error().message);
    co_return {};
  }

  // One group drains at a time, so that there are always enough groups for the copies.
  Task<> DrainGroup() {
    const GroupIndex group = random_.DrawInteger(0, cluster_.group_count() - 1);
    spdlog::info("draining group {}", group);
    co_await CallAsync(&CatalogApi::SetGroupDraining, catalog_, group, true);
    co_await SleepFor(process_.loop(), random_.DrawDuration({}, 15s));
    for (Result<> cancelled = MakeError(ErrorCode::kUnavailable, "not sent"); !cancelled;)
      cancelled = co_await CallAsync(&CatalogApi::SetGroupDraining, catalog_, group, false);
    co_return {};
  }

  SimulatedCluster& cluster_;
  SimulatedWorld& world_ = cluster_.world();
  Random& random_ = world_.random();
  SimulatedProcess process_{world_, "publisher"};
  std::unique_ptr<HeadendClient> headends_ = cluster_.CreateClient(process_);
  std::unique_ptr<TitleClient> titles_ = TitleClient::Create(process_.runtime(), *headends_, cluster_.token());
  std::unique_ptr<RpcClient> nodes_ = RpcClient::Create(process_.runtime(), [this] { return cluster_.token(); });
  CatalogApi catalog_{*headends_};
  TitleContext context_{process_.loop(), *headends_, catalog_, *nodes_};
  std::list<SyntheticTitle> contents_;
  bool is_stopping_ = false;
  TaskGroup clients_;
};

// Starts a fault of one head-end, or of one, two or all nodes of a group. Returns the callbacks that end it.
std::vector<Callback<>> InjectFault(SimulatedCluster& cluster) {
  Random& random = cluster.world().random();
  std::vector<SimulatedServer*> servers = cluster.ListSlotHolders(random.DrawInteger(0, cluster.group_count() - 1));
  if (random.DrawBoolean(0.7)) servers.resize(random.DrawInteger(1, 2));
  if (const auto headends = cluster.ListServers("headend"); random.DrawBoolean(0.2))
    servers = {random.DrawElement(headends)};
  std::vector<ServerFault> faults;
  // A group without room for both versions of a title loses the old one first.
  std::ranges::copy_if(GetTransientFaults(), std::back_inserter(faults), [](const ServerFault& fault) {
    return fault.name != "full disk" && fault.name != "read-only disk";
  });
  const ServerFault fault = random.DrawElement(faults);
  std::vector<Callback<>> end_callbacks;
  for (SimulatedServer* server : servers) {
    spdlog::info("fault: {} on {}", fault.name, server->host().name);
    end_callbacks.push_back(fault.inject(cluster.world(), *server));
  }
  return end_callbacks;
}

}  // namespace

void RunCopyPhases(SimulatedWorld& world) {
  Random& random = world.random();
  ClusterPlan plan;
  plan.group_count = random.DrawInteger(3, 4);
  plan.headend_count = random.DrawInteger(1, 2);
  plan.headend.group_size = random.DrawInteger(3, 4);
  plan.node.link_mbit = random.DrawBoolean() ? 1000 : 20;
  SimulatedCluster cluster(world, plan);
  CopyWorkload workload(cluster);
  CopyCheck check(cluster);
  const auto run_checked = [&](Duration duration) {
    for (const TimePoint end_time = world.Now() + duration; world.Now() < end_time; world.RunFor(kCheckInterval))
      check.CheckRecords();
  };

  for (const TimePoint end_time = world.Now() + kFaultPeriod; world.Now() < end_time;) {
    run_checked(random.DrawDuration({}, 10s));
    std::vector<Callback<>> end_callbacks = InjectFault(cluster);
    run_checked(random.DrawDuration(100ms, 15s));
    for (Callback<>& end_fault : end_callbacks) end_fault();
  }
  workload.StopClients();
  for (const TimePoint deadline = world.Now() + kMaxRecoveryTime; !check.CheckRecords() || !workload.has_stopped();
       world.RunFor(kCheckInterval)) {
    CheckInvariant(world.Now() < deadline, "Liveness: a command never ends, or a copy is never completed");
  }
}

}  // namespace stripecast
