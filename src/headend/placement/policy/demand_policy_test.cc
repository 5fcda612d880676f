#include "headend/placement/policy/demand_policy.h"

#include <gmock/gmock.h>

#include "headend/placement/policy/test_cluster_model.h"

namespace stripecast {
namespace {

using testing::Each;
using testing::Gt;
using Kind = PolicyAction::Kind;

ClusterModel RunModel(const ModelSettings& settings, int duration_s = 60) {
  ClusterModel model(settings);
  model.RunUntil(duration_s);
  return model;
}

// Returns a title of 70 bytes with one part, in group 0.
TitleSnapshot MakeTitle(double admitted_bitrate, double demand) {
  return {.parts = {{.data_bytes = 70, .parity_bytes = 10, .demand = demand}},
          .copies = {{.replicas = {{.admitted_bitrate = admitted_bitrate}}}}};
}

TEST(DemandPolicyTest, FillsEveryGroupWithinTheBudget) {
  for (const uint64_t seed : {1, 2, 3}) {
    const ClusterModel model = RunModel({.seed = seed});
    EXPECT_THAT(model.GetUtilizations(), Each(Gt(0.98)));
    EXPECT_GT(model.GetLinkEfficiency(), 0.735);
    EXPECT_LE(model.GetStorageOverhead(), kModelStorageBudget);
  }
}

TEST(DemandPolicyTest, GradedMirrorsAdmitMoreThanFullMirrors) {
  const double full_efficiency =
      RunModel({.policy = {.max_storage_overhead = kModelStorageBudget, .has_full_mirrors_only = true}})
          .GetLinkEfficiency();
  EXPECT_GT(RunModel({}).GetLinkEfficiency(), full_efficiency + 0.01);
  EXPECT_GT(full_efficiency, RunModel({.has_mirrors = false}).GetLinkEfficiency() + 0.1);
}

TEST(DemandPolicyTest, BalancesARampWithoutRefusals) {
  const ClusterModel model =
      RunModel({.link_bitrate = 2500e6, .viewer_xor = ViewerXor::kNone, .has_mirrors = false, .viewer_count = 12000});
  const auto [min_utilization, max_utilization] = std::ranges::minmax(model.GetUtilizations());
  EXPECT_LT(max_utilization - min_utilization, 0.06);
  EXPECT_EQ(model.avoidable_refusal_count, 0);
}

TEST(DemandPolicyTest, DoesNothingAtLightLoad) { EXPECT_TRUE(RunModel({.viewer_count = 1000}).action_counts.empty()); }

TEST(DemandPolicyTest, CopiesTheOnlyTitleBeyondTheBudgetUntilItsDemandEnds) {
  ClusterModel model = RunModel({.title_count = 1});
  EXPECT_EQ(model.action_counts[Kind::kCopy], 5);
  EXPECT_THAT(model.GetUtilizations(), Each(Gt(0.99)));
  EXPECT_GT(model.GetStorageOverhead(), kModelStorageBudget);
  model.RemoveViewers();
  model.RunUntil(1200);
  EXPECT_LE(model.GetStorageOverhead(), kModelStorageBudget);
}

TEST(DemandPolicyTest, AddsOneLayerBeyondTheBudgetOnlyIfAGroupWithHeadroomRefusesViewers) {
  const auto plan_actions = [](double admitted_bitrate, double demand) {
    const GroupSnapshot group{
        .capacity = 1000, .level_costs = {1.4, 1.2, 1}, .is_healthy = true, .writable_bytes = 1000};
    const TitleSnapshot title = MakeTitle(admitted_bitrate, demand);
    return PlanForDemand(
        {kModelStorageBudget},
        {.groups = {group}, .titles = {title}, .title_bytes = 70, .base_bytes = 80, .stored_bytes = 100});
  };
  const auto actions = plan_actions(450, 600);
  ASSERT_EQ(actions.size(), 1);
  EXPECT_EQ(actions.front().mirror_level, 1);
  EXPECT_TRUE(plan_actions(450, 450).empty());
  EXPECT_TRUE(plan_actions(700, 900).empty());
}

TEST(DemandPolicyTest, AdditionsWithinTheBudgetYieldDiskSpaceToTitles) {
  // Returns the mirror level that a replica with one layer gets, in a group with disks of 10,000 bytes.
  const auto plan_level = [](uint64_t unused_bytes, double demand) {
    const GroupSnapshot group{.capacity = 1000,
                              .level_costs = {1.4, 1.2, 1},
                              .is_healthy = true,
                              .writable_bytes = unused_bytes,
                              .total_bytes = 10'000,
                              .unused_bytes = unused_bytes};
    TitleSnapshot title = MakeTitle(demand, demand);
    title.copies[0].replicas[0].mirror_level = 1;
    title.parts[0].recent_peak_demand = demand;
    title.is_reclaimable = true;
    const auto actions = PlanForDemand(
        {kModelStorageBudget},
        {.groups = {group}, .titles = {title}, .title_bytes = 7000, .base_bytes = 8000, .stored_bytes = 8010});
    return actions.empty() ? 1 : actions.front().mirror_level;
  };
  EXPECT_EQ(plan_level(3000, 0), 1);
  EXPECT_EQ(plan_level(2000, 0), 0);
  EXPECT_EQ(plan_level(2000, 800), 2);
  EXPECT_EQ(plan_level(250, 800), 1);
  EXPECT_EQ(plan_level(100, 800), 0);
}

TEST(DemandPolicyTest, CopiesFromAGroupThatTheForecastLimitsBelowItsCapacity) {
  const auto plan_actions = [](bool is_limited_by_backlog) {
    const GroupSnapshot idle_group{.capacity = 1000, .is_healthy = true, .writable_bytes = 1000};
    GroupSnapshot busy_group = idle_group;
    busy_group.is_limited_by_backlog = is_limited_by_backlog;
    const TitleSnapshot title = MakeTitle(/*admitted_bitrate=*/500, /*demand=*/550);
    return PlanForDemand({kModelStorageBudget}, {.groups = {busy_group, idle_group},
                                                 .titles = {title},
                                                 .title_bytes = 70,
                                                 .base_bytes = 80,
                                                 .stored_bytes = 80});
  };
  EXPECT_TRUE(plan_actions(false).empty());
  const auto actions = plan_actions(true);
  ASSERT_EQ(actions.size(), 1);
  EXPECT_EQ(actions.front().kind, Kind::kCopy);
  EXPECT_EQ(actions.front().group, 1);
}

// Returns a snapshot at its budget, in which one title makes all the load of group 0, and group 1 is idle.
DemandSnapshot MakeCrowdSnapshot(double admitted_bitrate, double demand) {
  const GroupSnapshot group{.capacity = 1000, .level_costs = {1.4, 1.2, 1}, .is_healthy = true, .writable_bytes = 1000};
  const TitleSnapshot title = MakeTitle(admitted_bitrate, demand);
  return {.groups = {group, group}, .titles = {title}, .title_bytes = 70, .base_bytes = 80, .stored_bytes = 96};
}

TEST(DemandPolicyTest, CopiesTheTitleOfARefusedCrowdBeforeItBuildsLayers) {
  DemandSnapshot snapshot = MakeCrowdSnapshot(/*admitted_bitrate=*/100, /*demand=*/150);
  snapshot.growth_factor = 4;
  const auto actions = PlanForDemand({kModelStorageBudget}, snapshot);
  ASSERT_EQ(actions.size(), 1);
  EXPECT_EQ(actions.front().kind, Kind::kCopy);
}

TEST(DemandPolicyTest, ExceedsTheBudgetForAGroupWhoseCapacityHasFallenButNotForMereImbalance) {
  DemandSnapshot snapshot = MakeCrowdSnapshot(/*admitted_bitrate=*/600, /*demand=*/600);
  EXPECT_TRUE(PlanForDemand({kModelStorageBudget}, snapshot).empty());
  snapshot.groups.front().capacity = 700;
  const auto actions = PlanForDemand({kModelStorageBudget}, snapshot);
  ASSERT_EQ(actions.size(), 1);
  EXPECT_EQ(actions.front().kind, Kind::kCopy);
}

// Returns a title in group 0 with video tracks of 700 and 350 bytes and an audio track of 70, with these demands.
TitleSnapshot MakeLadder(std::array<double, 3> demands) {
  TitleSnapshot title{.copies = {CopySnapshot()}, .is_reclaimable = true};
  for (const uint64_t data_bytes : {700, 350, 70}) {
    const auto index = static_cast<uint32_t>(title.parts.size());
    title.parts.push_back({index, data_bytes, data_bytes / 7, {}, demands.at(index), demands.at(index)});
    title.copies[0].replicas.push_back({.admitted_bitrate = demands.at(index)});
  }
  return title;
}

TEST(DemandPolicyTest, LayersGoToTheTracksThatAreWatched) {
  const GroupSnapshot group{.capacity = 1000, .level_costs = {1.4, 1.2, 1.1, 1}, .writable_bytes = 10'000};
  const DemandSnapshot snapshot{.groups = {group},
                                .titles = {MakeLadder({600, 10, 60})},
                                .title_bytes = 1120,
                                .base_bytes = 1280,
                                .stored_bytes = 1280};
  std::map<uint32_t, uint32_t> levels;
  for (const PolicyAction& action : PlanForDemand({1620.0 / 1120}, snapshot)) levels[action.part] = action.mirror_level;
  EXPECT_EQ(levels, (std::map<uint32_t, uint32_t>{{0, 3}, {2, 3}}));
}

TEST(DemandPolicyTest, ACopyHasEveryTrackAndIsRetiredAsAWhole) {
  const GroupSnapshot group{.capacity = 1000, .is_healthy = true, .writable_bytes = 10'000};
  DemandSnapshot snapshot{.groups = {group, group},
                          .titles = {MakeLadder({900, 0, 90})},
                          .title_bytes = 1120,
                          .base_bytes = 1280,
                          .stored_bytes = 1280};
  const auto is_copy_of = [](uint32_t part) { return testing::FieldsAre(Kind::kCopy, TitleId{}, part, 1, 0); };
  EXPECT_THAT(PlanForDemand({3}, snapshot), testing::ElementsAre(is_copy_of(0), is_copy_of(1), is_copy_of(2)));
  snapshot.titles[0].copies[0].replicas[1].state = ReplicaSnapshot::State::kUnusable;
  EXPECT_THAT(PlanForDemand({3}, snapshot), testing::IsEmpty());

  snapshot.titles = {MakeLadder({0, 0, 0})};
  snapshot.titles[0].copies.push_back({1, snapshot.titles[0].copies[0].replicas});
  snapshot.stored_bytes *= 2;
  EXPECT_THAT(PlanForDemand({kModelStorageBudget}, snapshot),
              testing::ElementsAre(testing::FieldsAre(Kind::kRetire, TitleId{}, 0, 1, 0)));
  snapshot.titles[0].min_copy_count = 2;
  EXPECT_THAT(PlanForDemand({kModelStorageBudget}, snapshot), testing::IsEmpty());
}

TEST(DemandPolicyTest, TheLoadOfOmittedTitlesCounts) {
  DemandSnapshot snapshot = MakeCrowdSnapshot(/*admitted_bitrate=*/100, /*demand=*/100);
  EXPECT_THAT(PlanForDemand({3}, snapshot), testing::IsEmpty());
  snapshot.groups[0].unlisted_bitrate = snapshot.groups[0].unlisted_demand = 500;
  snapshot.groups[0].unlisted_load = 700;
  EXPECT_EQ(PlanForDemand({3}, snapshot).at(0).kind, Kind::kCopy);
}

TEST(DemandPolicyTest, FollowsAChangeOfPopularityWithoutOscillating) {
  ClusterModel model = RunModel({.link_bitrate = 350e6, .title_count = 200, .viewer_count = 3500}, 700);
  const double initial_efficiency = model.GetLinkEfficiency();
  EXPECT_EQ(model.action_counts[Kind::kRetire], 0);
  EXPECT_LT(model.action_counts[Kind::kDropLayers], model.action_counts[Kind::kAddLayers] / 10);

  model.ShufflePopularity();
  model.RunUntil(2200);
  EXPECT_GT(model.action_counts[Kind::kRetire], 0);
  EXPECT_GT(model.GetLinkEfficiency(), initial_efficiency - 0.03);
  EXPECT_LE(model.GetStorageOverhead(), kModelStorageBudget);
}

}  // namespace
}  // namespace stripecast
