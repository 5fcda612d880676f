#pragma once

#include <map>
#include <set>

#include "headend/catalog/catalog_context.h"

namespace stripecast {

// Delivers commit markers and tombstones to the nodes. A marker stays pending in the catalog until every current holder
// of a slot has it, so delivery survives the failure of nodes and head-ends.
class MarkerSender {
 public:
  explicit MarkerSender(const CatalogContext& context) : context_(context) {}

  // Sends each node of the owned groups the pending markers that it has not acknowledged. Call it periodically.
  void SendPendingMarkers();

  // Makes one attempt to send the pending markers of one title, in any group. It fails unless a write quorum
  // has those that publish or delete the last version, so that this change survives the loss of etcd.
  void SendTitleMarkers(const proto::TitleRecord& title, Completion<> done);

 private:
  struct Delivery {
    uint64_t revision = 0;
    std::set<uint64_t> acknowledging_node_ids;
    bool is_finishing = false;
  };

  void SendRequest(const std::string& address, const proto::PutMarkersRequest& request);
  void FinishDelivery(ReplicaId id, uint64_t revision);

  const CatalogContext& context_;
  std::map<ReplicaId, Delivery> deliveries_;
  // For each node that has a request in progress or has failed one: when the next may be sent.
  std::map<uint64_t, TimePoint> next_send_times_;
  Lifetime lifetime_;
};

}  // namespace stripecast
