#include "headend/catalog/title_edits.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <random>

#include "headend/catalog/marker_merge.h"
#include "headend/catalog/test_titles.h"

namespace stripecast {
namespace {

// Applies edits as the store does.
class EditedTitle {
 public:
  auto ApplyEdit(auto edit) {
    const proto::TitleRecord previous = record;
    auto result = edit();
    FinishEdit(previous, record);
    return result;
  }
  void BeginIngest(uint64_t id, bool may_replace = false) {
    BeginTestIngest(record, id).mutable_write()->set_may_replace(may_replace);
  }
  Result<proto::TitleInfo> PublishContent(uint64_t id, char content) {
    return ApplyEdit([&] { return PublishIngest(record, id, MakePublishRequest(content), IsUndamaged); });
  }
  Result<proto::TitleInfo> IngestContent(uint64_t id, char content, bool may_replace = false) {
    BeginIngest(id, may_replace);
    return PublishContent(id, content);
  }
  proto::ReplicaRecord& GetReplica(uint64_t id) { return *FindMutableReplica(record, ReplicaId{id}); }

  proto::TitleRecord record;
};

TEST(TitleEditsTest, RepeatedPublishReturnsItsVersionAfterAReplacement) {
  EditedTitle title;
  EXPECT_EQ(title.IngestContent(1, 'a')->version(), 1);
  EXPECT_EQ(title.IngestContent(2, 'b', true)->version(), 2);
  EXPECT_EQ(title.GetReplica(1).state(), proto::REPLICA_STATE_RETIRING);
  EXPECT_EQ(title.GetReplica(1).pending_marker_revision(), 2);
  EXPECT_EQ(title.PublishContent(1, 'a')->version(), 1);
  EXPECT_EQ(title.record.current_version(), 2);
  EXPECT_EQ(title.record.revision(), 2);
}

TEST(TitleEditsTest, ExactlyOneOfPublishAndAbortTakesEffect) {
  EditedTitle title;
  title.BeginIngest(1);
  AbortIngest(title.record, 1);
  EXPECT_EQ(title.PublishContent(1, 'a').error().code, ErrorCode::kFailedPrecondition);
  EXPECT_EQ(RenewIngest(title.record, 1).error().code, ErrorCode::kFailedPrecondition);
  ASSERT_TRUE(title.IngestContent(2, 'a'));
  AbortIngest(title.record, 2);
  EXPECT_TRUE(IsServing(title.GetReplica(2)));
}

TEST(TitleEditsTest, ConcurrentIngestsOfOneNameKeepTheFirst) {
  EditedTitle title;
  for (const uint64_t id : {1, 2, 3}) title.BeginIngest(id);
  EXPECT_EQ(title.PublishContent(1, 'a')->version(), 1);
  EXPECT_EQ(title.PublishContent(2, 'b').error().code, ErrorCode::kAlreadyExists);
  for (int attempt = 0; attempt < 2; ++attempt) EXPECT_EQ(title.PublishContent(3, 'a')->version(), 1);
  EXPECT_EQ(title.GetReplica(3).state(), proto::REPLICA_STATE_DELETED);
}

TEST(TitleEditsTest, SameSourceIsIngestedAgainOnlyToRepair) {
  EditedTitle title;
  ASSERT_TRUE(title.IngestContent(1, 'a'));
  proto::BeginIngestRequest request;
  EXPECT_EQ(IsIngestNeeded(title.record, request, IsUndamaged).error().code, ErrorCode::kAlreadyExists);
  request.add_source_sha256s(std::string(64, 'a'));
  EXPECT_FALSE(IsIngestNeeded(title.record, request, IsUndamaged).value());

  title.GetReplica(1).set_is_damaged(true);
  EXPECT_TRUE(IsIngestNeeded(title.record, request, IsUndamaged).value());
  EXPECT_FALSE(title.PublishContent(9, 'a'));
  EXPECT_EQ(title.IngestContent(2, 'a')->version(), 1);
  EXPECT_FALSE(IsTitleDamaged(title.record, IsUndamaged));
  EXPECT_EQ(title.GetReplica(1).state(), proto::REPLICA_STATE_RETIRING);
}

TEST(TitleEditsTest, RepeatedPublishHasNoEffectAfterItsReplicaIsErased) {
  EditedTitle title;
  ASSERT_TRUE(title.IngestContent(1, 'a'));
  ASSERT_TRUE(title.IngestContent(2, 'b', true));
  title.ApplyEdit([&] {
    title.GetReplica(1).set_state(proto::REPLICA_STATE_DELETED);
    EraseReplica(title.record, ReplicaId{1});
    return true;
  });
  EXPECT_EQ(title.PublishContent(1, 'a').value().version(), 1);
  EXPECT_EQ(title.record.current_version(), 2);
}

TEST(TitleEditsTest, RetryAfterAPublishRequestUndoesNoLaterVersion) {
  EditedTitle title;
  proto::BeginIngestRequest request;
  proto::RetriedPublish& retry = *request.mutable_retried_publish();
  retry.set_ingest_id(1);
  retry.add_manifest_sha256s(std::string(64, 'a'));
  title.BeginIngest(1);
  EXPECT_FALSE(ResolveRetriedPublish(title.record, request).value());
  EXPECT_FALSE(title.PublishContent(1, 'a'));

  ASSERT_TRUE(title.IngestContent(2, 'a'));
  EXPECT_TRUE(ResolveRetriedPublish(title.record, request).value());
  BeginTestIngest(title.record, 3).mutable_write()->set_repaired_version(1);
  title.record.clear_current_version();
  EXPECT_FALSE(ResolveRetriedPublish(title.record, request));
  EXPECT_FALSE(title.PublishContent(3, 'a'));
  ASSERT_TRUE(title.IngestContent(4, 'b'));
  EXPECT_FALSE(ResolveRetriedPublish(title.record, request));
}

TEST(TitleEditsTest, RepairWithOtherContentMustNameTheVersionThatItSupersedes) {
  EditedTitle title;
  ASSERT_TRUE(title.IngestContent(1, 'a'));
  title.GetReplica(1).set_is_damaged(true);
  title.BeginIngest(2);
  proto::PublishIngestRequest request = MakePublishRequest('a');
  request.mutable_renditions(0)->set_manifest_sha256(std::string(64, 'b'));
  EXPECT_EQ(PublishIngest(title.record, 2, request, IsUndamaged).error().code, ErrorCode::kAlreadyExists);
  request.set_superseded_version(1);
  EXPECT_EQ(PublishIngest(title.record, 2, request, IsUndamaged).value().version(), 2);
}

TEST(TitleEditsTest, RejectsAnInvalidRendition) {
  EXPECT_EQ(EditedTitle().IngestContent(1, 'x').error().code, ErrorCode::kInvalidArgument);
}

RC_GTEST_PROP(TitleEditsTest, RestoreIgnoresStaleMarkersInAnyOrder,
              (const std::vector<bool>& deletions, uint32_t seed)) {
  EditedTitle title;
  std::vector<proto::ReplicaMarker> markers;
  uint64_t last_id = 0;
  for (const bool is_deletion : deletions) {
    if (++last_id > 8) break;
    if (is_deletion) {
      title.ApplyEdit([&] {
        title.record.clear_current_version();
        return true;
      });
    } else {
      RC_ASSERT(title.IngestContent(last_id, 'a', true).has_value());
    }
    for (const auto& replica : title.record.replicas()) markers.push_back(MakeMarker(title.record, replica));
  }
  std::ranges::shuffle(markers, std::mt19937(seed));

  EditedTitle restored;
  for (const proto::ReplicaMarker& marker : markers) {
    restored.ApplyEdit([&] {
      MergeMarkers(restored.record, {&marker, 1});
      return true;
    });
  }
  RC_ASSERT(restored.record.current_version() == title.record.current_version());
  RC_ASSERT(restored.record.last_version() == title.record.last_version());
  RC_ASSERT(restored.record.revision() >= title.record.revision());
  for (const auto& replica : title.record.replicas()) {
    RC_ASSERT(restored.GetReplica(replica.info().replica_id()).state() == replica.state());
  }
}

}  // namespace
}  // namespace stripecast
