#include "tests/simulation/system/move_faults.h"

#include <spdlog/spdlog.h>

#include "client/api/catalog_api.h"
#include "tests/simulation/system/invariant.h"

namespace stripecast {
namespace {

constexpr Duration kMaxRecoveryTime = 4min;
// Head-ends have noticed an outage by then.
constexpr Duration kDetectionTime = 5s;

}  // namespace

void PrepareReplicas(SimulatedCluster& cluster, HeadendClient& client, const std::string& title, int replica_count) {
  SimulatedWorld& world = cluster.world();
  const std::string target = fmt::format("/v1/titles/{}/preparation", title);
  ApiRequest request{.method = "PUT", .target = target, .body = {{"replicas", replica_count}}};
  for (const TimePoint deadline = world.Now() + kMaxRecoveryTime;; request = {.target = target}) {
    RequireSuccess(world.Await<Json>([&](auto done) { client.Call(request, done); }), "Liveness: a preparation");
    world.RunFor(1s);
    const Json state = world.Await<Json>([&](auto done) { client.Call({.target = target}, done); }).value();
    if (state.at("pending_replica_count") == 0 && std::ssize(state.at("groups")) >= replica_count) return;
    CheckInvariant(world.Now() < deadline, "Liveness: {} has not been copied", title);
  }
}

ClusterPlan MoveFaults::DrawPlan(Random& random) {
  ClusterPlan plan;
  plan.group_count = random.DrawInteger(3, 4);
  plan.headend_count = random.DrawInteger(1, 2);
  plan.headend.group_size = random.DrawInteger(4, 8);
  plan.node.link_mbit = 1000;
  return plan;
}

MoveFaults::MoveFaults(SimulatedCluster& cluster, const IngestWorkload& library)
    : cluster_(cluster), library_(library) {
  for (const SyntheticTitle* title : library.saved_titles()) PrepareReplicas(cluster, *client_, title->name, 2);
}

void MoveFaults::InjectNextFault() {
  world_.RunFor(random_.DrawDuration(2s, 10s));
  const GroupIndex group = random_.DrawInteger(0, cluster_.group_count() - 1);
  random_.DrawBoolean(0.3) ? DrainGroup(group) : FailGroup(group);
  for (const SyntheticTitle* title : library_.saved_titles()) PrepareReplicas(cluster_, *client_, title->name, 2);
}

void MoveFaults::DrainGroup(GroupIndex group) {
  spdlog::info("draining group {}", group);
  const auto set_draining = [&](bool is_draining) {
    RequireSuccess(world_.Await([&](auto done) { CatalogApi(*client_).SetGroupDraining(group, is_draining, done); }),
                   "Liveness: a drain");
  };
  set_draining(true);
  WaitForStatus(
      group, [](const Json& status) { return status.at("admitted_viewers") == 0; },
      "Liveness: a drained group keeps its streams");
  set_draining(false);
  world_.RunFor(20s);  // It takes its account shards again.
}

void MoveFaults::FailGroup(GroupIndex group) {
  const std::vector<Admission> ended_grants = EndViewers();
  std::vector<SimulatedServer*> nodes = cluster_.ListSlotHolders(group);
  if (random_.DrawBoolean()) nodes.resize(random_.DrawInteger(2, nodes.size()));
  const uint64_t kind = random_.DrawInteger(0, 2);
  spdlog::info("fault: {} of {} nodes of group {}", std::array{"kill", "power loss", "pause"}[kind], nodes.size(),
               group);
  ++cluster_.outage_counts[group];
  for (SimulatedServer* node : nodes) {
    if (kind == 0) node->Kill();
    if (kind == 1) node->CutPower();
    if (kind == 2) node->SetPaused(true);
  }
  if (random_.DrawBoolean(0.7)) {
    world_.RunFor(kDetectionTime);
    CheckViewersStayEnded(ended_grants);
    world_.RunFor(20s);
  }
  world_.RunFor(random_.DrawDuration(100ms, kDetectionTime));
  for (SimulatedServer* node : nodes) {
    node->SetPaused(false);
    node->Start();
    cluster_.fault_end_times[node->host().name] = world_.Now();
  }
  WaitForStatus(
      group, [](const Json& status) { return status.at("redundancy") == "full"; },
      "Rebuild: a group did not regain full redundancy");
  --cluster_.outage_counts[group];
  CheckViewersStayEnded(ended_grants);
}

std::vector<Admission> MoveFaults::EndViewers() {
  StreamApi api(*client_);
  std::vector<Admission> grants;
  for (const SyntheticTitle* title : library_.saved_titles()) {
    const auto grant = world_.Await<Admission>([&](auto done) { api.AdmitStream({.title = title->name}, done); });
    if (!grant) continue;
    const StreamId id = grant->stream_id;
    const bool has_ended = random_.DrawBoolean()
                               ? world_.Await([&](auto done) { api.RevokeStream(id, done); }).has_value()
                               : world_.Await<Admission>([&](auto done) { api.ResumeStream(id, done); }).has_value();
    if (has_ended) grants.push_back(*grant);
  }
  return grants;
}

void MoveFaults::CheckViewersStayEnded(const std::vector<Admission>& grants) {
  for (const Admission& grant : grants) {
    const auto renewed = world_.Await<StreamGrant>(
        [&](auto done) { StreamApi(*client_).CreateGrantRenewer()({grant.ticket, ViewerPosition{}}, done); });
    CheckInvariant(!renewed, "Access: a revoked or fenced viewer of stream {} has a new ticket",
                   FormatId(grant.stream_id));
  }
}

void MoveFaults::WaitForStatus(GroupIndex group, std::function<bool(const Json&)> predicate,
                               std::string_view violation) {
  bool has_matched = false;
  cluster_.WaitForGroupStatus(group, std::move(predicate), [&] { has_matched = true; });
  CheckInvariant(world_.RunUntil([&] { return has_matched; }, kMaxRecoveryTime), "{}", violation);
}

}  // namespace stripecast
