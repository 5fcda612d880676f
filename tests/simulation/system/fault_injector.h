#pragma once

#include "tests/simulation/system/ingest_workload.h"
#include "tests/simulation/system/server_faults.h"

namespace stripecast {

// Injects random faults until `end_time`.
//
// Each group goes through a sequence of episodes, and has recovered from one before the next starts. Most episodes have
// at most one faulty node for each parity, which no viewer may notice. The others have more, and count as an outage of
// the group. Faults of head-ends and etcd, a power loss on all servers, a deletion and a drain overlap with the
// episodes.
class FaultInjector {
 public:
  FaultInjector(SimulatedCluster& cluster, IngestWorkload& library, TimePoint end_time);

  // Whether all faults have ended and all groups have recovered.
  [[nodiscard]] bool is_finished() const { return world_.Now() >= end_time_ && pending_count_ == 0; }

 private:
  // Like Simulator::Schedule, but counts in pending_count_.
  void Schedule(Duration delay, Callback<> callback);
  // Runs `callback` within `max_delay`, unless that is after end_time_.
  void ScheduleFault(Duration max_delay, Callback<> callback);
  // Returns the duration of the fault.
  Duration InjectFault(SimulatedServer& server, std::span<const ServerFault> faults);
  Duration DrawFaultDuration();

  void StartEpisode(GroupIndex group);
  void WaitForRecovery(GroupIndex group, Duration delay, bool is_outage, Callback<> done);
  void InjectControlPlaneFault();
  void CutAllPower();
  void StartIngest();

  SimulatedCluster& cluster_;
  IngestWorkload& library_;
  SimulatedWorld& world_;
  Random& random_;
  TimePoint end_time_;
  int pending_count_ = 0;
};

}  // namespace stripecast
