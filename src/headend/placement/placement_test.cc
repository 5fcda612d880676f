#include "headend/placement/placement.h"

#include <gmock/gmock.h>

#include "headend/catalog/copy_edits.h"
#include "headend/catalog/test_titles.h"
#include "headend/placement/move_planner.h"

namespace stripecast {
namespace {

using testing::HasSubstr;

constexpr uint64_t kTitleBytes = 700 << 20;

struct PlacementTest : testing::Test {
  void AddGroup(size_t group_size = 8) {
    SlotView slot;
    slot.status.mutable_storage()->set_total_bytes(uint64_t{100} << 30);
    slot.status.mutable_storage()->set_free_bytes(uint64_t{100} << 30);
    GroupView group{.slots = std::vector(group_size, slot)};
    for (size_t index = 0; index < group_size; ++index) group.config.add_slots();
    group.config.set_group(groups.size());
    groups.emplace(groups.size(), std::move(group));
  }

  void AddTitles(uint64_t title_count, bool is_published = true) {
    for (uint64_t i = 0; i < title_count; ++i) {
      proto::TitleRecord title;
      title.set_title_id(++last_id);
      title.set_name(std::to_string(last_id));
      BeginTestIngest(title, last_id, ChooseGroup(kTitleBytes).value())
          .mutable_write()
          ->set_estimated_bytes(kTitleBytes);
      if (is_published) PublishIngest(title, last_id, MakePublishRequest('a', kTitleBytes), IsUndamaged).value();
      index.PutTitle(title, last_id);
    }
  }

  // Adds an interleaved title with a rendition in each of `rendition_groups`, the largest first.
  void AddSplitTitle(const std::vector<GroupIndex>& rendition_groups) {
    proto::TitleRecord title;
    const uint64_t ingest_id = ++last_id;
    title.set_title_id(ingest_id);
    title.set_name(std::to_string(ingest_id));
    proto::PublishIngestRequest request;
    for (const GroupIndex group : rendition_groups) {
      AddReplica(title, ReplicaId{++last_id}, request.renditions_size(), groups.at(group).config)
          .set_ingest_id(ingest_id);
      request.MergeFrom(MakePublishRequest('a', kTitleBytes >> (2 * request.renditions_size() + 2)));
    }
    PublishIngest(title, ingest_id, request, IsUndamaged).value();
    index.PutTitle(title, last_id);
  }

  [[nodiscard]] Result<GroupIndex> ChooseGroup(uint64_t byte_count) const {
    return ChooseIngestGroup(GetGroupSpaces(groups, index), byte_count);
  }

  // Returns the number of moves.
  size_t CompleteMoves(bool is_rebalancing) {
    size_t move_count = 0;
    for (MovePlan plan; (!plan.is_complete || !plan.moves.empty()) && move_count < 1000;
         move_count += plan.moves.size()) {
      plan = PlanMoves(GetGroupSpaces(groups, index), index, is_rebalancing, WallTime());
      for (const CopyMove& move : plan.moves) {
        proto::TitleRecord title = *index.FindById(move.title_id);
        const auto generate_id = [this] { return ReplicaId{++last_id}; };
        if (move.target) {
          const proto::GroupConfig& target = groups.at(*move.target).config;
          StartCopy(title, target, move.source.value_or(ReplicaId{}), generate_id);
          std::vector<ReplicaId> ids;
          std::ranges::transform(title.replicas(), std::back_inserter(ids), GetReplicaId);
          PublishCopy(title, target, ids, generate_id);
        } else {
          RetireCopy(title, move.source.value(), IsUndamaged, move.min_successor_count);
        }
        EraseIf(*title.mutable_replicas(), IsRetiring);
        index.PutTitle(title, 0);
      }
    }
    return move_count;
  }

  [[nodiscard]] std::vector<size_t> CountReplicas() const {
    std::vector<size_t> counts(groups.size());
    for (const auto& [group, view] : groups) counts[group] = index.GetGroupContents(group).replicas.size();
    return counts;
  }

