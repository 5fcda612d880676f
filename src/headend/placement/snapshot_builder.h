#pragma once

#include <map>

#include "erasure/reconstruction_plan.h"
#include "headend/placement/demand.pb.h"
#include "headend/placement/placement.h"
#include "headend/placement/policy/snapshot.h"

namespace stripecast {

// What the cluster's reconstruction method lets the policy assume and build.
struct CostModel {
  ViewerXor viewer_xor = ViewerXor::kPrefix;
  bool has_mirrors = true;
};

// Assembles the input of the demand policy. `groups` and `index` must not change during its lifetime.
class SnapshotBuilder {
 public:
  SnapshotBuilder(const std::map<GroupIndex, GroupView>& groups, const CatalogIndex& index, CostModel cost_model);

  void AddDemand(const proto::GroupDemand& demand);
  // Adds the renditions of `title` even if they have no demand.
  void AddTitle(const proto::TitleRecord& title);
  // Does nothing unless every rendition of `title` has an intact replica.
  void AddPreparation(const proto::TitleRecord& title);
  DemandSnapshot TakeSnapshot() { return std::move(snapshot_); }

 private:
  // Returns null if the rendition has no intact replica.
  RenditionSnapshot* AddRendition(const proto::TitleRecord& title, uint32_t rendition);

  const std::map<GroupIndex, GroupView>& groups_;
  const CatalogIndex& index_;
  DemandSnapshot snapshot_;
  absl::flat_hash_map<std::pair<TitleId, uint32_t>, size_t> rendition_indexes_;
};

}  // namespace stripecast
