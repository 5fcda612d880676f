#pragma once

#include "ingest/title_client.h"
#include "rpc/rpc.h"
#include "tests/simulation/system/simulated_cluster.h"
#include "tests/simulation/system/synthetic_title.h"

namespace stripecast {

// Ingests titles, and checks the durability promise for them.
class IngestWorkload {
 public:
  // Runs the simulation until each group has a title.
  explicit IngestWorkload(SimulatedCluster& cluster, bool draws_tracks = false);

  // Starts an ingest in a new process. With `crash_delay`, kills that process after this time.
  void StartIngest(std::optional<Duration> crash_delay);

  // Deletes a title, which may be playing, unless it is the only one.
  void DeleteTitle();

  // Has the nodes repair the corruption in `group`, and then check every title until none has a problem.
  void RepairGroup(GroupIndex group, Callback<> done);
  // Runs the simulation to check that every acknowledged title is listed and that every listed title reads back.
  void CheckDurability();

  [[nodiscard]] const std::vector<const SyntheticTitle*>& saved_titles() const { return saved_titles_; }

 private:
  struct Client {
    Client(SimulatedCluster& cluster, const std::string& host_name);
    SimulatedProcess process;
    std::unique_ptr<HeadendClient> headends;
    std::unique_ptr<TitleClient> titles;
  };

  void ScrubCorruptedDisks(GroupIndex group, Callback<> done);
  void RepairTitlesAfter(const std::string& name, Callback<> done);

  SimulatedCluster& cluster_;
  SimulatedWorld& world_;
  bool draws_tracks_;  // Otherwise each title is interleaved, and has one replica in a group.
  std::map<std::string, SyntheticTitle> titles_;
  std::vector<const SyntheticTitle*> saved_titles_;
  std::set<std::string> deleted_names_;     // Of acknowledged deletions.
  std::map<std::string, Client> writers_;   // By title.
  std::set<std::string> unfinished_names_;  // Of the ingests that are running.
  Client reader_;
  std::unique_ptr<RpcClient> nodes_;
};

}  // namespace stripecast
