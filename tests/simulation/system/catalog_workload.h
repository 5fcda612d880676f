#pragma once

#include <list>

#include "base/task.h"
#include "client/api/catalog_api.h"
#include "ingest/title_client.h"
#include "tests/simulation/system/simulated_cluster.h"
#include "tests/simulation/system/synthetic_title.h"
#include "tests/simulation/system/track_workload.h"

namespace stripecast {

// Concurrent clients that replace, delete and read titles, change tracks, admit and revoke streams, replace nodes, and
// drain, remove and add groups. It records what was acknowledged; a request that failed may or may not have taken
// effect.
class CatalogWorkload {
 public:
  // Runs the simulation until the titles that never change are saved, and starts the clients.
  explicit CatalogWorkload(SimulatedCluster& cluster);

  // Runs the simulation until each client has finished its request.
  void StopClients();
  // Runs the simulation to check that no acknowledged change was undone.
  void CheckAcknowledgedChanges();

  // Each runs the simulation until it has the answer.
  Json FetchGroups();
  std::set<ReplicaId> FetchReplicaIds();
  // See TrackWorkload.
  std::string FindMissingCopy();

 private:
  struct Stream {
    Json request;
    std::string id;  // Empty until an admission is acknowledged.
    bool is_revoked = false;
  };

  Task<> RepeatStep(Duration max_delay, std::function<Task<>()> run_step);
  Task<> SaveTitle(std::string name);
  Task<> DeleteTitle(std::string name);
  Task<> ReadTitle(std::string name);
  Task<> UseStream();
  Task<> ChangeGroups();
  Task<> ReplaceNode();
  Task<Json> CallApi(const char* method, const std::string& target, const Json& body = Json());
  // Returns null if the title does not exist.
  Task<const SyntheticTitle*> ExportContent(std::string name);
  void CheckTitles();
  void CheckStreams();

  SimulatedCluster& cluster_;
  SimulatedWorld& world_;
  Random& random_;
  SimulatedProcess process_{world_, "client"};
  std::unique_ptr<HeadendClient> headends_;
  CatalogApi catalog_{*headends_};
  std::list<SyntheticTitle> contents_;
  std::unique_ptr<TitleClient> titles_;
  TrackWorkload tracks_{cluster_, process_, *headends_, *titles_};

  // For each name, the content of the last acknowledged change and of the failed ones after it. Null means no title.
  std::map<std::string, std::set<const SyntheticTitle*>> possible_contents_;
  std::map<std::pair<uint64_t, uint64_t>, const SyntheticTitle*> contents_by_version_;
  std::map<std::string, uint64_t> started_change_counts_;
  std::vector<const SyntheticTitle*> constant_titles_;
  std::list<Stream> streams_;
  std::set<GroupIndex> removed_groups_;
  std::string violation_;  // The last one that a client has seen. A coroutine cannot throw it.
  bool is_stopping_ = false;
  TaskGroup clients_;
};

}  // namespace stripecast
