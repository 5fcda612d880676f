#include <gmock/gmock.h>

#include "headend/placement/policy/demand_policy.h"

namespace stripecast {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;
using Kind = PolicyAction::Kind;

constexpr TitleId kTitleId{1};

// Three idle groups, each for 60 viewers without mirror layers and 85 with both. The storage budget is exhausted.
class PreparationTest : public testing::Test {
 protected:
  PreparationStatus Prepare(uint32_t viewer_count) {
    snapshot.preparations = {{0, viewer_count, 10}};
    return GetPreparationStatus({}, snapshot, kTitleId);
  }

  GroupSnapshot group{.capacity = 1001, .level_costs = {1.4, 1.2, 1}, .is_healthy = true, .writable_bytes = 1000};
  TitleSnapshot title{.title_id = kTitleId,
                      .parts = {{.data_bytes = 70, .parity_bytes = 10}},
                      .copies = {{0, {ReplicaSnapshot()}}},
                      .is_reclaimable = true};
  DemandSnapshot snapshot{
      .groups = {group, group, group}, .titles = {title}, .title_bytes = 70, .base_bytes = 80, .stored_bytes = 200};
};

TEST_F(PreparationTest, AddsOnlyWhatTheAudienceNeeds) {
  EXPECT_THAT(Prepare(60), FieldsAre(60, ElementsAre(0), 0, 0));
  EXPECT_THAT(PlanForDemand({}, snapshot), IsEmpty());
  EXPECT_THAT(Prepare(61), FieldsAre(70, ElementsAre(0), 1, 0));
  EXPECT_THAT(Prepare(140), FieldsAre(145, ElementsAre(0, 1), 2, 0));
  EXPECT_THAT(PlanForDemand({}, snapshot),
              ElementsAre(FieldsAre(Kind::kAddLayers, kTitleId, 0, 0, 2), FieldsAre(Kind::kCopy, kTitleId, 0, 1, 0)));
}

TEST_F(PreparationTest, CountsNeitherAFullDiskNorTheCapacityThatOtherTitlesUse) {
  snapshot.groups[1].writable_bytes = 79;
  snapshot.titles.push_back({TitleId{2}, title.parts, {{2, {{.admitted_bitrate = 250}}}}});
  EXPECT_THAT(Prepare(1000), FieldsAre(85 + 50, ElementsAre(0, 2), 2, 0));
}

TEST_F(PreparationTest, MakesNoMoreCopiesThanTheRecordHolds) {
  snapshot.titles[0].max_copy_count = 2;
  EXPECT_THAT(Prepare(1000), FieldsAre(170, ElementsAre(0, 1), 2, 0));
}

TEST_F(PreparationTest, RepeatsNothingThatAFullDiskHasRefused) {
  snapshot.preparations = {{0, 1000, 10, {{0, 2}, {1, 0}, {2, 1}}}};
  EXPECT_THAT(PlanForDemand({}, snapshot),
              ElementsAre(FieldsAre(Kind::kAddLayers, kTitleId, 0, 0, 1), FieldsAre(Kind::kCopy, kTitleId, 0, 2, 0)));
}

TEST_F(PreparationTest, PutsEveryRenditionInTheSameGroups) {
  snapshot.titles[0].parts.push_back({.index = 1, .data_bytes = 70, .parity_bytes = 10});
  snapshot.titles[0].copies[0].replicas.emplace_back();
  EXPECT_THAT(Prepare(140), FieldsAre(145, ElementsAre(0, 1), 4, 0));
}

TEST_F(PreparationTest, ASmallerPartGetsOnlyTheLayersThatKeepItAsCheapAsTheLargest) {
  snapshot.titles[0].parts.push_back({.index = 1, .data_bytes = 56, .parity_bytes = 8});
  snapshot.titles[0].parts.push_back({.index = 2, .data_bytes = 7, .parity_bytes = 1});
  snapshot.titles[0].copies[0].replicas.resize(3);
  EXPECT_THAT(Prepare(85), FieldsAre(85, ElementsAre(0), 2, 0));
  EXPECT_THAT(PlanForDemand({}, snapshot), ElementsAre(FieldsAre(Kind::kAddLayers, kTitleId, 0, 0, 2),
                                                       FieldsAre(Kind::kAddLayers, kTitleId, 1, 0, 1)));
}

TEST_F(PreparationTest, NothingIsReclaimedUntilTheRelease) {
  snapshot.titles[0].copies = {{0, {{.mirror_level = 2}}}, {1, {ReplicaSnapshot()}}};
  EXPECT_EQ(Prepare(140).pending_replica_count, 0);
  EXPECT_THAT(PlanForDemand({}, snapshot), IsEmpty());
  snapshot.preparations.clear();
  EXPECT_THAT(PlanForDemand({}, snapshot), testing::SizeIs(2));
}

}  // namespace
}  // namespace stripecast