  std::map<GroupIndex, GroupView> groups;
  CatalogIndex index;
  uint64_t last_id = 0;
};

TEST_F(PlacementTest, SpreadsIngestsInProgressOverHealthyGroups) {
  for (int i = 0; i < 4; ++i) AddGroup();
  groups[1].suspected_slots = GetSlotBit(5);
  AddTitles(30, /*is_published=*/false);
  EXPECT_THAT(CountReplicas(), testing::ElementsAre(10, 0, 10, 10));
}

TEST_F(PlacementTest, ErrorNamesEachCause) {
  for (int i = 0; i < 3; ++i) AddGroup();
  EXPECT_EQ(ChooseGroup(uint64_t{1} << 40).error().code, ErrorCode::kResourceExhausted);
  groups[0].unreachable_slots = GetSlotBit(5);
  groups[1].config.set_is_draining(true);
  EXPECT_THAT(ChooseGroup(uint64_t{1} << 40).error().message,
              AllOf(HasSubstr("group 0 slot 5 is down"), HasSubstr("group 1 is draining"), HasSubstr("disk space")));
}

TEST_F(PlacementTest, RebalanceMovesTheFewestReplicas) {
  for (int i = 0; i < 2; ++i) AddGroup();
  AddTitles(60);
  AddGroup();
  EXPECT_EQ(CompleteMoves(/*is_rebalancing=*/false), 0);
  EXPECT_EQ(CompleteMoves(/*is_rebalancing=*/true), 20);
  EXPECT_THAT(CountReplicas(), testing::ElementsAre(20, 20, 20));
}

TEST_F(PlacementTest, ABlockedDrainNamesItsObstacle) {
  AddGroup();
  AddTitles(1);
  groups[0].config.set_is_draining(true);
  const auto get_obstacle = [this] {
    return PlanMoves(GetGroupSpaces(groups, index), index, false, WallTime()).drain_obstacles[0];
  };
  EXPECT_THAT(get_obstacle(), HasSubstr("no other group"));
  AddGroup();
  AddGroup();
  groups[1].config.set_is_draining(true);
  EXPECT_EQ(get_obstacle(), "");
  groups[2].unrebuilt_slots = GetSlotBit(5);
  EXPECT_EQ(get_obstacle(), "");
  groups[2].unreachable_slots = GetSlotBit(5);
  EXPECT_THAT(get_obstacle(), HasSubstr("group 1 is draining, group 2 slot 5 is down"));
  groups[2].unrebuilt_slots = groups[2].unreachable_slots = 0;
  groups[2].slots[0].status.mutable_storage()->clear_free_bytes();
  EXPECT_THAT(get_obstacle(), HasSubstr("group 2 lacks the space"));
}

TEST_F(PlacementTest, AMoveThatADiskHasRefusedIsAnObstacleUntilItsRetry) {
  AddGroup();
  AddTitles(1);
  AddGroup();
  groups[0].config.set_is_draining(true);
  proto::TitleRecord title = index.entries().begin()->second.title;
  RecordRefusedMove(1, /*written_bytes=*/0, WallTime(1h), title);
  index.PutTitle(title, 2);
  MovePlan plan = PlanMoves(GetGroupSpaces(groups, index), index, false, WallTime(61min));
  EXPECT_TRUE(plan.moves.empty());
  EXPECT_THAT(plan.drain_obstacles[0], HasSubstr("group 1 lacks the space"));
  EXPECT_EQ(PlanMoves(GetGroupSpaces(groups, index), index, false, WallTime(63min)).moves.size(), 1);
}

TEST_F(PlacementTest, ARefusedMoveIsRepeatedOnceSpaceIsFreed) {
  AddGroup();
  AddGroup();
  AddSplitTitle({0});
  proto::TitleRecord moved_title = index.entries().begin()->second.title;
  AddSplitTitle({1});
  proto::TitleRecord deleted_title = *index.GetGroupContents(1).replicas.begin()->second;
  groups[0].config.set_is_draining(true);
  RecordRefusedMove(1, index.GetGroupContents(1).GetWrittenBytes(), WallTime(1h), moved_title);
  index.PutTitle(moved_title, ++last_id);
  const auto count_moves = [this] {
    return PlanMoves(GetGroupSpaces(groups, index), index, false, WallTime(61min)).moves.size();
  };
  EXPECT_EQ(count_moves(), 0);
  deleted_title.mutable_replicas(0)->set_state(proto::REPLICA_STATE_RETIRING);
  index.PutTitle(deleted_title, ++last_id);
  EXPECT_EQ(count_moves(), 0);
  deleted_title.clear_replicas();
  index.PutTitle(deleted_title, ++last_id);
  EXPECT_EQ(count_moves(), 1);
}

TEST_F(PlacementTest, ARebalanceDoesNotRepeatTheMovesThatADiskHasRefused) {
  AddGroup();
  AddTitles(4);
  AddGroup();
  for (const char* name : {"1", "2", "3", "4"}) {
    proto::TitleRecord title = *index.FindByExactName(name);
    RecordRefusedMove(1, /*written_bytes=*/0, WallTime(1h), title, /*rebalance_generation=*/1);
    index.PutTitle(title, ++last_id);
  }
  const auto plan_moves = [this](uint64_t rebalance_generation) {
    return PlanMoves(GetGroupSpaces(groups, index), index, true, WallTime(2h), rebalance_generation);
  };
  EXPECT_TRUE(plan_moves(1).is_complete);
  EXPECT_FALSE(plan_moves(3).moves.empty());
  EXPECT_FALSE(PlanMoves(GetGroupSpaces(groups, index), index, true, WallTime(1h + 1s), 3).moves.empty());
  groups[0].config.set_is_draining(true);
  EXPECT_FALSE(plan_moves(1).moves.empty());
}

TEST_F(PlacementTest, DrainSpreadsOverGroupsOfAnySize) {
  for (int i = 0; i < 3; ++i) AddGroup();
  AddTitles(60);
  AddGroup(4);
  groups[0].config.set_is_draining(true);
  EXPECT_EQ(CompleteMoves(/*is_rebalancing=*/false), 20);
  EXPECT_THAT(CountReplicas(), testing::ElementsAre(0, 24, 24, 12));
}

TEST_F(PlacementTest, SplitRenditionsAreReunitedInTheGroupWithTheMostBytes) {
  for (int i = 0; i < 3; ++i) AddGroup();
  AddSplitTitle({1, 0, 2});
  EXPECT_EQ(CompleteMoves(/*is_rebalancing=*/false), 3);
  EXPECT_THAT(CountReplicas(), testing::ElementsAre(0, 3, 0));
  EXPECT_THAT(index.unsettled_titles(), testing::IsEmpty());
}

TEST_F(PlacementTest, AReunionAvoidsFullAndDrainingGroupsAndWaitsForEveryRendition) {
  for (int i = 0; i < 3; ++i) AddGroup();
  AddSplitTitle({1, 0, 0});
  groups[0].config.set_is_draining(true);
  groups[1].slots[0].status.mutable_storage()->clear_free_bytes();
  groups[1].unreachable_slots = GetSlotBit(1) | GetSlotBit(2);
  EXPECT_EQ(CompleteMoves(/*is_rebalancing=*/false), 0);
  groups[1].unreachable_slots = 0;
  CompleteMoves(/*is_rebalancing=*/false);
  EXPECT_THAT(CountReplicas(), testing::ElementsAre(0, 0, 3));
}

// A repair has left the track that it lacked under the old seed, in its own group.
TEST_F(PlacementTest, TheRemainderOfARepairNeitherRepeatsACopyNorBlocksADrain) {
  for (int i = 0; i < 2; ++i) AddGroup();
  proto::TitleRecord title;
  title.set_title_id(1);
  title.set_current_version(1);
  proto::TitleInfo& version = *title.add_versions();
  version.set_version(1);
  for (int index = 0; index < 3; ++index) *version.add_tracks() = MakeTestTrack('a', proto::TrackInfo::AUDIO);
  *version.add_track_revisions()->mutable_tracks() = MakeTestExport('a', {0, 1, 2}).export_tracks();
  const auto add_replica = [&](uint32_t track, uint64_t seed) {
    proto::ReplicaRecord& replica = AddReplica(title, ReplicaId{++last_id}, 0, groups.at(0).config);
    replica.set_version(1);
    replica.set_state(proto::REPLICA_STATE_SERVING);
    replica.mutable_info()->set_track(track);
    replica.mutable_info()->set_seed(seed);
  };
  add_replica(2, /*seed=*/1);
  for (const uint32_t track : {0, 1}) add_replica(track, /*seed=*/2);
  title.mutable_replicas(0)->set_is_damaged(true);
  index.PutTitle(title, 0);
  EXPECT_EQ(CompleteMoves(/*is_rebalancing=*/false), 0);

  title.mutable_replicas(0)->clear_is_damaged();
  add_replica(2, /*seed=*/2);
  index.PutTitle(title, 0);
  groups[0].config.set_is_draining(true);
  CompleteMoves(/*is_rebalancing=*/false);
  EXPECT_THAT(CountReplicas(), testing::ElementsAre(0, 3));
}

TEST_F(PlacementTest, ARebalanceMovesWholeCopies) {
  AddGroup();
  for (int i = 0; i < 4; ++i) AddSplitTitle({0, 0, 0});
  AddGroup();
  EXPECT_EQ(CompleteMoves(/*is_rebalancing=*/true), 2);
  EXPECT_THAT(CountReplicas(), testing::ElementsAre(6, 6));
  for (const auto& [name, entry] : index.entries()) EXPECT_EQ(ListActiveCopies(entry.title).size(), 1);
}

TEST_F(PlacementTest, ADrainKeepsThePreparedCopyCountIfThereAreEnoughGroups) {
  for (int i = 0; i < 3; ++i) AddGroup();
  AddSplitTitle({0, 0});
  proto::TitleRecord title = index.entries().begin()->second.title;
  title.set_prepared_copy_count(2);
  index.PutTitle(title, 0);
  EXPECT_EQ(CompleteMoves(/*is_rebalancing=*/false), 1);
  EXPECT_THAT(CountReplicas(), testing::ElementsAre(2, 2, 0));

  groups[0].config.set_is_draining(true);
  groups[2].unreachable_slots = GetSlotBit(5);
  EXPECT_EQ(CompleteMoves(/*is_rebalancing=*/false), 0);
  groups[2].unreachable_slots = 0;
  EXPECT_EQ(CompleteMoves(/*is_rebalancing=*/false), 1);
  EXPECT_THAT(CountReplicas(), testing::ElementsAre(0, 2, 2));
  groups[1].config.set_is_draining(true);
  CompleteMoves(/*is_rebalancing=*/false);
  EXPECT_THAT(CountReplicas(), testing::ElementsAre(0, 0, 2));
}

// A title with tracks. Its replicas of group N have the ids 100 * (N + 1) plus the track's index.
struct IncompleteCopyPlacementTest : PlacementTest {
  using Tracks = std::vector<uint32_t>;

