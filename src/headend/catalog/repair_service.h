#pragma once

#include <set>

#include "headend/catalog/catalog_context.h"

namespace stripecast {

// The catalog's part in rebuild and repair: it tells nodes which replicas they must hold and where other copies are,
// and records the replicas that they cannot recover.
class RepairService {
 public:
  explicit RepairService(const CatalogContext& context);

  // Copies the damage reports of the owned groups' nodes into the catalog. Call it periodically.
  void RecordDamage();

 private:
  Result<proto::MarkerPage> ListGroupReplicas(const proto::ListGroupReplicasRequest& request);
  [[nodiscard]] proto::TitleLocation LocateAlternates(const proto::ReplicaMarker& marker) const;
  void SetDamaged(ReplicaId id, bool is_damaged);

  const CatalogContext& context_;
  std::set<ReplicaId> updating_replicas_;
  Lifetime lifetime_;
};

}  // namespace stripecast
