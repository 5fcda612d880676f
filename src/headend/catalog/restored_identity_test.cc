#include <gtest/gtest.h>

#include "headend/catalog/test_titles.h"
#include "protocol/title_identity.h"

namespace stripecast {
namespace {

constexpr uint64_t kOwnId = 5;
constexpr uint64_t kSavedId = 9;

class RestoredIdentityTest : public testing::Test {
 protected:
  RestoredIdentityTest() { title_.set_title_id(kOwnId); }

  // Restores `saved_version` of the title kSavedId, or with 0 ingests from sources.
  proto::TitleInfo PublishVersion(uint64_t saved_version) {
    const proto::TitleRecord previous = title_;
    BeginTestIngest(title_, ++ingest_id_).mutable_write()->set_may_replace(true);
    proto::PublishIngestRequest request = MakePublishRequest('a');
    request.mutable_identity()->set_title_id(saved_version == 0 ? 0 : kSavedId);
    request.mutable_identity()->set_version(saved_version);
    request.mutable_identity()->set_first_version(std::min<uint64_t>(saved_version, 2));
    proto::TitleInfo version = PublishIngest(title_, ingest_id_, request, IsUndamaged).value();
    FinishEdit(previous, title_, /*epoch=*/0);
    return version;
  }

  void EraseReplicas() {
    const proto::TitleRecord previous = title_;
    title_.clear_replicas();
    FinishEdit(previous, title_, /*epoch=*/0);
  }

  proto::TitleRecord title_;
  uint64_t ingest_id_ = 100;
};

TEST_F(RestoredIdentityTest, UnusedNameTakesTheIdentityAndSkipsTheFollowingNumbers) {
  const proto::TitleInfo version = PublishVersion(3);
  EXPECT_EQ(std::tuple(version.title_id(), version.version(), version.first_version()), std::tuple(kSavedId, 3, 2));
  EXPECT_EQ(PublishVersion(4).version(), 4);  // From a later snapshot.
  EXPECT_GT(PublishVersion(0).version(), 1'000'000);
}

TEST_F(RestoredIdentityTest, LostVersionReturns) {
  PublishVersion(3);
  EraseReplicas();
  ASSERT_EQ(title_.lost_version(), 3);
  EXPECT_EQ(PublishVersion(3).version(), 3);
}

TEST_F(RestoredIdentityTest, ReplacedOrDeletedVersionGetsANewNumber) {
  PublishVersion(4);
  const uint64_t replacement = PublishVersion(3).version();
  EXPECT_GT(replacement, 4);
  title_.clear_current_version();
  EraseReplicas();
  const proto::TitleInfo version = PublishVersion(4);
  EXPECT_GT(version.version(), replacement);
  EXPECT_EQ(version.first_version(), version.version());
}

TEST_F(RestoredIdentityTest, TitleWithAnotherIdKeepsThat) {
  PublishVersion(0);
  const proto::TitleInfo version = PublishVersion(3);
  EXPECT_EQ(std::pair(version.title_id(), version.version()), (std::pair<uint64_t, uint64_t>(kOwnId, 2)));
}

TEST(TrackHistoryTest, RevisionsMustFitTheTracks) {
  const auto restore_history = [](const std::vector<uint32_t>& indexes) -> Result<proto::TitleInfo> {
    proto::TitleInfo version;
    for (const char content : {'1', 'a'}) *version.add_tracks() = MakeTestTrack(content, proto::TrackInfo::VIDEO);
    *version.add_renditions() = MakeTestExport('1', {0, 1});
    proto::TitleIdentity identity;
    identity.add_removed_tracks()->set_track_id(7);
    identity.add_track_revisions()->set_revision(3);
    identity.mutable_track_revisions(0)->mutable_tracks()->Add(indexes.begin(), indexes.end());
    const Result<> restored = RestoreTrackHistory(identity, version);
    return restored ? Result<proto::TitleInfo>(version) : ForwardError(restored);
  };
  const proto::TitleInfo version = restore_history({2, 0}).value();
  EXPECT_EQ(version.tracks(1).track_id(), 7);
  EXPECT_EQ(version.tracks(2).track_id(), MakeTestTrack('1', proto::TrackInfo::VIDEO).track_id());
  EXPECT_EQ(version.renditions(0).export_tracks(0), 2);
  for (const std::vector<uint32_t>& indexes : {std::vector<uint32_t>{0}, {0, 0}, {0, 3}, {0, 1, 2}})
    EXPECT_FALSE(restore_history(indexes));
}

}  // namespace
}  // namespace stripecast
