#include "headend/catalog/track_edits.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <random>
#include <ranges>

#include "headend/catalog/copy_edits.h"
#include "headend/catalog/marker_merge.h"
#include "headend/catalog/test_titles.h"

namespace stripecast {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

proto::GroupConfig MakeGroup(GroupIndex index) {
  proto::GroupConfig config;
  config.set_group(index);
  for (int slot = 0; slot < 8; ++slot) config.add_slots();
  return config;
}

// A title whose edits are applied as the store does. Tracks are named by their content: digits are video, and letters
// are audio.
class TrackTitle {
 public:
  TrackTitle() { IngestSources(/*group=*/0).value(); }

  // Discards the draft of an edit that fails.
  template <typename Edit>
  auto ApplyEdit(Edit edit) {
    const proto::TitleRecord previous = record;
    auto result = edit();
    if (!result) record = previous;
    FinishEdit(previous, record, epoch);
    return result;
  }
  void ApplyChange(const std::function<void()>& change) {
    ApplyEdit([&] {
      change();
      return true;
    });
  }

  // Returns the request that publishes `contents`. The ingest has one more replica, as after a discarded first pass.
  proto::PublishIngestRequest BeginIngest(std::string_view contents, GroupIndex group, bool extends_version) {
    const uint64_t seed = extends_version ? GetGroupCopy(group).seed : ++last_id_;
    proto::ReplicaRecord& first = BeginTestIngest(record, ingest_id = ++last_id_, group);
    first.mutable_info()->set_track(0);
    first.mutable_info()->set_seed(seed);
    if (extends_version) {
      first.mutable_write()->set_base_version(version().version());
      first.mutable_write()->set_base_track_revision(GetCurrentRevision(version()).revision());
    }
    AddIngestReplicas(record, ingest_id, contents.size() + 1, generate_id_).value();
    proto::PublishIngestRequest request;
    for (const char content : contents) {
      *request.add_tracks() = MakeTestTrack(content, content < 'a' ? proto::TrackInfo::VIDEO : proto::TrackInfo::AUDIO);
      request.add_track_replica_ids(ListIngestReplicas(record, ingest_id)[request.tracks_size()]->info().replica_id());
    }
    return request;
  }
  Result<proto::TitleInfo> Publish(const proto::PublishIngestRequest& request) {
    return ApplyEdit([&] { return PublishIngest(record, ingest_id, request, IsUndamaged); });
  }
  Result<proto::TitleInfo> IngestSources(GroupIndex group) {
    proto::PublishIngestRequest request = BeginIngest("1a2", group, /*extends_version=*/false);
    *request.add_renditions() = MakeTestExport('1', {0, 1});
    *request.add_renditions() = MakeTestExport('2', {2, 1});
    return Publish(request);
  }
  Result<proto::TitleInfo> AddAudio(std::string_view contents, GroupIndex group = 0) {
    return Publish(BeginIngest(contents, group, /*extends_version=*/true));
  }

  [[nodiscard]] proto::RemoveTracksRequest MakeRemoval(std::string_view contents) const {
    proto::RemoveTracksRequest request;
    request.set_base_version(version().version());
    request.set_base_track_revision(GetCurrentRevision(version()).revision());
    for (const char content : contents) request.add_track_ids(GetTrackId(std::string(64, content)));
    return request;
  }
  Result<proto::TitleInfo> Remove(const proto::RemoveTracksRequest& request) {
    return ApplyEdit([&] { return RemoveTracks(record, request); });
  }

  // Returns the replicas that the nodes must write.
  std::vector<ReplicaId> StartCopyTo(GroupIndex group, ReplicaId replaced_replica = {}) {
    ApplyChange([&] { StartCopy(record, MakeGroup(group), replaced_replica, generate_id_); });
    std::vector<ReplicaId> ids;
    for (const auto& replica : record.replicas()) {
      if (IsCopying(replica)) ids.push_back(GetReplicaId(replica));
    }
    return ids;
  }
  void FinishCopyTo(GroupIndex group, const std::vector<ReplicaId>& ids) {
    ApplyChange([&] { PublishCopy(record, MakeGroup(group), ids, generate_id_); });
  }
  void CopyTo(GroupIndex group) { FinishCopyTo(group, StartCopyTo(group)); }

