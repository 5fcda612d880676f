#include "headend/catalog/group_directory.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

TEST(GroupDirectoryTest, AnAbandonmentCoversTheRemovedGroupsWhosePositionsItHad) {
  proto::CatalogState state;
  for (GroupIndex group = 0; group < 5; ++group) state.mutable_stamp()->add_groups()->set_group(group);
  for (const GroupIndex group : {0, 2, 4})
    MarkRemoved(state, group, /*group_id=*/0, /*command=*/0, /*is_abandoned=*/false);
  MarkRemoved(state, 1, /*group_id=*/0, /*command=*/0, /*is_abandoned=*/true);
  std::vector<GroupIndex> abandoned_groups;
  for (const proto::GroupEntry& entry : state.stamp().groups()) {
    if (entry.is_abandoned()) abandoned_groups.push_back(entry.group());
  }
  EXPECT_EQ(abandoned_groups, (std::vector<GroupIndex>{0, 1, 2}));
}

}  // namespace
}  // namespace stripecast
