#pragma once

#include <map>
#include <set>

#include "headend/headend_context.h"
#include "protocol/experience.pb.h"

namespace stripecast {

// Serves /v1/gateways/{name}: receives the gateways' heartbeats, and keeps their names in etcd, so that a dead gateway
// stays listed through a restart of the head-ends until an operator retires it. Only the status uses it.
class GatewayRegistry {
 public:
  explicit GatewayRegistry(HeadendContext context);

  // Returns the member "gateways" of GET /v1/status.
  [[nodiscard]] Json DescribeGateways() const;

 private:
  struct Heartbeat {
    proto::GatewayStatus status;
    TimePoint receive_time;
  };

  [[nodiscard]] bool IsLive(const std::string& name) const;
  void HandleHeartbeat(const ApiCall& call);
  void RetireGateway(const ApiCall& call);
  void ReadNames();
  void ReconcileNames(const RangeResult& stored_keys);

  HeadendContext context_;
  EventLoop& loop_;
  TimePoint start_time_;
  std::map<std::string, Heartbeat> gateways_;
  std::unique_ptr<Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace stripecast