  [[nodiscard]] const proto::TitleInfo& version() const { return *FindCurrentVersion(record); }
  [[nodiscard]] TitleCopy GetGroupCopy(GroupIndex group) const {
    const std::vector<TitleCopy> copies = ListCopies(record, record.current_version());
    return *std::ranges::find(copies, group, &TitleCopy::group);
  }
  // Returns the contents of the replicas in `group` with `state`.
  [[nodiscard]] std::string ListContents(GroupIndex group,
                                         proto::ReplicaState state = proto::REPLICA_STATE_SERVING) const {
    std::string contents;
    for (const auto& replica : record.replicas()) {
      if (replica.info().group() != group || replica.state() != state) continue;
      contents += FindStorageInfo(record, replica)->sha256().front();
    }
    return contents;
  }
  [[nodiscard]] std::vector<proto::ReplicaMarker> ListMarkers() const {
    std::vector<proto::ReplicaMarker> markers;
    for (const auto& replica : record.replicas()) {
      if (replica.version() != 0 && !IsWriting(replica)) markers.push_back(MakeMarker(record, replica));
    }
    return markers;
  }
  // Replaces the record with one that is restored from `markers`, one at a time.
  void Restore(const std::vector<proto::ReplicaMarker>& markers) {
    record.Clear();
    ++epoch;
    for (const proto::ReplicaMarker& marker : markers) ApplyChange([&] { MergeMarkers(record, {&marker, 1}); });
  }

  proto::TitleRecord record;
  uint64_t epoch = 0;
  uint64_t ingest_id = 0;

