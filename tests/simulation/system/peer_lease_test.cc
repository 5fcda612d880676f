#include <list>

#include "auth/credentials.h"
#include "tests/simulation/system/continuity_fixture.h"
#include "tests/simulation/system/server_faults.h"

namespace stripecast {
namespace {

constexpr uint32_t kGroupSize = 8;
constexpr size_t kUnitLength = 100'000;

class PeerLeaseTest : public ContinuityFixture {
 protected:
  PeerLeaseTest() : ContinuityFixture(MakePlan(kGroupSize)) { SaveTitle(std::vector(60, kUnitLength), 2s); }

  // Cuts slot 0 off from the head-ends and from slots 1 to `peer_count`.
  void PartitionFirstNode(uint32_t peer_count) {
    std::vector<SimulatedHost*> hosts = ListHosts(world_, "headend");
    for (SlotIndex slot = 1; slot <= peer_count; ++slot) hosts.push_back(&GetNode(slot).host());
    PartitionHost(GetNode(0).host(), hosts, Direction::kBoth);
  }
};

// A viewer that ignores the other nodes' rejections is modeled by one that hears only the partitioned node.
TEST_F(PeerLeaseTest, APartitionedNodePushesNothingAfterARevocation) {
  std::vector<StreamId> stream_ids;
  for (int unit = 0; unit < 16; ++unit) {
    Player& player = players_.emplace_back(world_, fmt::format("viewer-{}", unit));
    player.headends = cluster_.CreateClient(player.process);
    StreamApi api(*player.headends);
    api.AdmitStream({.title = "film", .start_time = 2s * unit}, [&, this](const AdmissionResult& grant) {
      stream_ids.push_back(grant.value().stream_id);
      player.viewer = Viewer::Start(player.process.runtime(), *grant, StreamApi(*player.headends).CreateGrantRenewer(),
                                    viewer_options_, player.events);
    });
  }
  world_.RunFor(20s);
  const std::vector<SimulatedHost*> viewer_hosts = ListHosts(world_, "viewer");
  for (SlotIndex slot = 1; slot < kGroupSize; ++slot)
    PartitionHost(GetNode(slot).host(), viewer_hosts, Direction::kBoth);
  for (SimulatedHost* headend : ListHosts(world_, "headend")) PartitionHost(*headend, viewer_hosts, Direction::kBoth);
  PartitionFirstNode(kGroupSize - 1);
  const auto backend = cluster_.CreateClient(ingest_process_);
  size_t revoked_count = 0;
  for (const StreamId id : stream_ids)
    StreamApi(*backend).RevokeStream(id, [&](const Result<>& revoked) { revoked_count += revoked ? 1 : 0; });
  world_.RunUntil([&] { return revoked_count == stream_ids.size(); });

  const auto count_received_units = [this] {
    int unit_count = 0;
    for (const Player& player : players_) unit_count += player.events.received_count;
    return unit_count;
  };
  const int unit_count = count_received_units();
  const double byte_count = GetNode(0).host().egress.sent_byte_count();
  world_.RunFor(8s);
  EXPECT_EQ(count_received_units(), unit_count);
  EXPECT_LT(GetNode(0).host().egress.sent_byte_count() - byte_count, 2 * kUnitLength);
}

class PeerLeaseContinuityTest : public PeerLeaseTest, public testing::WithParamInterface<uint32_t> {};

// With four links down, the node has no quorum of leases, and too few peers miss it to suspect it.
TEST_P(PeerLeaseContinuityTest, ViewersPlayWhileANodeIsCutOffFromSomePeers) {
  for (int unit = 0; unit < 16; ++unit) StartPlayer(1e6, 3000, 2s * unit);
  world_.RunFor(10s);
  PartitionFirstNode(GetParam());
  world_.RunFor(40s);
  ExpectContinuity(23);
}

INSTANTIATE_TEST_SUITE_P(PeerCounts, PeerLeaseContinuityTest, testing::Values(3, 4, 5, 7));

// The parameter is the group size. On these links, a restarted node needs seconds to copy its peers' records.
class RollingRestartTest : public ContinuityFixture, public testing::WithParamInterface<uint32_t> {
 protected:
  RollingRestartTest() : ContinuityFixture(MakePlan(GetParam(), /*link_mbit=*/4)) {
    SaveTitle(std::vector(600, size_t{10'000}), 2s);
  }

  Result<Json> CallApi(const std::string& method, const std::string& target, Json body = {}) {
    return world_.Await<Json>([&](auto done) { client_->Call({method, target, std::move(body)}, done); });
  }

  void AddEndedStreams(int stream_count) {
    for (int index = 0; index < stream_count; ++index) {
      const std::string id = CallApi("POST", "/v1/streams", {{"title", "film"}}).value().at("stream_id");
      ASSERT_TRUE(CallApi("DELETE", "/v1/streams/" + id));
      world_.RunFor(200ms);
    }
  }

  std::string GetMaintenancePath(SlotIndex slot) {
    return fmt::format("/v1/nodes/{}/maintenance", GetNode(slot).host().name);
  }
  bool StartMaintenance(SlotIndex slot) {
    return CallApi("PUT", GetMaintenancePath(slot), {{"duration_s", 600}}).has_value();
  }

  std::unique_ptr<HeadendClient> client_ = cluster_.CreateClient(ingest_process_);
};

// These are the steps of docs/runbooks.md.
TEST_P(RollingRestartTest, StallsNoViewer) {
  AddEndedStreams(500);
  for (int unit = 0; unit < 16; ++unit) StartPlayer(1e6, 3000, 2s * unit);
  world_.RunFor(10s);
  for (SlotIndex slot = 0; slot < GetParam(); ++slot) {
    const TimePoint deadline = world_.Now() + 90s;
    while (!StartMaintenance(slot)) {
      ASSERT_LT(world_.Now(), deadline) << "the maintenance of slot " << slot << " is refused";
      world_.RunFor(1s);
    }
    GetNode(slot).Kill();
    world_.RunFor(3s);
    GetNode(slot).Start();
    world_.RunFor(3s);
    ASSERT_TRUE(CallApi("DELETE", GetMaintenancePath(slot)));
  }
  world_.RunFor(10s);
  ExpectContinuity(15);
}

INSTANTIATE_TEST_SUITE_P(GroupSizes, RollingRestartTest, testing::Values(3, 4, 8));

TEST_F(PeerLeaseTest, MaintenanceIsRefusedBesideANodeWithoutLeases) {
  std::vector<SimulatedHost*> peers;
  for (SlotIndex slot = 1; slot <= 4; ++slot) peers.push_back(&GetNode(slot).host());
  Callback<> end_partition = PartitionHost(GetNode(0).host(), peers, Direction::kBoth);
  const auto client = cluster_.CreateClient(ingest_process_);
  const ApiRequest request{
      "PUT", fmt::format("/v1/nodes/{}/maintenance", GetNode(7).host().name), {{"duration_s", 60}}};
  world_.RunFor(5s);
  EXPECT_FALSE(world_.Await<Json>([&](auto done) { client->Call(request, done); }));
  end_partition();
  world_.RunFor(30s);
  EXPECT_TRUE(world_.Await<Json>([&](auto done) { client->Call(request, done); }));
}

struct ConnectionBurst {
  uint32_t node_count;
  size_t connection_count;  // For each node.
};

class ConnectionBurstTest : public ContinuityFixture, public testing::WithParamInterface<ConnectionBurst> {
 protected:
  ConnectionBurstTest()
      : ContinuityFixture({.node = {.unit_listen = "0.0.0.0:7413", .public_url = "https://nodes", .link_mbit = 10}}) {
    SaveTitle(std::vector(60, kUnitLength), 2s);
  }
};

// The group has room for about 140 of these viewers.
TEST_P(ConnectionBurstTest, StallsNoViewer) {
  const auto client = cluster_.CreateClient(ingest_process_);
  const Json grant = world_
                         .Await<Json>([&](auto done) {
                           client->Call({"POST", "/v1/streams", {{"title", "film"}, {"delivery", "direct"}}}, done);
                         })
                         .value();
  proto::Ticket ticket = *ReadUnverifiedTicket(grant.at("ticket").get<std::string>());
  for (int index = 0; index < 80; ++index) {
    StartPlayer(1e6, 3000, 2s * (index % 16));
    world_.RunFor(150ms);
  }
  world_.RunFor(10s);

  SimulatedProcess loaders(world_, "loaders");
  std::list<std::unique_ptr<Connection>> connections;
  for (SlotIndex slot = 0; slot < GetParam().node_count; ++slot) {
    for (size_t index = 0; index < GetParam().connection_count; ++index)
      connections.push_back(loaders.runtime().transport.Connect(GetNode(slot).host().name + ":7413"));
  }
  world_.RunFor(100ms);
  for (size_t index = 0; const auto& connection : connections) {
    ticket.set_stream_id(1 + (index++ % GetParam().connection_count / 2));
    const std::string request = fmt::format("HEAD /units/{}/0/0 HTTP/1.1\r\n\r\n", SignTicket(cluster_.keys(), ticket));
    ASSERT_EQ(connection->Write(std::array{AsBytes(request)}), request.size());
  }
  world_.RunFor(50s);
  ExpectContinuity(29);
}

// The first cuts one node off from its peers. The second occupies every link for over a second.
INSTANTIATE_TEST_SUITE_P(Sizes, ConnectionBurstTest,
                         testing::Values(ConnectionBurst{1, 30'000}, ConnectionBurst{kGroupSize, 3000}));

}  // namespace
}  // namespace stripecast
