#include <gtest/gtest-spi.h>

#include "client/api/catalog_api.h"
#include "headend/catalog/title_record.h"
#include "node/membership/membership.h"
#include "tests/simulation/system/continuity_fixture.h"

namespace stripecast {
namespace {

constexpr size_t kUnitCount = 3000;
constexpr size_t kUnitLength = 12'000;
constexpr Duration kFilmDuration = kUnitCount * 2s;
// A group starts about one viewer a second, and needs about a minute for a copy.
constexpr double kLinkMbit = 2;
constexpr int kCrowdSize = 20;

// A crowd for a film that only one of two groups has, a part of which plays from a partial copy in the other.
class PartialCopyTest : public ContinuityFixture, public testing::WithParamInterface<uint64_t> {
 protected:
  explicit PartialCopyTest(uint32_t group_count = 2) : ContinuityFixture(MakeClusterPlan(group_count), GetParam()) {}

  static ClusterPlan MakeClusterPlan(uint32_t group_count) {
    ClusterPlan plan = MakePlan(4, kLinkMbit);
    plan.group_count = group_count;
    plan.headend_count = 2;
    return plan;
  }

  void SetUp() override {
    for (size_t index = 0; index < kUnitCount; ++index) {
      std::string bytes = std::to_string(index);
      bytes.resize(kUnitLength - world_.random().DrawInteger(0, 1000), static_cast<char>(index));
      film_.units.push_back({Buffer::CopyFrom(AsBytes(bytes)), 2s});
    }
    SetNodeLinks(1000);
    ASSERT_NO_FATAL_FAILURE(SaveTitle(film_));
    SetNodeLinks(kLinkMbit);
    world_.RunFor(2s);
    source_group_ = ReadRecord().replicas(0).info().group();
    for (int index = 0; index < kCrowdSize; ++index) {
      StartPlayer().events.check_unit = [this](const ReceivedUnit& unit) {
        EXPECT_EQ(AsText(unit.data.span()), AsText(film_.units[unit.index].data.span())) << unit.index;
      };
      world_.RunFor(200ms);
    }
    world_.RunFor(3s);
    ASSERT_TRUE(HasPartialCopy());
    ExpectContinuity(1);
  }

  void SetNodeLinks(double link_mbit) {
    for (const SimulatedServer* node : cluster_.ListServers("node")) node->host().link_mbit = link_mbit;
  }

  proto::TitleRecord ReadRecord() {
    proto::TitleRecord record;
    record.ParseFromString(cluster_.database().ReadRange(MakePrefixRange("catalog/records/"))->entries.at(0).value);
    return record;
  }

  bool HasPartialCopy() { return std::ranges::any_of(ReadRecord().replicas(), IsPartial); }
  SimulatedServer& GetSourceNode() { return *cluster_.ListSlotHolders(source_group_).at(GetParam() % 4); }
  SimulatedServer& GetTargetNode() { return *cluster_.ListSlotHolders(1 - source_group_).at(GetParam() / 2 % 4); }

  ApiResult CallApi(const ApiRequest& request) {
    std::optional<ApiResult> response;
    operator_client_->Call(request, [&](ApiResult result) { response = std::move(result); });
    world_.RunUntil([&] { return response.has_value(); });
    return response.value();
  }

  size_t CountFiles() {
    size_t count = 0;
    for (const SimulatedServer* node : cluster_.ListServers("node"))
      count += node->host().file_system.ListDirectory("replicas").value().size();
    return count;
  }

  // Every viewer seeks to its own position in the film's last quarter, which the copy lacks.
  void SeekPastFilledPart() {
    ASSERT_TRUE(HasPartialCopy());
    for (Player& player : players_) {
      player.events.played_count = 0;
      player.viewer->Seek(world_.random().DrawDuration(kFilmDuration * 3 / 4, kFilmDuration - 400s));
    }
  }

  double CountReadThroughBytes() {
    double count = 0;
    for (SimulatedServer* node : cluster_.ListSlotHolders(1 - source_group_))
      count += node->ReadCounter("stripecast_read_through_bytes_total");
    return count;
  }

