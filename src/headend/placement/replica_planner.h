#pragma once

#include <optional>

#include "headend/catalog/catalog_context.h"
#include "headend/placement/move_planner.h"
#include "headend/placement/policy/demand_history.h"
#include "headend/placement/policy/demand_policy.h"
#include "headend/placement/snapshot_builder.h"

namespace stripecast {

// Runs the demand policy, drains and rebalancing while this head-end owns the lowest group. It only records in the
// catalog which replicas and layers should exist; each group's ReplicaReconciler does the work.
class ReplicaPlanner {
 public:
  ReplicaPlanner(const CatalogContext& context, ViewerXor viewer_xor);

  // Works on every head-end. Fails with kUnavailable while the demand of a readable group is unknown.
  void FetchPreparationStatus(TitleId title_id, Completion<PreparationStatus> done);

 private:
  [[nodiscard]] PolicySettings GetSettings() const;
  // The report omits the groups whose owners do not answer.
  void CollectDemand(Callback<const proto::DemandReport&> done);
  void StartRound();
  void RunRound(const proto::DemandReport& report);
  // Adds the titles that have demand or are prepared.
  [[nodiscard]] SnapshotBuilder StartSnapshot(const proto::DemandReport& report) const;
  DemandSnapshot BuildSnapshot(const proto::DemandReport& report);
  // `replaced_replica` retires when the copy that `action` starts is published.
  void RecordAction(const PolicyAction& action, ReplicaId replaced_replica, Completion<> done);
  void RecordMove(const ReplicaMove& move, Completion<> done);

  const CatalogContext& context_;
  CostModel cost_model_;
  // Absent while another head-end plans.
  std::optional<DemandHistory> history_;
  std::optional<TimePoint> balanced_since_;  // Set while a rebalance has nothing to move.
  // The first name of the next titles that are examined for replicas and layers to reclaim.
  std::string scan_cursor_;
  std::unique_ptr<Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace stripecast
