#include "headend/catalog/pending_windows.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

#include "protocol/catalog_stamp.h"

namespace stripecast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::vector<std::string> ListPendingNames(const proto::CatalogStamp& stamp) {
  std::vector<std::string> names;
  for (const proto::StampEntry& entry : stamp.entries()) {
    if (IsPendingWindow(entry)) names.push_back(entry.name());
  }
  return names;
}

class PendingWindowsTest : public testing::Test {
 protected:
  Result<> SetWindow(const std::string& name, int64_t from_unix_s) {
    proto::TitleRecord& title = titles_[name];
    title.set_name(name);
    title.mutable_rights()->set_available_from_unix_s(from_unix_s);
    title.mutable_rights()->set_command(++last_command_);
    Result<> added = AddPendingWindow(title, state_);
    state_.set_sequence(state_.sequence() + 1);
    return added;
  }

  proto::ReplicaRecord& PublishTitle(const std::string& name) {
    proto::TitleRecord& title = titles_[name];
    title.set_current_version(1);
    title.set_last_version(1);
    proto::TitleInfo& info = *title.add_versions();
    info.set_version(1);
    info.add_renditions();
    proto::ReplicaRecord& replica = *title.add_replicas();
    replica.set_version(1);
    return replica;
  }

  bool RemoveWindows(uint64_t confirmed_sequence) {
    const auto find_title = [this](std::string_view name) { return &titles_.at(std::string(name)); };
    const auto needs_copy = [this](const proto::TitleRecord&) { return needs_copy_; };
    const bool has_changed = RemoveObsoleteWindows(find_title, needs_copy, confirmed_sequence, state_);
    state_.set_sequence(state_.sequence() + 1);
    return has_changed;
  }

  proto::CatalogState state_;
  std::map<std::string, proto::TitleRecord> titles_;
  uint64_t last_command_ = 0;
  bool needs_copy_ = false;
};

TEST_F(PendingWindowsTest, AppliesOnlyALaterCommandInAnyNormalization) {
  ASSERT_TRUE(SetWindow("caf\u00e9", 100));
  proto::TitleRecord title;
  title.set_name("cafe\u0301");
  EXPECT_TRUE(ApplyPendingWindow(state_.stamp(), title));
  EXPECT_EQ(title.rights().available_from_unix_s(), 100);
  title.mutable_rights()->set_command(last_command_ + 1);
  EXPECT_FALSE(ApplyPendingWindow(state_.stamp(), title));
}

TEST_F(PendingWindowsTest, RemovesAnEntryFromAllStampsOnceMarkersHaveIt) {
  ASSERT_TRUE(SetWindow("saved", 100));
  ASSERT_TRUE(SetWindow("unsaved", 100));
  proto::CatalogStamp node_stamp = state_.stamp();
  proto::ReplicaRecord& replica = PublishTitle("saved");
  replica.set_needs_marker_quorum(true);
  EXPECT_FALSE(RemoveWindows(state_.sequence()));
  replica.clear_needs_marker_quorum();
  EXPECT_TRUE(RemoveWindows(state_.sequence()));

  proto::CatalogStamp merged = state_.stamp();
  MergeStampContents(merged, node_stamp);
  MergeStampContents(node_stamp, state_.stamp());
  EXPECT_THAT(ListPendingNames(merged), ElementsAre("unsaved"));
  EXPECT_EQ(node_stamp.SerializeAsString(), merged.SerializeAsString());
}

TEST_F(PendingWindowsTest, RemovalInARolledBackCatalogKeepsLaterEntries) {
  ASSERT_TRUE(SetWindow("saved", 100));
  const proto::CatalogState snapshot = state_;
  ASSERT_TRUE(SetWindow("later", 100));
  const proto::CatalogStamp node_stamp = state_.stamp();
  state_ = snapshot;
  state_.set_sequence(snapshot.sequence() + 10);
  PublishTitle("saved");
  EXPECT_TRUE(RemoveWindows(snapshot.sequence()));
  MergeStampContents(*state_.mutable_stamp(), node_stamp);
  EXPECT_THAT(ListPendingNames(state_.stamp()), ElementsAre("later"));
}

TEST_F(PendingWindowsTest, KeepsAnUnboundedWindowOnlyForADeletedTitle) {
  ASSERT_TRUE(SetWindow("unsaved", 0));
  EXPECT_TRUE(RemoveWindows(state_.sequence()));
  EXPECT_THAT(ListPendingNames(state_.stamp()), IsEmpty());
  ASSERT_TRUE(SetWindow("deleted", 0));
  titles_["deleted"].set_last_version(1);
  EXPECT_FALSE(RemoveWindows(state_.sequence()));
}

TEST_F(PendingWindowsTest, KeepsAnEntryUntilItsTitlesRightsAreCopied) {
  ASSERT_TRUE(SetWindow("saved", 100));
  ASSERT_TRUE(SetWindow("deleted", 100));
  PublishTitle("saved");
  proto::TitleRecord& deleted = titles_["deleted"];
  deleted.set_last_version(1);
  deleted.mutable_rights_copies()->set_command(deleted.rights().command());
  needs_copy_ = true;
  EXPECT_FALSE(RemoveWindows(state_.sequence()));
  needs_copy_ = false;
  EXPECT_TRUE(RemoveWindows(state_.sequence()));
  EXPECT_THAT(ListPendingNames(state_.stamp()), IsEmpty());
}

TEST_F(PendingWindowsTest, RefusesOnlyNewNamesAtTheLimit) {
  for (int index = 0; index < kMaxPendingWindowCount; ++index) ASSERT_TRUE(SetWindow(std::to_string(index), 100));
  const Result<> refused = SetWindow("excess", 100);
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, testing::HasSubstr("256 names"));
  ASSERT_TRUE(SetWindow("0", 0));
  EXPECT_TRUE(RemoveWindows(state_.sequence()));
  EXPECT_TRUE(SetWindow("excess", 100));
}

}  // namespace
}  // namespace stripecast
