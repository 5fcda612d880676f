#include "node/gateway/gateway_service.h"

#include <ranges>

#include "io/loop_tasks.h"
#include "protocol/gateway_lease.h"
#include "rpc/error_info.h"

namespace stripecast {
namespace {

constexpr size_t kMaxConnectionCount = 65536;

// Waits until the gateway has applied the notices that were sent so far, or its leases from before them have expired.
Task<> AwaitNotices(EventLoop& loop, GatewayConnection& connection) {
  std::unique_ptr<Timer> timer;
  const auto end = CallAsync([&](auto on_end) {
    connection.AddBarrier(on_end);
    timer = loop.CreateTimer(on_end);
  });
  timer->StartAt(connection.lease_end_time());
  co_return co_await end;
}

}  // namespace

GatewayService::GatewayService(RequestContext& requests, const MarkerLog& markers)
    : delivery_(requests.delivery),
      loop_(delivery_.node.runtime.loop),
      holds_(loop_, delivery_.positions),
      context_{requests, markers, holds_, watches_, std::bind_front(&GatewayService::DestroyConnection, this)},
      orphaned_lease_end_time_(loop_.Now() + kGatewayLeaseDuration),
      connection_count_(
          GetGauge(delivery_.node.runtime.metrics, "gateway_connections", "Connections of gateways to this node.")) {
  delivery_.positions.SetFenceObserver(this);
}

GatewayService::~GatewayService() { delivery_.positions.SetFenceObserver(nullptr); }

void GatewayService::AddConnection(std::unique_ptr<Channel> channel, const proto::Subscribe& hello) {
  Result<> checked = CheckProtocolVersion(hello.protocol_version());
  if (checked) checked = VerifyGatewayToken(delivery_.node.keys, hello.gateway_token());
  if (checked && connections_.size() == kMaxConnectionCount)
    checked = MakeError(ErrorCode::kResourceExhausted, "this node has {} connections of gateways", kMaxConnectionCount);
  if (!checked) {
    proto::GatewayReply reply;
    EncodeError(checked.error(), *reply.mutable_rejection());
    return channel->Send(reply);
  }
  connections_.emplace_back(context_, std::move(channel), hello.gateway_token());
  connection_count_.Set(static_cast<double>(connections_.size()));
}

void GatewayService::DestroyConnection(GatewayConnection& connection) {
  // The gateway may not have noticed the end.
  orphaned_lease_end_time_ = std::max(orphaned_lease_end_time_, connection.lease_end_time());
  connections_.remove_if([&connection](const GatewayConnection& other) { return &other == &connection; });
  connection_count_.Set(static_cast<double>(connections_.size()));
}

void GatewayService::OnFenceChanged(StreamId id) {
  holds_.EndHoldIfFenced(id);
  const auto [begin, end] = watches_.equal_range(id);
  for (const auto& [connection, watch_id] : std::ranges::subrange(begin, end) | std::views::values)
    connection->UpdateFence(watch_id);
}

void GatewayService::RecallLeases(std::vector<StreamId> ids, Callback<> done) {
  recalls_.AddTask(AwaitLeases(std::move(ids), std::move(done)));
}

Task<> GatewayService::AwaitLeases(std::vector<StreamId> ids, Callback<> done) {
  std::vector<Task<>> waits;
  if (loop_.Now() < orphaned_lease_end_time_) waits.push_back(SleepFor(loop_, orphaned_lease_end_time_ - loop_.Now()));
  for (const StreamId id : ids) {
    const auto [begin, end] = watches_.equal_range(id);
    for (auto watch = begin; watch != end; ++watch) waits.push_back(AwaitNotices(loop_, *watch->second.first));
  }
  for (const Task<>& wait : waits) co_await wait;
  done();
  co_return {};
}

}  // namespace stripecast