 private:
  uint64_t last_id_ = 0;
  ReplicaIdGenerator generate_id_ = [this] { return ReplicaId{++last_id_}; };
};

TEST(TrackEditsTest, APublishAssignsIndexesAndErasesUnusedReplicas) {
  const TrackTitle title;
  EXPECT_THAT(GetCurrentRevision(title.version()).tracks(), ElementsAre(0, 1, 2));
  EXPECT_EQ(title.ListContents(0), "1a2");
  EXPECT_EQ(title.record.replicas(0).state(), proto::REPLICA_STATE_DELETED);
  EXPECT_EQ(ListActiveCopies(title.record).size(), 1);
}

TEST(TrackEditsTest, APublishRefusesTracksThatDoNotMatchTheIngest) {
  TrackTitle title;
  const proto::PublishIngestRequest valid = title.BeginIngest("bc", 0, /*extends_version=*/true);
  const std::map<std::string, std::function<void(proto::PublishIngestRequest&)>> changes{
      {"track_id", [](auto& request) { request.mutable_tracks(0)->set_track_id(7); }},
      {"name", [](auto& request) { request.mutable_tracks(0)->set_name(std::string(2000, 'x')); }},
      {"distinct", [](auto& request) { request.set_track_replica_ids(0, request.track_replica_ids(1)); }},
      {"does not belong", [](auto& request) { request.set_track_replica_ids(0, 999); }},
      {"track index 9", [](auto& request) { *request.add_renditions() = MakeTestExport('1', {0, 9}); }},
      {"export_tracks", [](auto& request) { *request.add_renditions() = MakeTestExport('1', {}); }},
      {"video track index 3", [](auto& request) { request.mutable_tracks(0)->set_kind(proto::TrackInfo::VIDEO); }},
      {"track_count", [](auto& request) { request.Clear(); }}};
  for (const auto& [cause, change] : changes) {
    proto::PublishIngestRequest request = valid;
    change(request);
    const auto published = title.Publish(request);
    ASSERT_FALSE(published) << cause;
    EXPECT_EQ(published.error().code, ErrorCode::kInvalidArgument);
    EXPECT_THAT(published.error().message, HasSubstr(cause));
  }
  EXPECT_TRUE(title.Publish(valid));
}

TEST(TrackEditsTest, AnAuxiliaryTrackReplacesThatOfItsKindInOneRevision) {
  TrackTitle title;
  const auto add_tracks = [&](std::string_view contents, proto::TrackInfo::Kind kind) {
    proto::PublishIngestRequest request = title.BeginIngest(contents, 0, /*extends_version=*/true);
    for (proto::TrackInfo& track : *request.mutable_tracks()) track.set_kind(kind);
    return title.Publish(request);
  };
  ASSERT_TRUE(add_tracks("b", proto::TrackInfo::POSTER));
  ASSERT_TRUE(add_tracks("c", proto::TrackInfo::METADATA));
  EXPECT_EQ(add_tracks("d", proto::TrackInfo::POSTER).value().track_revisions_size(), 4);
  EXPECT_THAT(GetCurrentRevision(title.version()).tracks(), ElementsAre(0, 1, 2, 4, 5));
  EXPECT_EQ(title.ListContents(0, proto::REPLICA_STATE_RETIRING), "b");
  EXPECT_THAT(add_tracks("ef", proto::TrackInfo::POSTER).error().message, HasSubstr("at most one poster"));
}

TEST(TrackEditsTest, OtherCopiesServeTheEarlierRevisionUntilTheyHaveAnAddedTrack) {
  TrackTitle title;
  title.CopyTo(1);
  ASSERT_TRUE(title.AddAudio("b"));
  EXPECT_EQ(title.version().version(), 1);
  EXPECT_EQ(title.GetGroupCopy(0).FindServedRevision()->revision(), 2);
  EXPECT_EQ(title.GetGroupCopy(1).FindServedRevision()->revision(), 1);
  EXPECT_TRUE(NeedsCopyChange(title.record));
  title.CopyTo(1);
  EXPECT_EQ(title.GetGroupCopy(1).FindServedRevision()->revision(), 2);
  EXPECT_FALSE(NeedsCopyChange(title.record));
  EXPECT_NE(title.GetGroupCopy(0).seed, title.GetGroupCopy(1).seed);
}

TEST(TrackEditsTest, AChangeIsDurableOnlyWhenEveryTrackHasItsNewMarker) {
  TrackTitle title;
  ASSERT_TRUE(title.AddAudio("b"));
  for (auto& replica : *title.record.mutable_replicas()) replica.clear_needs_marker_quorum();
  ASSERT_TRUE(title.Remove(title.MakeRemoval("b")));
  EXPECT_FALSE(IsCurrentVersionDurable(title.record));
}

TEST(TrackEditsTest, OtherCopiesGetNoMarkerBeforeAnAddedTrackIsDurable) {
  TrackTitle title;
  title.CopyTo(1);
  ASSERT_TRUE(title.AddAudio("b", /*group=*/1));
  EXPECT_TRUE(AwaitsAddedTrack(title.record, 0));
  EXPECT_FALSE(AwaitsAddedTrack(title.record, 1));
  for (auto& replica : *title.record.mutable_replicas()) {
    if (replica.info().group() == 1) replica.clear_needs_marker_quorum();
  }
  EXPECT_FALSE(AwaitsAddedTrack(title.record, 0));
  EXPECT_TRUE(IsTrackChangePending(title.record));
  for (auto& replica : *title.record.mutable_replicas()) replica.clear_needs_marker_quorum();
  EXPECT_FALSE(IsTrackChangePending(title.record));
}

TEST(TrackEditsTest, AddingAListedTrackChangesNothingUnlessItIsDamaged) {
  TrackTitle title;
  ASSERT_TRUE(title.AddAudio("b"));
  EXPECT_EQ(title.AddAudio("b").value().track_revisions_size(), 2);
  EXPECT_THAT(title.ListContents(0, proto::REPLICA_STATE_RETIRING), IsEmpty());
  FindMutableReplica(title.record, GetReplicaId(*title.GetGroupCopy(0).FindPart(3)))->set_is_damaged(true);
  EXPECT_THAT(title.IngestSources(1).error().message, HasSubstr("tracks add"));
  EXPECT_EQ(title.AddAudio("b").value().track_revisions_size(), 2);
  EXPECT_FALSE(IsTitleDamaged(title.record, IsUndamaged));
}

TEST(TrackEditsTest, AMovedTrackIsLastInANewRevisionUpToTheLimit) {
  TrackTitle title;
  ASSERT_TRUE(title.AddAudio("bc"));
  const auto move_track = [&](char content) {
    proto::PublishIngestRequest request = title.BeginIngest({&content, 1}, /*group=*/0, /*extends_version=*/true);
    request.add_moved_track_ids(request.tracks(0).track_id());
    return title.Publish(request);
  };
  EXPECT_EQ(move_track('c').value().track_revisions_size(), 2);
  ASSERT_TRUE(move_track('b'));
  EXPECT_FALSE(IsCurrentVersionDurable(title.record));
  title.Restore(title.ListMarkers());
  EXPECT_THAT(GetCurrentRevision(title.version()).tracks(), ElementsAre(0, 1, 2, 4, 3));
  for (int count = 3; count < 100; ++count) ASSERT_TRUE(move_track(count % 2 == 0 ? 'b' : 'c'));
  EXPECT_THAT(move_track('b').error().message, HasSubstr("100 changes"));
}

TEST(TrackEditsTest, ARepairFromTheSourcesKeepsAnAddedTrack) {
  TrackTitle title;
  ASSERT_TRUE(title.AddAudio("b"));
  FindMutableReplica(title.record, GetReplicaId(*title.GetGroupCopy(0).FindPart(0)))->set_is_damaged(true);
  EXPECT_EQ(title.IngestSources(1).value().version(), 1);
  EXPECT_EQ(title.ListContents(0), "b");
  const ReplicaId remainder = GetReplicaId(*title.GetGroupCopy(0).FindPart(3));
  title.ApplyChange([&] { RetireCopy(title.record, remainder, IsUndamaged); });
  EXPECT_EQ(title.ListContents(0), "b");
  title.CopyTo(1);
  title.ApplyChange([&] { RetireCopy(title.record, remainder, IsUndamaged); });
  EXPECT_EQ(title.ListContents(0), "");
  EXPECT_EQ(title.ListContents(1), "1a2b");
}

TEST(TrackEditsTest, ALateChangeUndoesNoLaterOne) {
  TrackTitle title;
  const proto::PublishIngestRequest late_addition = title.BeginIngest("c", 0, /*extends_version=*/true);
  const uint64_t late_id = title.ingest_id;
  ASSERT_TRUE(title.AddAudio("b"));
  const proto::RemoveTracksRequest removal = title.MakeRemoval("b");
  ASSERT_TRUE(title.Remove(removal));
  EXPECT_EQ(title.ListContents(0, proto::REPLICA_STATE_RETIRING), "b");
  ASSERT_TRUE(title.AddAudio("b"));
  EXPECT_THAT(GetCurrentRevision(title.Remove(removal).value()).tracks(), ElementsAre(0, 1, 2, 4));
  title.ingest_id = late_id;
  EXPECT_EQ(title.Publish(late_addition).error().code, ErrorCode::kFailedPrecondition);
}

TEST(TrackEditsTest, ARemovalLeavesOnlyCompleteExports) {
  TrackTitle title;
  EXPECT_EQ(title.Remove(title.MakeRemoval("f")).error().code, ErrorCode::kNotFound);
  EXPECT_THAT(title.Remove(title.MakeRemoval("12")).error().message, HasSubstr("no rendition"));
  EXPECT_THAT(title.Remove(title.MakeRemoval("a")).error().message, HasSubstr("would export track index 1"));
  EXPECT_EQ(title.Remove(title.MakeRemoval("1")).value().renditions_size(), 1);
  proto::RemoveTracksRequest request = title.MakeRemoval("a");
  *request.add_renditions() = MakeTestExport('9', {2});
  EXPECT_EQ(title.Remove(request).value().renditions(0).sha256().front(), '9');
  EXPECT_EQ(title.ListContents(0), "2");
}

TEST(TrackEditsTest, TheLastAudioOfAPreparedCopyIsRemovedOnlyAfterItHasFetchedTheSuccessor) {
  TrackTitle title;
  title.record.set_prepared_copy_count(2);
  title.CopyTo(1);
  ASSERT_TRUE(title.AddAudio("b"));
  proto::RemoveTracksRequest removal = title.MakeRemoval("a");
  *removal.add_renditions() = MakeTestExport('8', {0, 3});
  *removal.add_renditions() = MakeTestExport('9', {2, 3});
  EXPECT_EQ(title.Remove(removal).error().code, ErrorCode::kUnavailable);
  title.CopyTo(1);
  EXPECT_TRUE(title.Remove(removal));
  EXPECT_EQ(title.ListContents(1), "12b");
}

TEST(TrackEditsTest, ACopyRetiresOnlyWithTheRequiredSuccessors) {
  TrackTitle title;
  const auto retire_copy = [&](GroupIndex group) {
    const ReplicaId id = GetReplicaId(*title.GetGroupCopy(group).FindPart(0));
    title.ApplyChange([&] { RetireCopy(title.record, id, IsUndamaged, /*min_successor_count=*/2); });
    return title.ListContents(group).empty();
  };
  title.CopyTo(1);
  title.CopyTo(2);
  EXPECT_TRUE(retire_copy(0));
  EXPECT_FALSE(retire_copy(1));
}

TEST(TrackEditsTest, AMoveRetiresItsSourceOnlyWithEveryTrackInTheTarget) {
  TrackTitle title;
  const std::vector<ReplicaId> ids = title.StartCopyTo(1, GetReplicaId(*title.GetGroupCopy(0).FindPart(0)));
  ASSERT_TRUE(title.AddAudio("b"));
  title.FinishCopyTo(1, ids);
  EXPECT_EQ(title.ListContents(0), "1a2b");
  EXPECT_EQ(title.ListContents(1, proto::REPLICA_STATE_WRITING), "1a2b");
  title.CopyTo(1);
  EXPECT_EQ(title.ListContents(0, proto::REPLICA_STATE_RETIRING), "1a2b");
  EXPECT_EQ(title.ListContents(1), "1a2b");
}

TEST(TrackEditsTest, TheMarkersOfACopyGrowAlmostLinearlyWithItsTracks) {
  TrackTitle title;
  ASSERT_TRUE(title.AddAudio("bcdef"));
  for (const proto::ReplicaMarker& marker : title.ListMarkers()) {
    EXPECT_EQ(std::ranges::count_if(marker.title().tracks(), &proto::TrackInfo::has_storage), 1);
    EXPECT_EQ(GetStorageInfo(marker.title(), marker.replica()).data_bytes(), 7000);
  }
}

TEST(TrackEditsTest, AnUnacknowledgedChangeOfAnEarlierEpochYieldsToALaterOne) {
  TrackTitle title;
  const std::vector<proto::ReplicaMarker> acknowledged = title.ListMarkers();
  ASSERT_TRUE(title.AddAudio("b"));
  const std::vector<proto::ReplicaMarker> unacknowledged = title.ListMarkers();
  title.Restore(acknowledged);
  ASSERT_TRUE(title.AddAudio("c"));
  const std::string expected = title.version().DebugString();
  std::vector<proto::ReplicaMarker> markers = title.ListMarkers();
  markers.insert(markers.end(), unacknowledged.begin(), unacknowledged.end());
  for (int order = 0; order < 2; ++order) {
    title.Restore(markers);
    EXPECT_EQ(title.version().DebugString(), expected);
    EXPECT_THAT(title.ListContents(0), testing::UnorderedElementsAre('1', 'a', '2', 'c'));
    EXPECT_EQ(FindReplica(title.record, ReplicaId{unacknowledged.back().replica().replica_id()}) == nullptr,
              order == 0);
    std::ranges::reverse(markers);
  }
}

TEST(TrackEditsTest, ATrackThatWasLostWithEtcdCanBeAddedAgain) {
  TrackTitle title;
  title.CopyTo(1);
  ASSERT_TRUE(title.AddAudio("b"));
  const std::string expected = title.version().DebugString();
  std::vector<proto::ReplicaMarker> markers = title.ListMarkers();
  std::erase_if(markers, [](const auto& marker) { return marker.replica().group() == 0; });
  title.Restore(markers);
  EXPECT_TRUE(IsTitleDamaged(title.record, IsUndamaged));
  EXPECT_EQ(title.GetGroupCopy(1).FindServedRevision()->revision(), 1);
  EXPECT_EQ(title.AddAudio("b", 1).value().DebugString(), expected);
  EXPECT_FALSE(IsTitleDamaged(title.record, IsUndamaged));
}

RC_GTEST_PROP(TrackEditsTest, ARestoreFindsTheLastRevisionAmongStaleMarkersInAnyOrder,
              (const std::vector<uint8_t>& steps, uint32_t seed)) {
  TrackTitle title;
  std::vector<proto::ReplicaMarker> markers = title.ListMarkers();
  for (const uint8_t step : steps | std::views::take(10)) {
    const std::string content(1, "2bcd"[step / 3 % 4]);
    if (step % 3 == 0) title.CopyTo(1);
    if (step % 3 == 1 && content != "2") RC_ASSERT(title.AddAudio(content).has_value());
    if (step % 3 == 2) std::ignore = title.Remove(title.MakeRemoval(content));
    std::ranges::copy(title.ListMarkers(), std::back_inserter(markers));
  }
  const proto::TitleRecord expected = title.record;
  std::ranges::shuffle(markers, std::mt19937(seed));
  title.Restore(markers);
  RC_ASSERT(title.version().DebugString() == FindCurrentVersion(expected)->DebugString());
  for (const auto& replica : expected.replicas()) {
    if (replica.version() != 0) RC_ASSERT(FindReplica(title.record, GetReplicaId(replica))->state() == replica.state());
  }
}

}  // namespace
}  // namespace stripecast
