#pragma once

#include "headend/recovery/rollback_detector.h"

namespace stripecast {

// Keeps the rights of each title in two groups, if the cluster has two.
//
// The rights belong to the name, so they must outlast the title's media. If only the title's own group had them, a loss
// of that group and of etcd would let the next ingest publish an embargoed title. A group without a replica gets them
// in a tombstone, which a restore of the catalog merges like any marker. Not thread-safe.
class RightsCopier {
 public:
  // The arguments must outlive this object.
  RightsCopier(const CatalogContext& context, RollbackDetector& detector) : context_(context), detector_(detector) {}

  // Returns the group that should get the rights of `title`, or null if two have them or no other is readable.
  [[nodiscard]] const GroupView* FindTargetGroup(const proto::TitleRecord& title) const;
  // Stores the rights of `title` in FindTargetGroup, if there is one. Fails if no marker would have them. A tombstone
  // also names the current version, so the title's own markers must have made its last change of version durable.
  Task<> CopyRights(proto::TitleRecord title);
  // Starts CopyRights for the next records of a circular scan, if this head-end owns their target groups.
  void StartStep();

 private:
  const CatalogContext& context_;
  RollbackDetector& detector_;
  std::string next_name_;
  TaskGroup copies_;
};

// Returns whether a group has the present rights of `title` in a tombstone from RightsCopier.
inline bool HasRightsCopy(const proto::TitleRecord& title) {
  return title.has_rights_copies() && title.rights_copies().command() == title.rights().command();
}

}  // namespace stripecast
