#pragma once

#include <list>

#include "node/gateway/gateway_connection.h"

namespace stripecast {

// Serves the gateways' connections, and makes a revocation wait until no gateway can serve its stream under a lease of
// this node; see StreamLease for the gateway's part. Not thread-safe.
class GatewayService final : private PositionService::FenceObserver {
 public:
  // The referents must outlive the service.
  GatewayService(RequestContext& requests, const MarkerLog& markers);
  ~GatewayService() override;

  // Takes a connection of the viewer port whose first message had `hello`.
  void AddConnection(std::unique_ptr<Channel> channel, const proto::Subscribe& hello);

 private:
  void OnFenceChanged(StreamId id) override;
  void RecallLeases(std::vector<StreamId> ids, Callback<> done) override;
  Task<> AwaitLeases(std::vector<StreamId> ids, Callback<> done);
  void DestroyConnection(GatewayConnection& connection);

  const DeliveryContext& delivery_;
  EventLoop& loop_;
  StreamHolds holds_;
  GatewayConnection::WatchIndex watches_;
  GatewayConnection::Context context_;
  std::list<GatewayConnection> connections_;
  // Of the leases of closed connections, and of those that an earlier process may have granted.
  TimePoint orphaned_lease_end_time_;
  prometheus::Gauge& connection_count_;
  TaskGroup recalls_;
};

}  // namespace stripecast