  SyntheticTitle film_{"film"};
  GroupIndex source_group_ = 0;
  std::unique_ptr<HeadendClient> operator_client_ = cluster_.CreateClient(ingest_process_);
};
INSTANTIATE_TEST_SUITE_P(Seeds, PartialCopyTest, testing::Range<uint64_t>(1, 5));

TEST_P(PartialCopyTest, ViewersSeekPastTheFilledPartAndTheCopyCompletes) {
  const double initial_byte_count = CountReadThroughBytes();
  SeekPastFilledPart();
  world_.RunFor(15s);
  ExpectContinuity(6);
  EXPECT_GT(CountReadThroughBytes(), initial_byte_count + (10 * kUnitLength));
  ASSERT_TRUE(HasPartialCopy());
  world_.RunFor(120s);
  EXPECT_EQ(ListServingReplicas(ReadRecord(), 0).size(), 2);
  ExpectContinuity(65);
}

TEST_P(PartialCopyTest, ViewersSurviveTheDeathOfANodeInEachGroup) {
  SeekPastFilledPart();
  world_.RunFor(5s);
  GetSourceNode().Kill();
  GetTargetNode().Kill();
  world_.RunFor(15s);
  ExpectContinuity(8);
  SeekPastFilledPart();
  world_.RunFor(200s);
  ExpectContinuity(95);
  EXPECT_EQ(ListServingReplicas(ReadRecord(), 0).size(), 2);
}

TEST_P(PartialCopyTest, ViewersSurviveASilentSourceNodeBesideADeadTargetNode) {
  GetTargetNode().Kill();
  SeekPastFilledPart();
  world_.RunFor(6s);
  GetSourceNode().SetPaused(true);
  world_.RunFor(20s);
  ExpectContinuity(11);
}

TEST_P(PartialCopyTest, ARestartedNodeServesTheCopyWithoutAHeadend) {
  std::ranges::for_each(cluster_.ListServers("headend"), &SimulatedServer::Kill);
  GetTargetNode().CutPower();
  GetTargetNode().Start();
  world_.RunFor(12s);
  SeekPastFilledPart();
  world_.RunFor(5s);
  cluster_.ListSlotHolders(1 - source_group_).at(((GetParam() / 2) + 1) % 4)->Kill();
  world_.RunFor(20s);
  ExpectContinuity(10);
}

TEST_P(PartialCopyTest, ViewersSurviveALossOfEtcd) {
  SeekPastFilledPart();
  cluster_.EraseMetadata();
  world_.RunFor(150s);
  ExpectContinuity(72);
}

TEST_P(PartialCopyTest, ADeletedTitleAndItsSourceStayUntilTheLastViewerOfThePartialCopyLeaves) {
  const auto is_in_source = [this](const Player& player) { return player.group == source_group_; };
  for (Player& player : players_ | std::views::filter(is_in_source)) player.viewer->Close();
  ASSERT_TRUE(world_.Await<void>([&](auto done) { CatalogApi(*operator_client_).DeleteTitle("film", done); }));
  world_.RunFor(5s);
  for (Player& player : players_) {
    if (is_in_source(player)) continue;
    player.events.played_count = 0;
    player.viewer->Seek(kFilmDuration - 400s);
  }
  world_.RunFor(30s);
  for (Player& player : players_) {
    if (is_in_source(player)) continue;
    EXPECT_EQ(player.events.stall_count, 0);
    EXPECT_GE(player.events.played_count, 12);
    player.viewer->Close();
  }
  world_.RunFor(30s);
  EXPECT_EQ(CountFiles(), 0);
}

TEST_P(PartialCopyTest, APartialCopyIsNoDurableReplica) {
  EXPECT_EQ(CallApi({"GET", "/v1/titles/film"})->at("replicas").size(), 1);
  std::ranges::for_each(cluster_.ListSlotHolders(source_group_), &SimulatedServer::Kill);
  world_.RunFor(15s);
  EXPECT_EQ(CallApi({"GET", "/v1/catalog"})->at("damaged_title_count"), 1);
  // The target's nodes are healthy, although their reads of the source fail.
  for (SimulatedServer* node : cluster_.ListSlotHolders(1 - source_group_))
    EXPECT_EQ(node->FindMembership()->GetSuspectedSlots(), 0);
}

// A full disk has ended a partial copy, whose viewers keep reading through. A third group can take the title.
class WithdrawnCopyTest : public PartialCopyTest {
 protected:
  explicit WithdrawnCopyTest(uint32_t group_count = 3) : PartialCopyTest(group_count) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(PartialCopyTest::SetUp());
    target_group_ =
        std::ranges::find_if(players_, [this](const Player& player) { return player.group != source_group_; })->group;
    cluster_.ListSlotHolders(target_group_).front()->host().file_system.SetCapacity(0);
    ASSERT_TRUE(world_.RunUntil([this] { return std::ranges::any_of(ReadRecord().replicas(), IsWithdrawn); }, 30s));
    // At one position, the crowd would exceed the start rate of any one group.
    for (Player& player : players_) player.viewer->Seek(world_.random().DrawDuration(0s, kFilmDuration / 2));
  }

