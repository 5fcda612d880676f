#pragma once

#include <set>

#include "headend/catalog/marker_sender.h"

namespace stripecast {

// The catalog's part in rebuild and repair: it tells nodes which replicas they must hold and where other copies are,
// and records the replicas that they cannot recover.
class RepairService {
 public:
  RepairService(const CatalogContext& context, RollbackDetector& detector, const MarkerSender& marker_sender);

  // Copies the damage reports of the owned groups' nodes into the catalog. Call it periodically.
  void RecordDamage();

 private:
  Task<> AwaitDamageRecord(ReplicaId id);
  Task<proto::MarkerPage> ListGroupReplicas(proto::ListGroupReplicasRequest request);
  [[nodiscard]] proto::AlternateReplicas LocateAlternates(const proto::ReplicaMarker& marker) const;
  void SetDamaged(ReplicaId id, bool is_damaged);

  const CatalogContext& context_;
  RollbackDetector& detector_;
  const MarkerSender& marker_sender_;
  std::set<ReplicaId> updating_replicas_;
  Lifetime lifetime_;
  TaskGroup calls_;
};

}  // namespace stripecast
