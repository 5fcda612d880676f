#pragma once

#include <optional>

#include "headend/catalog/catalog_context.h"
#include "headend/placement/move_planner.h"
#include "headend/placement/policy/demand_history.h"
#include "headend/placement/policy/demand_policy.h"
#include "headend/placement/snapshot_builder.h"

namespace stripecast {

// Runs StartCopy on `draft`, unless the group `index` takes no copies or a part has no intact source.
void StartCopyTo(const CatalogContext& context, GroupIndex index, ReplicaId replaced_replica,
                 CatalogStore::Draft& draft);

// Runs the demand policy, drains and rebalancing while this head-end owns the lowest group. It only records in the
// catalog which replicas and layers should exist; each group's ReplicaReconciler does the work. On every head-end, it
// reports the demand of the owned groups.
class ReplicaPlanner {
 public:
  ReplicaPlanner(const CatalogContext& context, ViewerXor viewer_xor);

  // Works on every head-end. Fails with kUnavailable while the demand of a readable group is unknown. The copies
  // that the title's prepared_copy_count will cause count as pending.
  void FetchPreparationStatus(TitleId title_id, Completion<PreparationStatus> done);

 private:
  [[nodiscard]] PolicySettings GetSettings() const;
  [[nodiscard]] proto::DemandReport ReportDemand(const proto::GetDemandRequest& request) const;
  // Returns a request for the prepared titles.
  [[nodiscard]] proto::GetDemandRequest MakeDemandRequest() const;
  // The report omits the groups whose owners do not answer.
  void CollectDemand(const proto::GetDemandRequest& request, Callback<const proto::DemandReport&> done);
  void StartRound();
  void RunRound(const proto::GetDemandRequest& request, const proto::DemandReport& report);
  // Adds the titles that have demand or are prepared.
  [[nodiscard]] SnapshotBuilder StartSnapshot(const proto::DemandReport& report) const;
  [[nodiscard]] DemandSnapshot BuildSnapshot(const proto::GetDemandRequest& request,
                                             const proto::DemandReport& report) const;
  // Runs `edit` on the title if its version is still the planned one.
  void UpdateTitle(TitleId title_id, std::function<void(CatalogStore::Draft&)> edit, Completion<> done);
  // `actions` belong to one title.
  void RecordActions(std::vector<PolicyAction> actions, Completion<> done);
  void RecordMove(const CopyMove& move, Completion<> done);

  const CatalogContext& context_;
  CostModel cost_model_;
  // Absent while another head-end plans.
  std::optional<DemandHistory> history_;
  std::optional<TimePoint> balanced_since_;  // Set while a rebalance has nothing to move.
  // The first name of the next titles that are examined for replicas and layers to reclaim.
  std::string scan_cursor_;
  std::set<uint64_t> hot_title_ids_;  // In the last round's report.
  prometheus::Counter& round_counter_ = GetCounter(context_.headend.runtime.metrics, "planner_rounds_total",
                                                   "Rounds of the planner of copies and layers.");
  std::unique_ptr<Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace stripecast
