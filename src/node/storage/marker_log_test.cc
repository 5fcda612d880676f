#include "node/storage/marker_log.h"

#include <gtest/gtest.h>

#include "node/storage/marker_sync.h"
#include "node/storage/record_file.h"
#include "protocol/catalog_stamp.h"
#include "tests/compatibility/stored_stamp.h"
#include "tests/simulation/runtime/simulated_process.h"

namespace stripecast {
namespace {

class MarkerLogTest : public testing::Test {
 protected:
  MarkerLogTest() { StartProcess(); }

  void StartProcess() {
    process_.emplace(world_, "node");
    log_.emplace(process_->loop(), process_->disk());
    ASSERT_TRUE(RunTask(log_->LoadMarkers()));
  }

  void CyclePower() {
    process_->CutPower();
    log_.reset();
    StartProcess();
  }

  bool RunTask(Task<> task, Duration timeout = 1min) {
    TaskGroup group;
    group.AddTask(std::move(task));
    return world_.RunUntil([&] { return group.running_count() == 0; }, timeout) && !group.HasFailed();
  }

  void MergeMarker(uint64_t id, uint64_t revision, proto::ReplicaState state = proto::REPLICA_STATE_SERVING) {
    proto::ReplicaMarker marker;
    marker.mutable_replica()->set_replica_id(id);
    marker.set_revision(revision);
    marker.set_state(state);
    log_->MergeMarker(marker);
  }

  uint64_t GetRevision(uint64_t id) {
    const proto::ReplicaMarker* marker = log_->FindMarker(ReplicaId{id});
    return marker == nullptr ? 0 : marker->revision();
  }

