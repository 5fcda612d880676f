#pragma once

#include <deque>

#include "tests/simulation/system/single_viewer_fixture.h"

namespace stripecast {

// One healthy group, by default of four nodes, and viewers that each have a host of their own.
class ContinuityFixture : public testing::Test {
 protected:
  struct Player {
    Player(SimulatedWorld& world, const std::string& host_name) : process(world, host_name) {}

    SimulatedProcess process;
    std::unique_ptr<HeadendClient> headends;
    EventCounter events;
    GroupIndex group = 0;
    std::unique_ptr<Viewer> viewer;
  };

  static void SetUpTestSuite() { spdlog::set_level(spdlog::level::err); }

  static ClusterPlan MakePlan(uint32_t group_size, double link_mbit = NodeOptions().link_mbit) {
    ClusterPlan plan;
    plan.headend.group_size = group_size;
    plan.node.link_mbit = link_mbit;
    return plan;
  }

  explicit ContinuityFixture(const ClusterPlan& plan = MakePlan(4), uint64_t seed = 1)
      : world_(seed), cluster_(world_, plan) {}

  void SaveTitle(const std::vector<size_t>& unit_lengths, Duration unit_duration, const std::string& name = "film") {
    SyntheticTitle title{name};
    for (const size_t length : unit_lengths) title.units.push_back({Buffer::AllocateZeroed(length), unit_duration});
    SaveTitle(title);
  }

  void SaveTitle(const SyntheticTitle& title) {
    world_.RunFor(5s);
    const auto headends = cluster_.CreateClient(ingest_process_);
    const auto client = TitleClient::Create(ingest_process_.runtime(), *headends, cluster_.token());
    ASSERT_TRUE(world_.Await<IngestResult>([&](auto done) { client->IngestTitle(title.MakeIngestRequest(), done); }));
  }

  // The downlink carries `bytes_per_second` of payload, after a burst of `burst_length` bytes.
  Player& StartPlayer(double bytes_per_second = 1e8, double burst_length = 3000, Duration start_time = {},
                      const std::string& title = "film") {
    Player& player = players_.emplace_back(world_, fmt::format("viewer-{}", players_.size()));
    SimulatedHost& host = player.process.host();
    host.link_mbit = bytes_per_second * 8e-6 * 1514 / kMaxPacketPayload;
    host.queue.burst = FromSeconds(burst_length / bytes_per_second);
    player.headends = cluster_.CreateClient(player.process);
    StreamApi api(*player.headends);
    api.AdmitStream({.title = title, .start_time = start_time}, [this, &player](const AdmissionResult& grant) {
      ASSERT_TRUE(grant) << grant.error().message;
      player.group = grant->group.group();
      player.viewer = Viewer::Start(player.process.runtime(), *grant, StreamApi(*player.headends).CreateGrantRenewer(),
                                    viewer_options_, player.events);
    });
    return player;
  }

  void ExpectContinuity(int min_played_count) {
    for (Player& player : players_) {
      SCOPED_TRACE(player.process.host().name);
      EXPECT_EQ(player.events.stall_count, 0);
      EXPECT_GE(player.events.played_count, min_played_count);
    }
  }

  SimulatedServer& GetNode(SlotIndex slot) { return *cluster_.ListSlotHolders(0).at(slot); }

  SimulatedWorld world_;
  SimulatedCluster cluster_;
  SimulatedProcess ingest_process_{world_, "ingest"};
  ViewerOptions viewer_options_;  // For StartPlayer.
  std::deque<Player> players_;
};

}  // namespace stripecast
