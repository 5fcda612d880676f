#pragma once

#include <map>
#include <set>

#include "headend/catalog/title_copy.h"
#include "headend/placement/cost_model.h"
#include "headend/placement/demand.pb.h"
#include "headend/placement/placement.h"
#include "headend/placement/policy/snapshot.h"

namespace stripecast {

// Assembles the input of the demand policy. `groups` and `index` must not change during its lifetime.
class SnapshotBuilder {
 public:
  SnapshotBuilder(const std::map<GroupIndex, GroupView>& groups, const CatalogIndex& index, CostModel cost_model,
                  WallTime now);

  void AddDemand(const proto::GroupDemand& demand);
  // Adds `title` even if it has no demand, if it has something to reclaim.
  void AddIdleTitle(const proto::TitleRecord& title);
  // Does nothing unless a copy of `title` is in a readable group.
  void AddPreparation(const proto::TitleRecord& title);
  DemandSnapshot TakeSnapshot() { return std::move(snapshot_); }

 private:
  // Returns null if no copy in a readable group serves.
  TitleSnapshot* AddTitle(const proto::TitleRecord& title);
  // Returns the groups whose copies of `title` are about to get the parts that they lack.
  [[nodiscard]] std::set<GroupIndex> ListCompletedGroups(const proto::TitleRecord& title) const;
  // With `will_be_completed`, the missing parts count as being copied.
  [[nodiscard]] CopySnapshot DescribeCopy(const TitleCopy& copy, const std::vector<PartSnapshot>& parts,
                                          bool will_be_completed) const;
  void CountPendingWrites();

  const std::map<GroupIndex, GroupView>& groups_;
  const CatalogIndex& index_;
  CostModel cost_model_;
  WallTime now_;
  GroupSpaces spaces_ = GetGroupSpaces(groups_, index_);
  DemandSnapshot snapshot_;
  absl::flat_hash_map<TitleId, size_t> title_indexes_;
};

}  // namespace stripecast
