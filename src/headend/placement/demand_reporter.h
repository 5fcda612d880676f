#pragma once

#include <absl/container/flat_hash_set.h>

#include "headend/catalog/catalog_index.h"
#include "headend/placement/cost_model.h"
#include "headend/placement/demand.pb.h"

namespace stripecast {

// Reduces an owner's demand to what one round of the planner needs, so that a round's work depends on the number of
// groups and not on that of the active titles.
//
// Additions are greedy and only a few run at once in a group, so its hottest titles contain the next ones. Reclamation
// and the demand history get all other titles in turn, by the range of names in the request.
class DemandReporter {
 public:
  // For each of the two rankings: by demand, for copies, and by the value of the next mirror layer.
  static constexpr size_t kHotTitlesPerGroup = 16;

  // The arguments must outlive the reporter.
  DemandReporter(const proto::GetDemandRequest& request, const CatalogIndex& index, CostModel cost_model);

  // Returns whether each owner's report has all of the demand for `title`.
  [[nodiscard]] bool IsRequested(const proto::TitleRecord& title) const;
  void AddGroup(proto::GroupDemand demand, GroupLayout layout, proto::DemandReport& report) const;

 private:
  const proto::GetDemandRequest& request_;
  const CatalogIndex& index_;
  CostModel cost_model_;
  absl::flat_hash_set<uint64_t> requested_ids_;
};

}  // namespace stripecast
