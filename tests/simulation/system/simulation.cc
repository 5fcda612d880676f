#include "tests/simulation/system/simulation.h"

#include <list>

#include "tests/simulation/system/copy_simulation.h"
#include "tests/simulation/system/disk_simulation.h"
#include "tests/simulation/system/fault_injector.h"
#include "tests/simulation/system/fencing_check.h"
#include "tests/simulation/system/holder_check.h"
#include "tests/simulation/system/invariant.h"
#include "tests/simulation/system/misbehaving_viewer.h"
#include "tests/simulation/system/move_faults.h"
#include "tests/simulation/system/position_simulation.h"
#include "tests/simulation/system/quorum_check.h"
#include "tests/simulation/system/rollback_simulation.h"
#include "tests/simulation/system/shard_simulation.h"
#include "tests/simulation/system/simulation_log.h"
#include "tests/simulation/system/viewer_workload.h"

namespace stripecast {
namespace {

constexpr Duration kFaultPeriod = 50s;
constexpr Duration kMaxRecoveryTime = 4min;

std::list<ViewerWorkload> StartViewers(SimulatedCluster& cluster, const IngestWorkload& library, int viewer_count) {
  Random& random = cluster.world().random();
  std::list<ViewerWorkload> viewers;
  for (int i = 0; i < viewer_count; ++i) {
    SimulatedHost& host = cluster.world().GetHost(fmt::format("viewer-{}", i));
    host.DrawClockError(random);
    host.link_mbit = static_cast<double>(random.DrawInteger(1, 20));
    host.network_delay = random.DrawDuration(50us, 30ms);
    host.network_jitter = random.DrawDuration({}, 10ms);
    viewers.emplace_back(cluster, library, host.name);
  }
  return viewers;
}

void FinishViewers(SimulatedWorld& world, std::list<ViewerWorkload>& viewers) {
  std::ranges::for_each(viewers, &ViewerWorkload::Finish);
  CheckInvariant(
      world.RunUntil([&] { return std::ranges::all_of(viewers, &ViewerWorkload::is_finished); }, kMaxRecoveryTime),
      "Liveness: a viewer cannot resume on a healthy cluster");
}

void WaitForIdleGroup(SimulatedCluster& cluster, GroupIndex group) {
  bool is_idle = false;
  cluster.WaitForGroupStatus(
      group, [](const Json& status) { return status.at("admitted_viewers") == 0; }, [&] { is_idle = true; });
  CheckInvariant(cluster.world().RunUntil([&] { return is_idle; }, kMaxRecoveryTime),
                 "Admission: a reservation has leaked");
}

void RunMovePhases(SimulatedWorld& world, int viewer_count) {
  SimulatedCluster cluster(world, MoveFaults::DrawPlan(world.random()));
  IngestWorkload library(cluster, /*draws_tracks=*/true);
  MoveFaults faults(cluster, library);
  std::list<ViewerWorkload> viewers =
      StartViewers(cluster, library, viewer_count * static_cast<int>(cluster.group_count()));
  std::ranges::for_each(viewers, &ViewerWorkload::RequireMoves);
  for (const TimePoint end_time = world.Now() + kFaultPeriod; world.Now() < end_time;) faults.InjectNextFault();
  FinishViewers(world, viewers);
  for (GroupIndex group = 0; group < cluster.group_count(); ++group) WaitForIdleGroup(cluster, group);
}

void RunPhases(SimulatedWorld& world, int viewer_count) {
  SimulatedCluster cluster(world);
  const HolderCheck holder_check(cluster);
  IngestWorkload library(cluster, /*draws_tracks=*/true);
  std::list<ViewerWorkload> viewers = StartViewers(cluster, library, viewer_count);

  std::optional<MisbehavingViewer> misbehaving_viewer;
  if (world.random().DrawBoolean(0.2)) misbehaving_viewer.emplace(cluster, library.saved_titles().front()->name);

  FaultInjector faults(cluster, library, world.Now() + kFaultPeriod);
  CheckInvariant(world.RunUntil([&] { return faults.is_finished(); }, kFaultPeriod + kMaxRecoveryTime),
                 "Rebuild: a group did not regain full redundancy");

  misbehaving_viewer.reset();
  FinishViewers(world, viewers);
  CheckReplacedNodesAreFenced(cluster, world.random().DrawElement(library.saved_titles())->name);

  for (GroupIndex group = 0; group < cluster.group_count(); ++group) WaitForIdleGroup(cluster, group);
  CheckAcknowledgedPositionSurvives(cluster, *world.random().DrawElement(library.saved_titles()));
  for (GroupIndex group = 0; group < cluster.group_count(); ++group) cluster.KillTolerableHolders(group);
  library.CheckDurability();
}

}  // namespace

Result<uint64_t> RunSimulation(Workload workload, uint64_t seed, int viewer_count, bool is_verbose) {
  SimulatedWorld world(seed);
  ConfigureSimulationLog(world, is_verbose);
  try {
    if (workload == Workload::kPlayback) RunPhases(world, viewer_count);
    if (workload == Workload::kRollback) RunRollbackPhases(world);
    if (workload == Workload::kDisks) RunDiskPhases(world);
    if (workload == Workload::kPositions) RunPositionPhases(world);
    if (workload == Workload::kShards) RunShardPhases(world);
    if (workload == Workload::kMoves) RunMovePhases(world, viewer_count);
    if (workload == Workload::kCopies) RunCopyPhases(world);
  } catch (const std::exception& error) {
    return MakeError(ErrorCode::kInternal, "{} (at {} s {})", error.what(), ToSeconds(world.Now().time_since_epoch()),
                     world.running_host_name);
  }
  return world.trace_hash();
}

}  // namespace stripecast
