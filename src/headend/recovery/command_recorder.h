#pragma once

#include "headend/cluster/cluster_controller.h"
#include "headend/recovery/rollback_detector.h"

namespace stripecast {

// Keeps an operator's command on a group through a loss of etcd. The group's nodes store it in its configuration. If no
// majority of them does, the catalog's stamp has a drain flag or a maintenance period instead, and the slot's new
// holder a replacement. Not thread-safe.
class CommandRecorder {
 public:
  CommandRecorder(const CatalogContext& context, ClusterController& controller, RollbackDetector& detector)
      : context_(context), controller_(controller), detector_(detector) {}

  // Implements GroupGuards::store_command.
  void StoreCommand(const proto::GroupConfig& config, GroupCommand command, Completion<> done);
  // Commits the stamp's commands to each owned group whose configuration lacks them. Call it periodically.
  void RestoreCommands();

 private:
  Task<> StoreOnNodes(proto::GroupConfig config, GroupCommand command);
  [[nodiscard]] bool IsStoredByGroup(const proto::GroupConfig& config, GroupCommand command) const;

  const CatalogContext& context_;
  ClusterController& controller_;
  RollbackDetector& detector_;
  TaskGroup calls_;
  TaskGroup commits_;
};

}  // namespace stripecast