  void ExpectDrainToEndWithoutStall(GroupIndex group) {
    ASSERT_TRUE(world_.Await([&](auto done) { CatalogApi(*operator_client_).SetGroupDraining(group, true, done); }));
    const auto is_in_use = [group](const proto::ReplicaRecord& replica) {
      return replica.info().group() == group && IsPlayable(replica);
    };
    for (int step = 0; step < 60 && std::ranges::any_of(ReadRecord().replicas(), is_in_use); ++step) world_.RunFor(10s);
    EXPECT_TRUE(std::ranges::none_of(ReadRecord().replicas(), is_in_use));
    for (Player& player : players_) player.events.played_count = 0;
    world_.RunFor(10s);
    ExpectContinuity(4);
  }

  GroupIndex target_group_ = 0;
};
INSTANTIATE_TEST_SUITE_P(Seeds, WithdrawnCopyTest, testing::Values(1));

TEST_P(WithdrawnCopyTest, ADrainOfItsGroupMovesItsViewers) { ExpectDrainToEndWithoutStall(target_group_); }

TEST_P(WithdrawnCopyTest, ADrainOfItsSourceMovesItsViewers) { ExpectDrainToEndWithoutStall(source_group_); }

class TwoGroupWithdrawnCopyTest : public WithdrawnCopyTest {
 protected:
  TwoGroupWithdrawnCopyTest() : WithdrawnCopyTest(/*group_count=*/2) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, TwoGroupWithdrawnCopyTest, testing::Values(1));

// A known issue: a stream does not move between two replicas of one group.
TEST_P(TwoGroupWithdrawnCopyTest, ExpectedFailureADrainOfItsSourceIntoItsGroupEnds) {
  cluster_.ListSlotHolders(target_group_)
      .front()
      ->host()
      .file_system.SetCapacity(SimulatedFileSystem::kDefaultCapacity);
  EXPECT_NONFATAL_FAILURE(ExpectDrainToEndWithoutStall(source_group_), "is_in_use");
}

// The film's only group is full before a second group is formed.
class FullSourceTest : public ContinuityFixture {
 protected:
  FullSourceTest() : ContinuityFixture(MakePlanWithSpares()) {}

  static ClusterPlan MakePlanWithSpares() {
    ClusterPlan plan = MakePlan(4, /*link_mbit=*/10);
    plan.spare_count = 4;
    plan.headend.admission.reconnect_grace = 10min;  // The streams need no viewers.
    return plan;
  }
  // Sends five requests a second. Returns the number that are admitted.
  int AdmitCrowd(int duration_s) {
    int admitted_count = 0;
    for (int index = 0; index < 5 * duration_s; ++index, world_.RunFor(200ms)) {
      const auto admit = [this](auto done) { StreamApi(*backend_).AdmitStream({.title = "film"}, done); };
      if (world_.Await<Admission>(admit)) ++admitted_count;
    }
    return admitted_count;
  }

  std::unique_ptr<HeadendClient> backend_ = cluster_.CreateClient(ingest_process_);
};

// A known issue: a full group has no capacity left with which to feed a partial copy.
TEST_F(FullSourceTest, ExpectedFailureACrowdIsAdmittedInAnIdleGroup) {
  SaveTitle(std::vector<size_t>(300, 250'000), 2s);
  world_.RunFor(2s);
  ASSERT_GT(AdmitCrowd(/*duration_s=*/60), 0);
  ASSERT_EQ(AdmitCrowd(/*duration_s=*/10), 0);
  ASSERT_TRUE(world_.Await<Json>([&](auto done) { backend_->Call({"POST", "/v1/groups", {{"count", 2}}}, done); }));
  const int admitted_count = AdmitCrowd(/*duration_s=*/10);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(admitted_count, 0), "admitted_count");
  world_.RunFor(5min);
  EXPECT_GT(AdmitCrowd(/*duration_s=*/10), 0);
}

}  // namespace
}  // namespace stripecast
