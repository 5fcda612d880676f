#pragma once

#include <map>
#include <set>

#include "client/api/headend_client.h"
#include "headend/cluster/cluster_view.h"
#include "metadata/memory_store.h"
#include "node/membership/membership.h"
#include "tests/simulation/runtime/simulated_process.h"

namespace stripecast {

struct ControlPlaneShape {
  uint32_t group_count = 1;
  uint32_t group_size = 8;
  uint32_t spare_count = 1;
  uint32_t headend_count = 1;
  uint64_t seed = 1;
  uint32_t parity_count = 1;
  bool has_machines = false;  // Puts each "node-G-S" on "machine-S" instead of in a rack.
};

// The production membership and cluster control code in the simulator, without titles or viewers. Storage is a model in
// which a rebuild takes about 20 s and waits while another holder is dead.
//
// Hosts are "node-G-S" in the failure domain "rack-S", "spare-N" and "headend-N". Blocking the destination "etcd" cuts
// a head-end off from the metadata store.
class ControlPlane {
 public:
  // Starts every process and forms the groups.
  explicit ControlPlane(ControlPlaneShape shape);
  ~ControlPlane();

  // Both replace a running process. Each start of a node uses a new port.
  void StartNode(const std::string& name, const std::string& failure_domain = "");
  void StartHeadend(const std::string& name);
  void KillProcess(const std::string& name);
  void SetPaused(const std::string& name, bool is_paused);
  // Drops the packets from `name` to every host whose name starts with `prefix`.
  void BlockPackets(const std::string& name, const std::string& prefix);
  void UnblockPackets(const std::string& name) { world.GetHost(name).blocked_destinations.clear(); }

  Result<Json> CallApi(const std::string& method, const std::string& target, Json body = {});
  Json GetStatus() { return CallApi("GET", "/v1/status").value(); }
  Json GetNodeStatus(const std::string& name);
  // Checks `condition` every 100 ms.
  bool WaitUntil(Duration timeout, const std::function<bool()>& condition);
  bool WaitForFullRedundancy(Duration timeout);

  Membership& GetMembership(const std::string& name);
  ClusterView& GetView(const std::string& headend);
  // Returns the running head-ends that consider themselves the owner of `group`.
  std::vector<std::string> GetOwners(GroupIndex group);
  std::string GetHolderName(GroupIndex group, int slot);

  SimulatedWorld world;
  MemoryDatabase database;
  bool has_titles = true;                            // Otherwise, no node reports stored bytes.
  std::set<std::string> damaged_node_names;          // These holders report an unrecoverable piece.
  std::function<void(NodeOptions&)> configure_node;  // If set, it runs at each start of a node.
  std::map<std::string, Error> fatal_errors;         // By the host whose node has stopped.

 private:
  struct NodeProcess;
  struct HeadendProcess;
  struct StoredSlot {
    std::pair<uint64_t, SlotIndex> group_id_and_slot;
    uint64_t byte_count = 0;
  };

  proto::NodeStatus AdvanceStorageModel(const Membership& membership);

  ControlPlaneShape shape_;
  KeyRing keys_{.cluster_id = "test", .active_key_id = 1, .keys = {{1, {std::string(32, 'k'), std::string(32, 'g')}}}};
  uint32_t last_port_ = 1000;
  std::map<NodeId, StoredSlot> stored_slots_;
  std::map<std::string, std::unique_ptr<NodeProcess>> nodes_;
  std::map<std::string, std::unique_ptr<HeadendProcess>> headends_;
  SimulatedProcess client_process_{world, "client"};
  std::unique_ptr<HeadendClient> client_;
};

}  // namespace stripecast
