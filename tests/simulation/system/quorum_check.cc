#include "tests/simulation/system/quorum_check.h"

#include <spdlog/spdlog.h>

#include "client/api/stream_api.h"
#include "protocol/group_config.h"
#include "tests/simulation/system/invariant.h"

namespace stripecast {
namespace {

// Longer than a write and its sync take.
constexpr Duration kUnpauseInterval = 100ms;
// A smaller group may need its dead node for a resume; see docs/design/positions.md.
constexpr size_t kMinSelfSufficientGroupSize = 5;
constexpr Duration kMaxResumeTime = 1min;
constexpr Duration kMaxRecoveryTime = 4min;

// Pauses all nodes, and lets one more in each group run until the head-end answers, in the order of the slots from
// `first_slot` on. The others stay paused.
AdmissionResult AdmitOnFewestNodes(SimulatedCluster& cluster, StreamApi& api, const AdmissionRequest& request,
                                   size_t first_slot) {
  for (SimulatedServer* node : cluster.ListServers("node")) node->SetPaused(true);
  std::optional<AdmissionResult> result;
  api.AdmitStream(request, [&](AdmissionResult admission) { result = std::move(admission); });
  for (size_t slot = first_slot; !cluster.world().RunUntil([&] { return result.has_value(); }, kUnpauseInterval);
       ++slot) {
    for (GroupIndex group = 0; group < cluster.group_count(); ++group) {
      const auto holders = cluster.ListSlotHolders(group);
      holders[slot % holders.size()]->SetPaused(false);
    }
  }
  return std::move(*result);
}

}  // namespace

void CheckAcknowledgedPositionSurvives(SimulatedCluster& cluster, const SyntheticTitle& title) {
  SimulatedWorld& world = cluster.world();
  SimulatedProcess process(world, "quorum-viewer");
  const auto headends = cluster.CreateClient(process);
  StreamApi api(*headends);
  const size_t first_slot = world.random().DrawInteger(0, kMaxGroupSize - 1);
  const AdmissionRequest request{.title = title.name, .start_time = title.start_times[title.units.size() / 2]};
  const StreamGrant grant = RequireSuccess<Admission>(AdmitOnFewestNodes(cluster, api, request, first_slot),
                                                      "Admission: a request during a short pause of the nodes");

  spdlog::info("fault: power loss on all servers after the admission of {}", FormatId(grant.stream_id));
  const auto holders = cluster.ListSlotHolders(grant.group.group());
  std::vector<SimulatedServer*> dead_nodes;
  while (dead_nodes.size() < GetErasureScheme(grant.group).parity_count())
    dead_nodes.push_back(holders[(first_slot + dead_nodes.size()) % holders.size()]);
  for (SimulatedServer* server : cluster.ListServers("")) server->CutPower();
  for (SimulatedServer* server : cluster.ListServers("")) {
    if (std::ranges::count(dead_nodes, server) == 0) server->Start();
  }
  if (holders.size() < kMinSelfSufficientGroupSize) {
    world.RunFor(5s);
    std::ranges::for_each(dead_nodes, &SimulatedServer::Start);
  }

  const TimePoint end_time = world.Now() + kMaxResumeTime;
  Result<Admission> resumed;
  do {
    world.RunFor(1s);
    resumed = world.Await<Admission>([&](auto done) { api.ResumeStream(grant.stream_id, done); });
  } while (!resumed && resumed.error().code != ErrorCode::kNotFound && world.Now() < end_time);
  CheckInvariant(
      RequireSuccess(resumed, "Position: the resume of an acknowledged stream").start_time == grant.start_time,
      "Position: a resume after a power loss does not start at the acknowledged position");

  std::ranges::for_each(dead_nodes, &SimulatedServer::Start);
  uint32_t recovered_count = 0;
  for (GroupIndex group = 0; group < cluster.group_count(); ++group) {
    cluster.WaitForGroupStatus(
        group, [](const Json& status) { return status.at("redundancy") == "full"; }, [&] { ++recovered_count; });
  }
  CheckInvariant(world.RunUntil([&] { return recovered_count == cluster.group_count(); }, kMaxRecoveryTime),
                 "Rebuild: a group did not regain full redundancy after a power loss");
  RequireSuccess(world.Await([&](auto done) { api.RevokeStream(grant.stream_id, done); }), "Admission: a revocation");
}

}  // namespace stripecast
