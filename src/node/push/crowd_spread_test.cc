#include "node/push/crowd_spread.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

ReplicaLayout MakeReplica(uint32_t peak_length) {
  ReplicaLayout replica{.map = {.scheme = ErasureScheme(8), .seed = 1, .unit_count = 700}};
  for (int unit = 0; unit < 700; ++unit) replica.manifest.AddUnit(unit / 10 == 30 ? peak_length : 100, 0, 2s, true);
  return replica;
}

TEST(CrowdSpreadTest, GrowsWithTheCrowdAndWithPeaksThatAreStillAhead) {
  CrowdLoad load{.stream_count = 4, .node_bytes_per_second = 1000, .max_backlog = 1s};
  EXPECT_LE(ComputeCrowdSpread(MakeReplica(100), load, 120s), 100ms);
  load.stream_count = 50;
  // A node may have two consecutive units, which take it 10 s.
  const Duration spread = ComputeCrowdSpread(MakeReplica(100), load, 120s);
  EXPECT_GE(spread, 7s);
  EXPECT_LE(spread, 11s);
  EXPECT_GE(ComputeCrowdSpread(MakeReplica(300), load, 120s), 2 * spread);
  EXPECT_EQ(ComputeCrowdSpread(MakeReplica(300), load, 15s), 15s);
  load.first_unit = 310;
  EXPECT_LE(ComputeCrowdSpread(MakeReplica(300), load, 120s), 11s);
}

TEST(CrowdSpreadTest, SimultaneousStartsGetTheBurstAndThenTheRate) {
  std::vector<Duration> delays;
  while (delays.size() < 43) delays.push_back(FindConformingDelay(delays, 4, 3, 120s));
  EXPECT_EQ(std::ranges::count(delays, 0s), 3);
  EXPECT_NEAR(ToSeconds(delays.back()), 10, 0.2);
  EXPECT_EQ(FindConformingDelay(delays, 4, 3, 2s), 2s);
}

TEST(CrowdSpreadTest, ALaterCrowdDelaysOnlyStartsThatWouldJoinIt) {
  EXPECT_EQ(FindConformingDelay(std::vector<Duration>(10, 30s), 1, 10, 120s), 0s);
  EXPECT_NEAR(ToSeconds(FindConformingDelay(std::vector<Duration>(10, 500ms), 1, 10, 120s)), 1.5, 0.1);
}

}  // namespace
}  // namespace stripecast
