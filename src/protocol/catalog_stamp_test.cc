#include "protocol/catalog_stamp.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

proto::GroupEntry MakeEntry(GroupIndex group, uint64_t epoch, bool is_removed) {
  proto::GroupEntry entry;
  entry.set_group(group);
  entry.set_epoch(epoch);
  entry.set_is_removed(is_removed);
  return entry;
}

TEST(CatalogStampTest, ARollbackIsDetectedAfterTheSequenceNumbersWereReused) {
  proto::CatalogStamp snapshot;
  AdvanceStamp(snapshot, /*writer_id=*/1, /*sequence=*/10);
  proto::CatalogStamp original = snapshot;
  AdvanceStamp(original, 1, 12);
  proto::CatalogStamp restored = snapshot;
  AdvanceStamp(restored, 2, 50);

  EXPECT_TRUE(IncludesStamp(original, snapshot));
  EXPECT_TRUE(IncludesStamp(restored, snapshot));
  EXPECT_FALSE(IncludesStamp(snapshot, original));
  EXPECT_FALSE(IncludesStamp(restored, original));
  EXPECT_FALSE(IncludesStamp(original, restored));
  restored.set_epoch(1);
  EXPECT_TRUE(IncludesStamp(restored, original));
}

TEST(CatalogStampTest, IncludesItsAncestorsAfterTheirWritersWereEvicted) {
  std::vector<proto::CatalogStamp> history(1);
  for (uint64_t writer_id = 1; writer_id < 100; ++writer_id) {
    proto::CatalogStamp stamp = history.back();
    AdvanceStamp(stamp, writer_id, /*sequence=*/writer_id);
    for (const proto::CatalogStamp& ancestor : history) {
      ASSERT_TRUE(IncludesStamp(stamp, ancestor));
      ASSERT_FALSE(IncludesStamp(ancestor, stamp));
    }
    history.push_back(stamp);
  }
  EXPECT_EQ(history.back().writers_size(), 32);
}

TEST(CatalogStampTest, ARemovalWinsOnlyUpToItsEpoch) {
  proto::CatalogStamp stamp;
  for (const GroupIndex group : {5, 1, 3}) MergeGroupEntry(stamp, MakeEntry(group, /*epoch=*/2, /*is_removed=*/false));
  MergeGroupEntry(stamp, MakeEntry(1, 2, true));
  MergeGroupEntry(stamp, MakeEntry(1, 2, false));
  MergeGroupEntry(stamp, MakeEntry(5, 1, true));
  EXPECT_TRUE(FindGroupEntry(stamp, 1)->is_removed());
  EXPECT_FALSE(FindGroupEntry(stamp, 5)->is_removed());
  EXPECT_EQ(FindGroupEntry(stamp, 2), nullptr);
}

}  // namespace
}  // namespace stripecast
