#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>
#include <string>
#include <vector>

// The decisions of a rolling restart, as pure functions of the answer to GET /v1/status. See
// journal/rolling-restart.md.
namespace stripecast {

// Maps the label of a process to its instance id, which is empty if the process does not answer.
using InstanceIds = std::map<std::string, std::string>;

struct ServerProcess {
  // Such as "node storage-1-disk0". Names are unique only within a kind.
  [[nodiscard]] std::string GetLabel() const { return kind + " " + name; }

  std::string kind;  // "node", "head-end" or "gateway".
  std::string name;
  std::string machine;
  std::string instance_id;  // Empty if the process does not answer.
  std::string state;
  std::optional<uint32_t> group;  // Of a slot's holder.
};

struct RestartStep {
  // Returns the names of the processes of `kind`, separated by spaces.
  [[nodiscard]] std::string JoinNames(std::string_view kind) const;
  [[nodiscard]] bool HasSlots() const;

  std::string machine;
  std::vector<ServerProcess> processes;
};

class RestartPlan {
 public:
  // `interrupted_machine` is the one at which an earlier run has stopped, or empty, and `interrupted_ids` are those
  // that its processes had before. Throws if `status` has a name that is unsafe as an argument of a command.
  explicit RestartPlan(const nlohmann::json& status, std::string interrupted_machine = {},
                       InstanceIds interrupted_ids = {});

  // Returns the machines that are not in `completed_machines`: the interrupted one, then those with head-ends, those
  // with only spares, those with slots, and those with only gateways. It omits a machine on which no process answers or
  // is needed. Throws if a machine has two slots of one group.
  [[nodiscard]] std::vector<RestartStep> ListSteps(const std::set<std::string>& completed_machines) const;

  // Returns why no machine may be stopped now, or an empty string. The interrupted machine may be in any state.
  [[nodiscard]] std::string FindBlocker() const;

  // Returns the ids of the processes of `step` that must return: all but the nodes that are down and hold no slot.
  [[nodiscard]] InstanceIds GetExpectedIds(const RestartStep& step) const;
  // Returns the ids of all processes that answer.
  [[nodiscard]] InstanceIds GetRunningIds() const;
  // Returns which process of `previous_ids` is down or still has that id, or an empty string. Retired ones are ignored.
  [[nodiscard]] std::string FindPendingProcess(const InstanceIds& previous_ids) const;

 private:
  std::string interrupted_machine_;
  InstanceIds interrupted_ids_;
  std::vector<ServerProcess> processes_;
  std::string cluster_blocker_;
};

}  // namespace stripecast
