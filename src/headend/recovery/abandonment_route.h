#pragma once

#include "headend/catalog/refresh.pb.h"
#include "headend/cluster/cluster_controller.h"
#include "headend/recovery/rollback_detector.h"

namespace stripecast {

// The HTTP route that removes a group whose disks are lost, unless anything shows that they are not. Not thread-safe.
class AbandonmentRoute {
 public:
  AbandonmentRoute(const CatalogContext& context, ClusterController& controller, RollbackDetector& detector);

 private:
  Task<> AnswerAbandonment(ApiCall call, uint64_t command);
  Task<GroupIndex> AbandonGroup(ApiCall call, uint64_t command);
  // Fails unless two slots of the group are empty, or out of reach of every live head-end and node. The
  // holders of `readable_slots` have reported the group as readable to the client. Returns the slots that answer.
  Task<SlotMask> CheckGroupIsLost(GroupIndex index, SlotMask readable_slots);
  // Returns nullopt if the nodes outside `live_slots` are too few to hold a title.
  [[nodiscard]] std::optional<proto::FileRetention> PlanFileRetention(GroupIndex index, SlotMask live_slots) const;
  Task<proto::GroupProbe> ProbeGroup(GroupIndex index);
  // Returns the slots whose holders report the group as readable to any spare or node of another group.
  Task<SlotMask> ProbeThroughOtherNodes(GroupIndex index);
  void AddIndirectEvidence(GroupIndex index, proto::GroupProbe& probe) const;

  const CatalogContext& context_;
  ClusterController& controller_;
  RollbackDetector& detector_;
  TaskGroup calls_;
};

}  // namespace stripecast
