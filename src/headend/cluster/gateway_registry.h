#pragma once

#include <map>
#include <set>

#include "headend/cluster/takeover_reserve.h"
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
    [[nodiscard]] LostGateway DescribeLoss() const {
      return {receive_time, status.reserved_mbit(), status.paused_mbit(), taken_over_mbit};
    }

    proto::GatewayStatus status;
    TimePoint receive_time;
    double taken_over_mbit = 0;  // The registry's at `receive_time`.
  };

  [[nodiscard]] bool IsLive(const std::string& name) const;
  // Returns what new playbacks may reserve so that all fit without the largest gateway, or else without those that are
  // down. That includes the playbacks of lost processes which may still come. A single gateway needs no such limit.
  [[nodiscard]] std::optional<double> ComputeAvailableMbit() const;
  // Returns false while a head-end that has just started may not have heard of every gateway.
  [[nodiscard]] bool IsLimitKnown() const;
  void HandleHeartbeat(const ApiCall& call);
  void RetireGateway(const ApiCall& call);
  void ReadNames();
  void ReconcileNames(const RangeResult& stored_keys);

  HeadendContext context_;
  ViewPublisher& view_;
  EventLoop& loop_;
  TimePoint start_time_;
  std::map<std::string, Heartbeat> gateways_;
  std::vector<LostGateway> former_processes_;  // Of gateways that have restarted or were retired.
  double taken_over_mbit_ = 0;                 // The sum of the increases of GatewayStatus.taken_over_mbit.
  std::unique_ptr<Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace stripecast
