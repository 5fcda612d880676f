#include "tests/simulation/system/fencing_check.h"

#include "client/api/stream_api.h"
#include "protocol/viewer.pb.h"
#include "rpc/channel.h"
#include "tests/simulation/system/invariant.h"

namespace stripecast {
namespace {

struct FirstMessageHandler final : Channel::Handler {
  void OnFrame(ByteSpan bytes, Buffer /*payload*/) override {
    if (!message) CheckInvariant(ParseMessage(bytes, message.emplace()), "Integrity: a node's message is malformed");
  }
  void OnClosed(const Error& /*error*/) override {}

  std::optional<proto::NodeMessage> message;
};

bool IsTicketRejected(SimulatedWorld& world, SimulatedProcess& process, const std::string& host_name,
                      const std::string& ticket) {
  FirstMessageHandler handler;
  Channel channel(process.loop(), process.runtime().transport.Connect(host_name + ":7411"));
  channel.SetHandler(handler, {});
  proto::ViewerMessage request;
  request.mutable_subscribe()->set_protocol_version(kProtocolVersion);
  request.mutable_subscribe()->set_ticket(ticket);
  channel.Send(request);
  return world.RunUntil([&] { return handler.message.has_value(); }, 5s) && handler.message->has_rejection();
}

}  // namespace

void CheckReplacedNodesAreFenced(SimulatedCluster& cluster, const std::string& title) {
  SimulatedWorld& world = cluster.world();
  SimulatedProcess process(world, "outdated-viewer");
  const auto headends = cluster.CreateClient(process);
  StreamApi api(*headends);
  const Admission grant =
      RequireSuccess(world.Await<Admission>([&](auto done) { api.AdmitStream({.title = title}, done); }),
                     "Admission: a request to a healthy cluster");
  for (const SimulatedServer* node : cluster.ListServers("node")) {
    const auto holders = cluster.ListSlotHolders(grant.group.group());
    if (std::ranges::count(holders, node) > 0) continue;
    CheckInvariant(IsTicketRejected(world, process, node->host().name, grant.ticket),
                   "One sender: {} holds no slot of group {} but does not reject its viewers", node->host().name,
                   grant.group.group());
  }
  RequireSuccess(world.Await([&](auto done) { api.RevokeStream(grant.stream_id, done); }), "Admission: a revocation");
}

}  // namespace stripecast
