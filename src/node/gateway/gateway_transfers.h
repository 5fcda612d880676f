#pragma once

#include <map>

#include "node/http/unit_exchange.h"
#include "protocol/gateway.pb.h"

namespace stripecast {

// The transfers in progress on one gateway's connection. Their slices interleave in the order of the node's egress
// queue. Not thread-safe.
class GatewayTransfers {
 public:
  // The referents must outlive the object.
  GatewayTransfers(RequestContext& context, const MarkerLog& markers, Channel& channel);
  GatewayTransfers(const GatewayTransfers&) = delete;
  GatewayTransfers& operator=(const GatewayTransfers&) = delete;
  ~GatewayTransfers();

  void StartTransfer(const proto::TransferRequest& request);
  void CancelTransfer(uint64_t id);

 private:
  class Transfer;

  RequestContext& context_;
  const MarkerLog& markers_;
  Channel& channel_;
  EgressScheduler::Flow flow_;
  std::map<uint64_t, std::unique_ptr<Transfer>> transfers_;
};

}  // namespace stripecast
