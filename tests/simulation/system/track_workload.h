#pragma once

#include <list>
#include <set>

#include "ingest/title_operations.h"
#include "tests/simulation/system/simulated_cluster.h"
#include "tests/simulation/system/synthetic_title.h"

namespace stripecast {

// One client that adds tracks to a title with two copies, and removes them. It records what was acknowledged; a request
// that failed may take effect at any later time, or never.
class TrackWorkload {
 public:
  static constexpr const char* kTitleName = "dubbed";

  // Runs the simulation until the title is saved. The arguments belong to `process`, and must outlive the workload.
  TrackWorkload(SimulatedCluster& cluster, SimulatedProcess& process, HeadendClient& headends, TitleClient& titles);

  // Reads the title, and adds or removes one track. One call at a time.
  Task<> ChangeTracks();
  // Runs the simulation to check that no acknowledged change was undone, and that every listed track can be read.
  void CheckTracks();
  // Runs the simulation for one lookup. Returns an empty string if the title has `min_count` copies, all complete.
  std::string FindMissingCopy(size_t min_count);

 private:
  Task<> AddTrack(const proto::TitleInfo& base);
  Task<> RemoveTrack(const proto::TitleInfo& base);
  void CompareTracks(const proto::TitleInfo& version);
  proto::TitleLocation LocateTitle();

  SimulatedWorld& world_;
  TitleClient& titles_;
  CatalogApi catalog_;
  std::unique_ptr<RpcClient> nodes_;
  TitleContext context_;
  std::list<SyntheticTitle> contents_;
  std::set<uint64_t> added_ids_;    // Their addition was acknowledged, and no removal was requested.
  std::set<uint64_t> removed_ids_;  // Their removal was acknowledged.
  std::string violation_;           // A coroutine cannot throw it.
};

}  // namespace stripecast
