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

}  // namespace
}  // namespace stripecast
