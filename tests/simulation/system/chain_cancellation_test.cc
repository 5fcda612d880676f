#include "tests/simulation/system/single_viewer_fixture.h"

namespace stripecast {
namespace {

class ChainCancellationTest : public SingleViewerFixture {
 protected:
  // Seeks to each unit of the title in turn, and returns the number of chains that complete.
  double CountChainsOfSeeks(Viewer& viewer, Duration seek_interval) {
    const double initial_count = CountChains();
    for (int unit = 0; unit < 19; ++unit) {
      viewer.Seek(unit * 2s);
      world_.RunFor(seek_interval);
    }
    return CountChains() - initial_count;
  }

  double CountChains() {
    double count = 0;
    for (SimulatedServer* node : cluster_.ListServers("node"))
      count += node->ReadCounter("stripecast_reconstructions_total");
    return count;
  }
};

TEST_F(ChainCancellationTest, ASeekStopsTheChainsOfThePreviousPosition) {
  const auto viewer = StartPlayback(size_t{1} << 17, process_.loop());
  viewer->Pause();
  for (GroupIndex group = 0; group < cluster_.group_count(); ++group) cluster_.ListSlotHolders(group)[0]->Kill();
  world_.RunFor(2s);
  // A read takes 0.25 s.
  for (const SimulatedServer* node : cluster_.ListServers("node")) node->host().disk_mib_s = 0.5;

  EXPECT_EQ(CountChainsOfSeeks(*viewer, 200ms), 0);
  EXPECT_GT(CountChainsOfSeeks(*viewer, 1s), 0);
}

}  // namespace
}  // namespace stripecast
