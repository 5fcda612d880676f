#include "tests/simulation/system/fault_injector.h"

#include <spdlog/spdlog.h>

#include "protocol/group_config.h"
#include "tests/simulation/system/simulated_store.h"

namespace stripecast {
namespace {

// For viewers to reconnect to a group that has recovered, and to refill their buffers.
constexpr Duration kViewerRecoveryTime = 4s;

}  // namespace

FaultInjector::FaultInjector(SimulatedCluster& cluster, IngestWorkload& library, TimePoint end_time)
    : cluster_(cluster), library_(library), world_(cluster.world()), random_(world_.random()), end_time_(end_time) {
  for (GroupIndex group = 0; group < cluster.group_count(); ++group)
    ScheduleFault(10s, [=, this] { StartEpisode(group); });
  if (random_.DrawBoolean(0.7)) ScheduleFault(20s, [this] { InjectControlPlaneFault(); });
  const Duration period = end_time - world_.Now();
  if (random_.DrawBoolean(0.2)) ScheduleFault(period, [this] { CutAllPower(); });
  if (random_.DrawBoolean(0.1)) ScheduleFault(period, [this] { cluster_.EraseMetadata(); });
  if (random_.DrawBoolean(0.3)) ScheduleFault(period, [this] { library_.DeleteTitle(); });
  if (cluster.group_count() > 1 && random_.DrawBoolean(0.3)) ScheduleFault(period, [this] { cluster_.DrainGroup(); });
}

void FaultInjector::Schedule(Duration delay, Callback<> callback) {
  ++pending_count_;
  world_.Schedule(delay, [this, callback = std::move(callback)]() mutable {
    --pending_count_;
    callback();
  });
}

// An ingest takes a fraction of a second, so it starts just before a fault in order to be interrupted by it.
void FaultInjector::ScheduleFault(Duration max_delay, Callback<> callback) {
  const Duration delay = random_.DrawDuration({}, max_delay);
  if (world_.Now() + delay >= end_time_) return;
  if (random_.DrawBoolean(0.4)) Schedule(delay - random_.DrawDuration({}, 300ms), [this] { StartIngest(); });
  Schedule(delay, std::move(callback));
}

Duration FaultInjector::InjectFault(SimulatedServer& server, std::span<const ServerFault> faults) {
  const ServerFault& fault = random_.DrawElement(faults);
  const Duration duration = DrawFaultDuration();
  spdlog::info("fault: {} on {} for {} s", fault.name, server.host().name, ToSeconds(duration));
  cluster_.fault_end_times[server.host().name] = world_.Now() + duration;
  Schedule(duration, fault.inject(world_, server));
  return duration;
}

Duration FaultInjector::DrawFaultDuration() {
  constexpr std::array<Duration, 3> kMaxDurations{1s, 8s, 30s};
  return random_.DrawDuration(10ms, random_.DrawElement(kMaxDurations));
}

void FaultInjector::StartEpisode(GroupIndex group) {
  const auto draw_node = [this, group]() -> SimulatedServer& {
    const auto holders = cluster_.ListSlotHolders(group);
    const size_t slot = random_.DrawInteger(0, holders.size() - 1);
    spdlog::info("fault: group {} slot {}", group, slot);
    return *holders[slot];
  };
  const auto draw_faults = [this] { return random_.DrawBoolean(0.25) ? GetDataFaults() : GetTransientFaults(); };
  const auto faults = draw_faults();
  SimulatedServer* const first_node = &draw_node();
  const auto end_time = std::make_shared<TimePoint>(world_.Now() + InjectFault(*first_node, faults));

  // A later fault may hit the spare that has replaced the first node.
  const uint64_t extra_fault_count = random_.DrawBoolean(0.25) ? random_.DrawInteger(1, 3) : 0;
  const Duration window = *end_time - world_.Now() + (extra_fault_count > 0 ? 2s : 0s);
  if (GetErasureScheme(cluster_.GetGroupConfig(group)).HasQParity() && random_.DrawBoolean(0.8)) {
    Schedule(random_.DrawBoolean(0.3) ? 0s : random_.DrawDuration({}, window), [=, this] {
      SimulatedServer& node = draw_node();
      if (&node != first_node) *end_time = std::max(*end_time, world_.Now() + InjectFault(node, draw_faults()));
    });
  }
  if (extra_fault_count > 0) ++cluster_.outage_counts[group];
  for (uint64_t i = 0; i < extra_fault_count; ++i) {
    Schedule(random_.DrawDuration({}, window), [=, this] {
      *end_time = std::max(*end_time, world_.Now() + InjectFault(draw_node(), GetTransientFaults()));
    });
  }
  Schedule(window, [=, this] {
    WaitForRecovery(group, *end_time - world_.Now(), extra_fault_count > 0,
                    [=, this] { ScheduleFault(3s, [=, this] { StartEpisode(group); }); });
  });
}

void FaultInjector::WaitForRecovery(GroupIndex group, Duration delay, bool is_outage, Callback<> done) {
  ++pending_count_;
  Callback<> finish = [=, this, done = std::move(done)]() mutable {
    spdlog::info("group {} has recovered", group);
    --pending_count_;
    if (is_outage) --cluster_.outage_counts[group];
    done();
  };
  Callback<> repair = [this, group, finish = std::move(finish)]() mutable {
    library_.RepairGroup(
        group, [this, finish = std::move(finish)]() mutable { Schedule(kViewerRecoveryTime, std::move(finish)); });
  };
  Schedule(delay, [this, group, repair = std::move(repair)]() mutable {
    cluster_.WaitForGroupStatus(
        group, [](const Json& status) { return status.at("redundancy") == "full"; }, std::move(repair));
  });
}

void FaultInjector::InjectControlPlaneFault() {
  Duration duration{};
  if (random_.DrawBoolean(0.3)) {
    duration = DrawFaultDuration();
    spdlog::info("fault: etcd is unreachable for {} s", ToSeconds(duration));
    const auto headends = ListHosts(world_, random_.DrawBoolean() ? "headend" : "headend-0");
    Schedule(duration, PartitionHost(world_.GetHost(kMetadataHostName), headends,
                                     random_.DrawBoolean(0.2) ? Direction::kOutbound : Direction::kBoth));
  }
  for (SimulatedServer* headend : cluster_.ListServers("headend")) {
    if (random_.DrawBoolean(0.6)) duration = std::max(duration, InjectFault(*headend, GetTransientFaults()));
  }
  Schedule(duration, [this] { ScheduleFault(40s, [this] { InjectControlPlaneFault(); }); });
}

void FaultInjector::CutAllPower() {
  const Duration duration = DrawFaultDuration();
  spdlog::info("fault: power loss on all servers for up to {} s", ToSeconds(duration));
  for (SimulatedServer* server : cluster_.ListServers("")) {
    server->CutPower();
    cluster_.fault_end_times[server->host().name] = world_.Now() + duration;
    Schedule(random_.DrawDuration({}, duration), [server] { server->Start(); });
  }
  for (GroupIndex group = 0; group < cluster_.group_count(); ++group) {
    ++cluster_.outage_counts[group];
    WaitForRecovery(group, duration, /*is_outage=*/true, [] {});
  }
}

void FaultInjector::StartIngest() {
  library_.StartIngest(random_.DrawBoolean(0.2) ? std::optional(random_.DrawDuration({}, 400ms)) : std::nullopt);
}

}  // namespace stripecast
