#include "tests/simulation/system/single_viewer_fixture.h"

namespace stripecast {
namespace {

using HedgedRequestTest = SingleViewerFixture;

TEST_F(HedgedRequestTest, ALateSenderStillDeliversWhenTheReconstructionIsLater) {
  const auto viewer = StartPlayback(size_t{1} << 17, process_.loop());
  world_.RunFor(1s);
  const int punctual_count = events_.received_count;
  // A read takes 3.3 of the 4 s between a unit's release and its deadline.
  for (const SimulatedServer* node : cluster_.ListServers("node")) node->host().disk_mib_s = 0.125 / 3.3;

  ASSERT_TRUE(world_.RunUntil([&] { return events_.played_count > punctual_count || events_.stall_count > 0; }));
  EXPECT_EQ(events_.hedge_count, 1);
  EXPECT_TRUE(events_.exclusion_reasons.empty());
  EXPECT_EQ(events_.stall_count, 0);
}

}  // namespace
}  // namespace stripecast
