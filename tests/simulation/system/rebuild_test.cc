#include <gmock/gmock.h>

#include "tests/simulation/system/ingest_run.h"

namespace stripecast {
namespace {

TEST(RebuildTest, TransientReadErrorsOfSurvivorsDamageNoPiece) {
  IngestRun run;
  run.StartIngest();
  ASSERT_TRUE(run.world.RunUntil([&] { return run.result.has_value(); }));
  for (GroupIndex group = 0; group < run.cluster.group_count(); ++group) {
    const auto holders = run.cluster.ListSlotHolders(group);
    holders[0]->CutPower();
    holders[0]->host().file_system = {};
    holders[0]->Start();
    holders[1]->host().has_transient_read_errors = true;
  }
  run.world.RunFor(30s);
  bool has_rebuilding_group = false;
  for (GroupIndex group = 0; group < run.cluster.group_count(); ++group) {
    has_rebuilding_group |= run.cluster.GetGroupConfig(group).slots(0).needs_rebuild();
  }
  EXPECT_TRUE(has_rebuilding_group);

  for (SimulatedServer* node : run.cluster.ListServers("node")) node->host().has_transient_read_errors = false;
  run.world.RunFor(60s);
  run.RestartClient();
  const auto verified = run.VerifyTitle();
  ASSERT_TRUE(verified);
  EXPECT_THAT(verified->problems, testing::IsEmpty());
  EXPECT_EQ(verified->damaged_piece_count, 0);
}

}  // namespace
}  // namespace stripecast
