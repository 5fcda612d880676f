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
    const RenditionSnapshot rendition{
        .data_bytes = 70, .parity_bytes = 10, .replicas = {{.admitted_bitrate = admitted_bitrate}}, .demand = demand};
    return PlanForDemand(
        {kModelStorageBudget},
        {.groups = {group}, .renditions = {rendition}, .title_bytes = 70, .base_bytes = 80, .stored_bytes = 100});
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
    const RenditionSnapshot rendition{.data_bytes = 70,
                                      .parity_bytes = 10,
                                      .replicas = {{.mirror_level = 1, .admitted_bitrate = demand}},
                                      .demand = demand,
                                      .recent_peak_demand = demand,
                                      .is_reclaimable = true};
    const auto actions = PlanForDemand(
        {kModelStorageBudget},
        {.groups = {group}, .renditions = {rendition}, .title_bytes = 7000, .base_bytes = 8000, .stored_bytes = 8010});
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
    const RenditionSnapshot rendition{
        .data_bytes = 70, .parity_bytes = 10, .replicas = {{.admitted_bitrate = 500}}, .demand = 550};
    return PlanForDemand({kModelStorageBudget}, {.groups = {busy_group, idle_group},
                                                 .renditions = {rendition},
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
  const RenditionSnapshot rendition{
      .data_bytes = 70, .parity_bytes = 10, .replicas = {{.admitted_bitrate = admitted_bitrate}}, .demand = demand};
  return {.groups = {group, group}, .renditions = {rendition}, .title_bytes = 70, .base_bytes = 80, .stored_bytes = 96};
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
