#pragma once

#include <set>

#include "headend/catalog/catalog_context.h"

namespace stripecast {

// Merges the markers that the nodes keep into the catalog. It is safe while the cluster is in use.
class CatalogRestorer {
 public:
  explicit CatalogRestorer(const CatalogContext& context) : context_(context) {}

  // Restores each owned group that this catalog has not seen: a new group, or any group after etcd was wiped. Call it
  // periodically.
  void RestoreUnknownGroups();
  void RestoreAllGroups(Completion<proto::RestoreReport> done);
  void RestoreReplica(const proto::GroupConfig& group, ReplicaId id, Completion<> done);

 private:
  struct Scan;
  struct Outcome {
    std::set<std::string> restored_names;
    std::set<std::string> renamed_names;
  };

  void MergeAllGroups(Completion<proto::RestoreReport> done);
  void RestoreGroup(const proto::GroupConfig& group, std::shared_ptr<Outcome> outcome, Completion<> done);
  void ReadMarkers(const std::shared_ptr<Scan>& scan, const std::string& address,
                   const google::protobuf::MessageLite& request);
  void MergeNextTitles(const std::shared_ptr<Scan>& scan);
  void MergeTitle(std::vector<proto::ReplicaMarker> markers, Outcome& outcome, Completion<> done);

  const CatalogContext& context_;
  // For each group that is being restored or has failed: when the next attempt may start.
  std::map<GroupIndex, TimePoint> next_attempt_times_;
  Lifetime lifetime_;
};

}  // namespace stripecast
