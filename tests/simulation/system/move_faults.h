#pragma once

#include "client/api/stream_api.h"
#include "tests/simulation/system/ingest_workload.h"

namespace stripecast {

// Runs the simulation until `title` has a complete copy in `replica_count` groups.
void PrepareReplicas(SimulatedCluster& cluster, HeadendClient& client, const std::string& title, int replica_count);

// Gives every title two copies, and then drains one group at a time, or fails more of its nodes than it has parities.
// It checks that no revoked or fenced viewer continues through a move.
class MoveFaults {
 public:
  static ClusterPlan DrawPlan(Random& random);

  // All methods run the simulation.
  MoveFaults(SimulatedCluster& cluster, const IngestWorkload& library);

  // Returns when the cluster has recovered.
  void InjectNextFault();

 private:
  void DrainGroup(GroupIndex group);
  void FailGroup(GroupIndex group);
  // Starts streams, and revokes or resumes them. Returns the grants that this has ended.
  std::vector<Admission> EndViewers();
  void CheckViewersStayEnded(const std::vector<Admission>& grants);
  void WaitForStatus(GroupIndex group, std::function<bool(const Json&)> predicate, std::string_view violation);

  SimulatedCluster& cluster_;
  const IngestWorkload& library_;
  SimulatedWorld& world_ = cluster_.world();
  Random& random_ = world_.random();
  SimulatedProcess process_{world_, "group-operator"};
  std::unique_ptr<HeadendClient> client_ = cluster_.CreateClient(process_);
};

}  // namespace stripecast