  IncompleteCopyPlacementTest() {
    last_id = 1000;
    for (int i = 0; i < 3; ++i) AddGroup();
    title.set_title_id(1);
    title.set_current_version(1);
    title.add_versions()->set_version(1);
    for (int i = 0; i < 3; ++i) *title.mutable_versions(0)->add_tracks() = MakeTestTrack('a', proto::TrackInfo::AUDIO);
  }

  void AddRevision(const Tracks& tracks) {
    title.mutable_versions(0)->add_track_revisions()->mutable_tracks()->Add(tracks.begin(), tracks.end());
  }

  void AddCopy(GroupIndex group, const Tracks& tracks, uint64_t seed = 0) {
    for (const uint32_t track : tracks) {
      const ReplicaId id{(100 * (group + 1)) + (10 * seed) + track};
      proto::ReplicaRecord& replica = AddReplica(title, id, 0, groups.at(group).config);
      replica.set_version(1);
      replica.set_state(proto::REPLICA_STATE_SERVING);
      replica.mutable_info()->set_track(track);
      replica.mutable_info()->set_seed(seed);
    }
    index.PutTitle(title, 0);
  }

  // Group 1 lacks the added track of a title with two prepared copies.
  void AddLaggingCopy() {
    title.set_prepared_copy_count(2);
    AddRevision({0});
    AddRevision({0, 1});
    AddCopy(0, {0, 1});
    AddCopy(1, {0});
  }

