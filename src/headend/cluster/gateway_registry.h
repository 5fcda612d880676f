#pragma once

#include <map>
#include <set>

#include "headend/cluster/view_publisher.h"
#include "headend/headend_context.h"
#include "protocol/experience.pb.h"

namespace stripecast {

// Serves /v1/gateways/{name}: receives the gateways' heartbeats, and keeps their names in etcd, so that a dead gateway
// stays listed through a restart of the head-ends until an operator retires it. Each answer states what the
// gateways may still admit.
class GatewayRegistry {
 public:
  // `view` must outlive the registry, which sets its count of gateways.
  GatewayRegistry(HeadendContext context, ViewPublisher& view);

  // Returns the member "gateways" of GET /v1/status.
  [[nodiscard]] Json DescribeGateways() const;

 private:
  struct Heartbeat {
    proto::GatewayStatus status;
    TimePoint receive_time;
  };

  [[nodiscard]] bool IsLive(const std::string& name) const;
  // Returns what new playbacks may reserve so that all fit without the largest gateway. With one gateway, or while one
  // is down, only each gateway's own limit applies.
  [[nodiscard]] std::optional<double> ComputeAvailableMbit() const;
  void HandleHeartbeat(const ApiCall& call);
  void RetireGateway(const ApiCall& call);
  void ReadNames();
  void ReconcileNames(const RangeResult& stored_keys);

  HeadendContext context_;
  ViewPublisher& view_;
  EventLoop& loop_;
  TimePoint start_time_;
  std::map<std::string, Heartbeat> gateways_;
  std::unique_ptr<Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace stripecast
