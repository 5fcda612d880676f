#pragma once

#include "tests/simulation/system/ingest_workload.h"

namespace stripecast {

// A simulated cluster without viewers, with operations on the files of its nodes. Slots are those of group 0.
class DiskCluster {
 public:
  using Files = std::map<std::string, std::string>;  // Contents by path.

  // Runs the simulation until each group has a title.
  DiskCluster(SimulatedWorld& world, const ClusterPlan& plan);

  // Both run the simulation until they have a result.
  void SaveTitle();
  Result<Json> CallApi(const std::string& method, const std::string& target, Json body = {});

  SimulatedServer& GetHolder(SlotIndex slot) { return *servers.ListSlotHolders(0).at(slot); }
  Result<Json> ReplaceHolder(SlotIndex slot);
  std::string GetRedundancy(GroupIndex group = 0);
  // Polls the status, and returns at the first one in which the group's redundancy is among `states`.
  bool WaitForRedundancy(const std::set<std::string>& states, Duration timeout, GroupIndex group = 0);
  bool WaitForFullRedundancy(Duration timeout, GroupIndex group = 0) {
    return WaitForRedundancy({"full"}, timeout, group);
  }

  // Returns the files that the holder of `slot` has for that slot, and whose names end with `suffix`.
  Files ReadFiles(SlotIndex slot, std::string_view suffix);
  // Both act durably and behind the node's back. An absent `content` removes the file.
  void ReplaceFile(SlotIndex slot, const std::string& path, const std::optional<std::string>& content);
  void OverwriteLayers(SlotIndex slot);
  // Has the holder of `slot` scrub the replica of the file `path`, and does not wait.
  void StartScrub(SlotIndex slot, const std::string& path);

  SimulatedCluster servers;
  IngestWorkload library{servers, /*draws_tracks=*/true};

 private:
  SimulatedWorld& world_;
  SimulatedProcess process_{world_, "administrator"};
  std::unique_ptr<HeadendClient> client_ = servers.CreateClient(process_);
  std::vector<std::unique_ptr<RpcClient>> nodes_;
};

}  // namespace stripecast