  SimulatedWorld world_;
  SimulatedFileSystem& file_system_ = world_.GetHost("node").file_system;
  std::optional<SimulatedProcess> process_;
  std::optional<MarkerLog> log_;
};

TEST_F(MarkerLogTest, PagesOfLargeMarkersAreBoundedInBytes) {
  constexpr int kMarkerCount = 400;
  proto::ReplicaMarker marker;
  marker.set_state(proto::REPLICA_STATE_SERVING);
  marker.set_revision(1);
  for (int revision = 0; revision < 400; ++revision)
    marker.mutable_title()->add_track_revisions()->mutable_tracks()->Resize(128, 200);
  for (int id = 1; id <= kMarkerCount; ++id) {
    marker.mutable_replica()->set_replica_id(id);
    log_->MergeMarker(marker);
  }
  proto::ListMarkersRequest request;
  int listed_count = 0;
  do {
    const proto::MarkerPage page = ListMarkers(*log_, request);
    EXPECT_LT(page.ByteSizeLong(), 2 << 20);
    listed_count += page.markers_size();
    request.set_after_replica_id(page.next_after_replica_id());
  } while (request.after_replica_id() != 0);
  EXPECT_EQ(listed_count, kMarkerCount);
}

TEST_F(MarkerLogTest, TheHighestRevisionWinsAndATombstoneIsFinal) {
  MergeMarker(1, 5);
  MergeMarker(1, 4);
  EXPECT_EQ(GetRevision(1), 5);
  MergeMarker(1, 2, proto::REPLICA_STATE_DELETED);
  MergeMarker(1, 9);
  ASSERT_TRUE(RunTask(log_->SyncMarkers()));
  CyclePower();
  EXPECT_EQ(GetRevision(1), 2);
  EXPECT_FALSE(log_->IsCommitted(ReplicaId{1}));
}

TEST_F(MarkerLogTest, ATombstoneKeepsOnlyTheIdentityOfItsTitle) {
  proto::ReplicaMarker marker;
  marker.set_state(proto::REPLICA_STATE_DELETED);
  marker.mutable_title()->set_name("film");
  marker.mutable_title()->set_version(2);
  const std::string expected = marker.SerializeAsString();
  marker.mutable_title()->add_renditions()->set_unit_count(3000);
  log_->MergeMarker(marker);
  ASSERT_TRUE(RunTask(log_->SyncMarkers()));
  CyclePower();
  EXPECT_EQ(log_->markers().at(ReplicaId{}).SerializeAsString(), expected);
}

TEST_F(MarkerLogTest, SyncedMarkersSurvivePowerLossAtAnyTime) {
  std::map<uint64_t, uint64_t> synced_revisions;
  for (uint64_t revision = 1; revision <= 500; ++revision) {
    const uint64_t last_id = world_.random().DrawInteger(1, 100);
    for (uint64_t id = 1; id <= last_id; ++id) MergeMarker(id, revision);
    const bool is_synced = RunTask(log_->SyncMarkers(), world_.random().DrawDuration(0ms, 6ms));
    for (uint64_t id = 1; is_synced && id <= last_id; ++id) synced_revisions[id] = revision;
    CyclePower();
    for (const auto& [id, synced_revision] : synced_revisions) ASSERT_GE(GetRevision(id), synced_revision);
  }
  EXPECT_FALSE(synced_revisions.empty());
}

TEST_F(MarkerLogTest, TheMarkersOfOneWriteSurviveTogetherOrNotAtAll) {
  for (uint64_t revision = 1; revision <= 300; ++revision) {
    for (uint64_t id = 1; id <= 100; ++id) MergeMarker(id, revision);
    RunTask(log_->SyncMarkers(), world_.random().DrawDuration(0ms, 6ms));
    CyclePower();
    for (uint64_t id = 2; id <= 100; ++id) ASSERT_EQ(GetRevision(id), GetRevision(1));
  }
}

TEST_F(MarkerLogTest, AnUnreadableFileIsReplaced) {
  ASSERT_TRUE(RunTask(log_->SyncMarkers()));
  file_system_.MakeUnreadable("markers.log");
  CyclePower();
  MergeMarker(1, 1);
  ASSERT_TRUE(RunTask(log_->SyncMarkers()));
  CyclePower();
  EXPECT_EQ(GetRevision(1), 1);
}

TEST_F(MarkerLogTest, CompactionBoundsTheFile) {
  for (uint64_t revision = 1; revision <= 10'000; ++revision) {
    MergeMarker(1, revision);
    ASSERT_TRUE(RunTask(log_->SyncMarkers()));
  }
  EXPECT_LT(file_system_.ReadFile("markers.log").value().size(), 40'000);
}

TEST_F(MarkerLogTest, ARetryAfterAFullDiskWritesTheMarker) {
  ASSERT_TRUE(RunTask(log_->SyncMarkers()));
  file_system_.SetCapacity(40);
  MergeMarker(1, 1);
  EXPECT_FALSE(RunTask(log_->SyncMarkers()));
  file_system_.SetCapacity(4000);
  EXPECT_TRUE(RunTask(log_->SyncMarkers()));
  CyclePower();
  EXPECT_EQ(GetRevision(1), 1);
}

TEST_F(MarkerLogTest, RefusesDivergedAndEarlierCatalogsAfterAPowerLoss) {
  proto::CatalogStamp ancestor;
  AdvanceStamp(ancestor, /*writer_id=*/1, /*sequence=*/1);
  proto::CatalogStamp stored = ancestor;
  AdvanceStamp(stored, 1, 2);
  proto::CatalogStamp diverged = ancestor;
  AdvanceStamp(diverged, 2, 3);
  ASSERT_TRUE(log_->MergeStamp(stored));
  ASSERT_TRUE(RunTask(log_->SyncMarkers()));
  CyclePower();
  EXPECT_TRUE(log_->MergeStamp(ancestor));
  EXPECT_FALSE(log_->MergeStamp(diverged));

  diverged.set_epoch(1);
  ASSERT_TRUE(log_->MergeStamp(diverged));
  ASSERT_TRUE(RunTask(log_->SyncMarkers()));
  CyclePower();
  EXPECT_FALSE(log_->MergeStamp(stored));
  EXPECT_TRUE(log_->markers().empty());
}

TEST_F(MarkerLogTest, MigratesAStampOfVersion030) {
  proto::ReplicaMarker record;
  ASSERT_TRUE(record.mutable_stamp()->ParseFromString(GetStampOfVersion030()));
  std::string file = EncodeFileHeader("stripecast-markers");
  AppendRecord(record.SerializeAsString(), file);
  ASSERT_TRUE(RunTask(CallAsync(ReplaceFile, process_->disk(), "markers.log", Buffer::CopyFrom(AsBytes(file)))));
  CyclePower();
  EXPECT_TRUE(IsNodeRetired(log_->stamp(), 5));
  EXPECT_EQ(GetLastCommand(log_->stamp()), 104);
}

}  // namespace
}  // namespace stripecast
