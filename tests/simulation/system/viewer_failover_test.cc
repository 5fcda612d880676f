#include "tests/simulation/system/continuity_fixture.h"
#include "tests/simulation/system/server_faults.h"

namespace stripecast {
namespace {

// Viewers of one title, so far apart that the next units of some are on every slot.
class ViewerFailoverFixture : public ContinuityFixture {
 protected:
  static constexpr int kPlayerCount = 24;

  static ClusterPlan MakeParityPlan(uint32_t group_size, uint32_t parity_count) {
    ClusterPlan plan = MakePlan(group_size, /*link_mbit=*/20);
    plan.headend.parity_count = parity_count;
    return plan;
  }

  explicit ViewerFailoverFixture(const ClusterPlan& plan) : ContinuityFixture(plan) {
    for (int unit = 0; unit < 200; ++unit) {
      title_.units.push_back({Buffer::Allocate(world_.random().DrawInteger(40'000, 60'000)), 2s});
      std::ranges::generate(title_.units.back().data.mutable_span(), [this] { return world_.random().Generate(); });
      title_.start_times.push_back(title_.start_times.back() + 2s);
    }
  }

  void StartPlayers() {
    SaveTitle(title_);
    for (int index = 0; index < kPlayerCount; ++index) {
      StartPlayer(1e8, 3000, 14s * index).events.check_unit = [this,
                                                               is_first = true](const ReceivedUnit& unit) mutable {
        EXPECT_TRUE(AsText(unit.data.span()) == title_.GetPlayedUnit(unit.index, std::exchange(is_first, false)))
            << "unit " << unit.index;
      };
      world_.RunFor(90ms);
    }
    world_.RunFor(5s);
  }

  void CutOffViewers(SlotIndex slot) {
    std::ignore = PartitionHost(GetNode(slot).host(), ListHosts(world_, "viewer"), Direction::kBoth);
  }
  // A read of one video unit then takes 5 s.
  void SlowDownDisk(SlotIndex slot) { GetNode(slot).host().disk_mib_s = 0.01; }

  SyntheticTitle title_{"film"};
};

class DualFaultTest : public ViewerFailoverFixture {
 protected:
  DualFaultTest() : ViewerFailoverFixture(MakeParityPlan(8, 2)) { StartPlayers(); }
};

TEST_F(DualFaultTest, TwoNodesDieAtOnce) {
  for (const SlotIndex slot : {1, 5}) GetNode(slot).Kill();
  world_.RunFor(40s);
  ExpectContinuity(20);
}

TEST_F(DualFaultTest, TwoNodesPauseAtOnceAndReturn) {
  for (const bool is_paused : {true, false}) {
    for (const SlotIndex slot : {2, 3}) GetNode(slot).SetPaused(is_paused);
    world_.RunFor(20s);
  }
  ExpectContinuity(20);
}

TEST_F(DualFaultTest, TwoNodesAreCutOffFromTheViewers) {
  for (const SlotIndex slot : {0, 6}) CutOffViewers(slot);
  world_.RunFor(40s);
  ExpectContinuity(20);
}

TEST_F(DualFaultTest, AChainBypassesASlowSurvivor) {
  GetNode(1).Kill();
  world_.RunFor(5s);
  SlowDownDisk(4);
  world_.RunFor(35s);
  ExpectContinuity(20);
  // The degraded group has detected the lagging node.
  for (Player& player : players_) EXPECT_EQ(player.events.exclusion_reasons.back(), "suspected by its group");
}

TEST_F(DualFaultTest, TwoDisksSlowDownAtOnce) {
  for (const SlotIndex slot : {4, 7}) SlowDownDisk(slot);
  world_.RunFor(40s);
  ExpectContinuity(20);
}

TEST_F(DualFaultTest, AThirdFaultStallsTheViewersUntilOneNodeReturns) {
  for (const SlotIndex slot : {1, 5, 6}) GetNode(slot).Kill();
  world_.RunFor(30s);
  for (Player& player : players_) {
    EXPECT_GT(std::exchange(player.events.stall_count, 0), 0);
    player.events.played_count = 0;
  }
  GetNode(5).Start();
  world_.RunFor(30s);
  ExpectContinuity(10);
}

// The parameter is whether the audio has the video's boundaries. Otherwise most of it is on other nodes than its video.
class TrackFailoverTest : public ViewerFailoverFixture, public testing::WithParamInterface<bool> {
 protected:
  TrackFailoverTest() : ViewerFailoverFixture(MakeParityPlan(5, 1)) {
    title_.AddAudioTrack(GetParam(), world_.random());
    StartPlayers();
  }
};

TEST_P(TrackFailoverTest, ANodeDies) {
  GetNode(1).Kill();
  world_.RunFor(40s);
  ExpectContinuity(20);
}

TEST_P(TrackFailoverTest, ANodePauses) {
  GetNode(2).SetPaused(true);
  world_.RunFor(40s);
  ExpectContinuity(20);
}

TEST_P(TrackFailoverTest, ADiskSlowsDown) {
  SlowDownDisk(3);
  world_.RunFor(40s);
  ExpectContinuity(20);
}

INSTANTIATE_TEST_SUITE_P(Boundaries, TrackFailoverTest, testing::Bool());

}  // namespace
}  // namespace stripecast
