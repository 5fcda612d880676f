#include "protocol/catalog_stamp.h"

#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

#include "protocol/catalog_stamp_migration.h"
#include "tests/compatibility/stored_stamp.h"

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

TEST(CatalogStampTest, EntriesMergeInAnyOrder) {
  using Entry = proto::StampEntry;
  Entry old_mount = MakeStampEntry({Entry::MOUNT_POINT, "a"});
  old_mount.set_sequence(900);
  Entry new_mount = MakeStampEntry({Entry::MOUNT_POINT, "a"});
  new_mount.set_epoch(1);
  new_mount.set_mount_point("/mnt");
  Entry drain = MakeStampEntry({Entry::DRAIN, 7}, /*command=*/10);
  drain.set_is_enabled(true);
  const std::vector<Entry> entries{old_mount, new_mount, drain, MakeStampEntry({Entry::DRAIN, 7}, 11),
                                   MakeStampEntry({Entry::RETIRED_NODE, 7})};
  std::vector<size_t> order{0, 1, 2, 3, 4};
  proto::CatalogStamp expected;
  for (const size_t index : {3, 4, 1}) *expected.add_entries() = entries[index];
  do {
    proto::CatalogStamp stamp;
    for (const size_t index : order) MergeStampEntry(stamp, entries[index]);
    ASSERT_EQ(stamp.DebugString(), expected.DebugString());
  } while (std::ranges::next_permutation(order).found);
  EXPECT_EQ(GetLastCommand(expected), 11);
  EXPECT_TRUE(IsNodeRetired(expected, 7));
  EXPECT_FALSE(IsNodeRetired(expected, 8));
}

TEST(CatalogStampTest, MigrationKeepsEveryFieldOfVersion030) {
  proto::CatalogStamp stamp;
  ASSERT_TRUE(stamp.ParseFromString(GetStampOfVersion030()));
  proto::CatalogStamp expected;
  ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(R"(
      epoch: 2 writers { writer_id: 3 sequence: 4 }
      groups { group: 1 group_id: 77 epoch: 2 probe_addresses: "h:1" } groups { group: 2 group_id: 78 }
      entries { kind: DRAIN id: 77 command: 101 is_enabled: true }
      entries { kind: REBALANCE_GENERATION sequence: 3 }
      entries { kind: REBALANCE_REQUEST command: 102 }
      entries { kind: PREPARATION_REQUEST command: 103 }
      entries { kind: RETIRED_NODE id: 5 } entries { kind: RETIRED_NODE id: 6 }
      entries { kind: RETIRED_NAME name: "a" command: 104 }
      entries { kind: MOUNT_POINT name: "a" epoch: 1 sequence: 9 node_id: 5 }
      entries { kind: MOUNT_POINT name: "b" epoch: 2 sequence: 3 node_id: 8 mount_point: "/mnt" })",
                                                            &expected));
  for (int pass = 0; pass < 2; ++pass) {
    MigrateStamp(stamp);
    EXPECT_EQ(stamp.DebugString(), expected.DebugString());
  }
}

}  // namespace
}  // namespace stripecast
