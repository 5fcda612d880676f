#include "node/push/group_load.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

// Returns the loads of eight nodes, of which one is overloaded for each of `cutoffs`.
std::vector<proto::NodeLoad> MakeLoads(const std::vector<AdmissionTime>& cutoffs) {
  std::vector<proto::NodeLoad> loads(8);
  for (proto::NodeLoad& load : loads) load.set_capacity_share(1);
  for (size_t index = 0; index < cutoffs.size(); ++index) {
    loads[index].set_capacity_share(0.5);
    loads[index].set_is_late(true);
    loads[index].set_admission_cutoff(cutoffs[index]);
  }
  return loads;
}

TEST(GroupLoadTest, OneSlowNodeIsLeftToFailover) {
  const GroupLoad group = SummarizeGroupLoad(MakeLoads({10}), /*is_reserve_in_use=*/false);
  EXPECT_FALSE(group.is_late);
  EXPECT_FALSE(group.is_short_of_capacity);
  EXPECT_EQ(group.admission_cutoff, kNoCutoff);
}

TEST(GroupLoadTest, OneSlowNodeShedsLoadWhileAnotherIsSuspected) {
  EXPECT_EQ(SummarizeGroupLoad(MakeLoads({10}), /*is_reserve_in_use=*/true).admission_cutoff, 10);
}

TEST(GroupLoadTest, SlowNodesAgreeOnTheStrictestCutoff) {
  const GroupLoad group = SummarizeGroupLoad(MakeLoads({30, 10, 20, 40, 50}), /*is_reserve_in_use=*/false);
  EXPECT_TRUE(group.is_late);
  EXPECT_TRUE(group.is_short_of_capacity);
  EXPECT_EQ(group.admission_cutoff, 10);
}

}  // namespace
}  // namespace stripecast
