#include "tests/simulation/system/server_faults.h"
#include "tests/simulation/system/single_viewer_fixture.h"

namespace stripecast {
namespace {

using CopiedDiskViewerTest = SingleViewerFixture;

TEST_F(CopiedDiskViewerTest, AViewerFollowsThePeersChoiceWithoutAHeadend) {
  const auto viewer = StartPlayback(10'000, process_.loop());
  for (SimulatedServer* headend : cluster_.ListServers("headend")) headend->Kill();
  std::vector<SimulatedServer*> originals;
  for (GroupIndex group = 0; group < cluster_.group_count(); ++group) {
    SimulatedServer& original = *originals.emplace_back(cluster_.ListSlotHolders(group).front());
    original.CreateCopy().Start();
    PartitionHost(original.host(), ListHosts(world_, "node"), Direction::kBoth);
  }
  const auto count_sent_bytes = [&] {
    double byte_count = 0;
    for (SimulatedServer* original : originals) byte_count += original->ReadCounter("stripecast_egress_bytes_total");
    return byte_count;
  };
  world_.RunFor(3s);
  const double sent_byte_count = count_sent_bytes();
  ASSERT_TRUE(world_.RunUntil([&] { return events_.played_count == 20; }));
  EXPECT_LT(count_sent_bytes() - sent_byte_count, 10'000);
  EXPECT_EQ(events_.stall_count, 0);
}

}  // namespace
}  // namespace stripecast
