#include <gtest/gtest.h>

#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "base/checksum.h"
#include "tools/load/workload.h"

namespace stripecast {
namespace {

nlohmann::json MakeScenario() {
  return nlohmann::json::parse(R"({
    "seed": 1, "duration_s": 100,
    "library": {"titles": 50, "duration_s": [20000, 20000], "bitrate_mbit": [0.004, 0.004], "vbr_peak_ratio": 1.5},
    "viewers": {"count": 10000, "ramp_s": 30, "zipf_exponent": 1, "session_mean_s": 600, "seeks_per_minute": 0,
                "pauses_per_minute": 0, "slow_fraction": 0.1},
    "events": [{"at_s": 60, "action": "flash_crowd", "count": 5, "over_s": 1, "title_rank": 1},
               {"at_s": 40, "action": "seek_burst", "fraction": 0.2, "over_s": 2, "repeat": 2, "every_s": 5}]})");
}

TEST(LibraryTest, UnitLengthsHaveTheMeanAndThePeakOfTheScenario) {
  nlohmann::json scenario = MakeScenario();
  for (const double peak_ratio : {1.0, 1.5, 4.0}) {
    scenario["library"]["vbr_peak_ratio"] = peak_ratio;
    const GeneratedTitle title = Library(scenario).GetTitle(0);
    size_t max_length = 0;
    for (UnitIndex unit = 0; unit < title.unit_count; ++unit) {
      max_length = std::max(max_length, title.ComputeUnitLength(unit));
    }
    EXPECT_NEAR(static_cast<double>(title.ComputeLength()) / title.unit_count, 1000, 25);
    EXPECT_NEAR(max_length, 1000 * peak_ratio, 10);
  }
}

TEST(LibraryTest, ScenesCorrelateTheLengthsOfConsecutiveUnits) {
  nlohmann::json scenario = MakeScenario();
  scenario["library"].update({{"vbr_peak_ratio", 1.9}, {"scene_s", 14}});
  const GeneratedTitle title = Library(scenario).GetTitle(0);
  const double mean_length = static_cast<double>(title.ComputeLength()) / title.unit_count;
  const auto get_deviation = [&](UnitIndex unit) {
    return static_cast<double>(title.ComputeUnitLength(unit)) - mean_length;
  };
  double variance = 0;
  double covariance = 0;
  for (UnitIndex unit = 1; unit < title.unit_count; ++unit) {
    ASSERT_LE(title.ComputeUnitLength(unit), 1900);
    variance += get_deviation(unit) * get_deviation(unit) / title.unit_count;
    covariance += get_deviation(unit) * get_deviation(unit - 1) / title.unit_count;
  }
  EXPECT_NEAR(mean_length, 990, 30);
  EXPECT_NEAR(std::sqrt(variance), 350, 30);
  EXPECT_NEAR(covariance / variance, 0.58, 0.05);
}

TEST(LibraryTest, UnitsAreDistinctAndReproducible) {
  std::set<Checksum> checksums;
  for (uint32_t index = 0; index < 2 * 50; ++index) {
    const GeneratedTitle title = Library(MakeScenario()).GetTitle(index % 50);
    for (UnitIndex unit = 0; unit < 50; ++unit) checksums.insert(ComputeChecksum(title.GenerateUnit(unit).span()));
  }
  EXPECT_EQ(checksums.size(), 50 * 50);
}

TEST(LibraryTest, RenditionsDescendInAnyOrderOfTheLadder) {
  nlohmann::json scenario = MakeScenario();
  scenario["library"]["ladder"] = {0.25, 0.5};
  EXPECT_EQ(Library(scenario).GetTitle(0).layout.rendition_shares, std::vector({1.0, 0.5, 0.25}));
}

TEST(WorkloadTest, PlansFollowTheFractionsOfTheScenario) {
  const Workload workload(MakeScenario());
  size_t seek_count = 0;
  size_t slow_count = 0;
  for (const ViewerPlan& plan : workload.plans()) {
    seek_count += plan.script.size();
    slow_count += plan.is_slow && plan.downlink_mbit < 0.004;
  }
  EXPECT_EQ(workload.plans().size(), 10'005);
  EXPECT_NEAR(seek_count, 4000, 200);
  EXPECT_NEAR(slow_count, 1000, 100);
}

TEST(WorkloadTest, EveryShardHasTheMixOfPlayers) {
  nlohmann::json scenario = MakeScenario();
  scenario["viewers"]["players"] = {{"library", 0.1}, {"http_tuned", 0.7}, {"http_default", 0.2}};
  const Workload workload(scenario);
  std::map<PlayerKind, int> counts;
  for (size_t index = 3; index < 10'000; index += 10) ++counts[workload.plans()[index].player];
  EXPECT_NEAR(counts[PlayerKind::kLibrary], 100, 5);
  EXPECT_NEAR(counts[PlayerKind::kHttpTuned], 700, 5);
  EXPECT_NEAR(counts[PlayerKind::kHttpDefault], 200, 5);
}

TEST(WorkloadTest, NoAccountHasMoreViewersThanItsLimit) {
  nlohmann::json scenario = MakeScenario();
  for (const auto& [account_count, max_viewer_count] : {std::pair(5003, 2), {10'005, 1}, {25'000, 1}}) {
    scenario["viewers"].update({{"accounts", account_count}, {"max_streams", 2}});
    const Workload workload(scenario);
    LoadRandom random(1);
    std::map<std::string, std::set<size_t>> viewers_by_account;
    for (size_t draw = 0; draw < 40 * workload.plans().size(); ++draw) {
      viewers_by_account[workload.ChooseAccount(draw / 40, false, random)].insert(draw / 40);
    }
    EXPECT_EQ(viewers_by_account.size(), account_count);
    for (const auto& [account, viewers] : viewers_by_account) ASSERT_LE(viewers.size(), max_viewer_count) << account;
  }
}

TEST(WorkloadTest, FlashCrowdAtRankOneWatchesTheMostChosenTitle) {
  const Workload workload(MakeScenario());
  const ViewerPlan& plan = workload.plans().back();
  LoadRandom random(1);
  int choice_count = 0;
  for (int index = 0; index < 10'000; ++index) choice_count += workload.ChooseTitle(random) == plan.title;
  EXPECT_NEAR(choice_count, 10'000 / 4.499, 150);  // 4.499 is the 50th harmonic number.
  EXPECT_NEAR(ToSeconds(plan.arrival_time), 60.9, 0.1);
}

}  // namespace
}  // namespace stripecast