  proto::TitleRecord title;
};

TEST_F(IncompleteCopyPlacementTest, ACopyFetchesATrackThatHasReplacedAnother) {
  AddRevision({0, 1});
  AddRevision({0, 2});
  AddCopy(0, {0, 2});
  AddCopy(1, {0});
  EXPECT_EQ(CompleteMoves(/*is_rebalancing=*/false), 1);
  EXPECT_THAT(CountReplicas(), testing::ElementsAre(2, 2, 0));
}

TEST_F(IncompleteCopyPlacementTest, APreparedCopyFetchesARepairedTrack) {
  title.set_prepared_copy_count(2);
  AddRevision({0, 1});
  AddCopy(0, {0, 1});
  AddCopy(2, {0});
  EXPECT_EQ(CompleteMoves(/*is_rebalancing=*/false), 1);
  EXPECT_NE(index.FindByReplica(ReplicaId{300}), nullptr);
}

TEST_F(IncompleteCopyPlacementTest, ADrainingPreparedCopyStaysUntilItHasMoved) {
  AddLaggingCopy();
  groups[1].config.set_is_draining(true);
  groups[2].unreachable_slots = GetSlotBit(5);
  const MovePlan plan = PlanMoves(GetGroupSpaces(groups, index), index, false, WallTime());
  EXPECT_THAT(plan.moves, testing::IsEmpty());
  EXPECT_THAT(plan.drain_obstacles.at(1), HasSubstr("group 2 slot 5 is down"));
  groups[2].unreachable_slots = 0;
  EXPECT_EQ(CompleteMoves(/*is_rebalancing=*/false), 1);
  EXPECT_THAT(CountReplicas(), testing::ElementsAre(2, 0, 2));
}

TEST_F(IncompleteCopyPlacementTest, APreparedCopyWithoutRoomStaysUntilItHasMoved) {
  AddLaggingCopy();
  for (const GroupIndex group : {1, 2}) groups[group].slots[0].status.mutable_storage()->clear_free_bytes();
  EXPECT_EQ(CompleteMoves(/*is_rebalancing=*/false), 0);
  groups[2].slots[0] = groups[2].slots[1];
  EXPECT_EQ(CompleteMoves(/*is_rebalancing=*/false), 1);
  EXPECT_THAT(CountReplicas(), testing::ElementsAre(2, 0, 2));
}

TEST_F(IncompleteCopyPlacementTest, ADrainMovesAnIncompleteCopyIfTheCompleteOneIsDegraded) {
  AddRevision({0});
  AddRevision({0, 1});
  AddCopy(0, {0, 1});
  AddCopy(1, {0});
  groups[0].unreachable_slots = GetSlotBit(5);
  groups[1].config.set_is_draining(true);
  CompleteMoves(/*is_rebalancing=*/false);
  EXPECT_THAT(CountReplicas(), testing::ElementsAre(2, 0, 2));
}

TEST_F(IncompleteCopyPlacementTest, TwoCopiesInOneGroupCountAsOne) {
  title.set_prepared_copy_count(2);
  AddRevision({0, 1});
  AddCopy(0, {0, 1});
  AddCopy(0, {0, 1}, /*seed=*/1);
  EXPECT_EQ(CompleteMoves(/*is_rebalancing=*/false), 2);
  EXPECT_THAT(CountReplicas(), testing::ElementsAre(2, 2, 0));
}

}  // namespace
}  // namespace stripecast
