#include <gtest/gtest-spi.h>

#include "tests/simulation/system/continuity_fixture.h"

namespace stripecast {
namespace {

constexpr uint32_t kGroupSize = 8;

class PathPacingTest : public ContinuityFixture {
 protected:
  explicit PathPacingTest(uint64_t seed = 1) : ContinuityFixture(MakePlan(kGroupSize, 200), seed) {}

  double CountSentBytes() {
    double byte_count = 0;
    for (SlotIndex slot = 0; slot < kGroupSize; ++slot) byte_count += GetNode(slot).host().egress.sent_byte_count();
    return byte_count;
  }

  // Plays a title with quiet scenes on unlimited downlinks with 1% loss, and returns the number of limited units.
  int CountLimitedUnitsOnLossyPaths(Duration round_trip) {
    std::vector<size_t> lengths;
    for (int unit = 0; unit < 28; ++unit) lengths.push_back(unit % 7 < 3 ? 46'000 : 730'000);
    SaveTitle(lengths, 2s);
    for (int index = 0; index < 8; ++index) {
      SimulatedHost& host = StartPlayer().process.host();
      host.network_delay = round_trip / 2;
      host.receive_window = 4 << 20;
      host.loss_rate = 0.01;
    }
    world_.RunFor(50s);
    ExpectContinuity(22);
    int unit_count = 0;
    for (SlotIndex slot = 0; slot < kGroupSize; ++slot) unit_count += GetNode(slot).host().send_limit_count;
    return unit_count;
  }
};

// One simulation of viewers whose downlinks are tight and have short queues.
class TightDownlinkRun final : public PathPacingTest {
 public:
  explicit TightDownlinkRun(uint64_t seed) : PathPacingTest(seed) {}

  // Returns the bytes that the nodes send for each byte of media.
  double MeasureOverhead() {
    constexpr size_t kUnitLength = 1'000'000;
    SaveTitle(std::vector(30, kUnitLength), 2s);
    for (Duration round_trip = 25ms; round_trip < 100ms; round_trip += 10ms) {
      SimulatedHost& host = StartPlayer(/*bytes_per_second=*/kUnitLength).process.host();
      host.network_delay = round_trip / 2;
      host.receive_window = 1 << 20;
      host.queue.max_delay = 100ms;
    }
    const double initial_byte_count = CountSentBytes();
    world_.RunFor(42s);
    ExpectContinuity(19);
    double received_byte_count = 0;
    for (const Player& player : players_) received_byte_count += player.events.received_count * double{kUnitLength};
    return (CountSentBytes() - initial_byte_count) / received_byte_count;
  }

 private:
  void TestBody() override {}
};

// Admission reserves nothing for retransmissions. Packet headers take 5%. Single runs range from 1.11 to 1.21.
TEST_F(PathPacingTest, TightDownlinksWithShortQueuesCostFewRetransmissions) {
  constexpr uint64_t kSeedCount = 8;
  double overhead_sum = 0;
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) overhead_sum += TightDownlinkRun(seed).MeasureOverhead();
  EXPECT_LT(overhead_sum / kSeedCount, 1.16);
}

TEST_F(PathPacingTest, RandomLossOnAShortPathCausesNoLimit) { EXPECT_EQ(CountLimitedUnitsOnLossyPaths(95ms), 0); }

// A known issue: such a limit costs slack.
TEST_F(PathPacingTest, ExpectedFailureRandomLossOnALongPathCausesNoLimit) {
  const int limited_unit_count = CountLimitedUnitsOnLossyPaths(120ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(limited_unit_count, 0), "limited_unit_count");
}

}  // namespace
}  // namespace stripecast
