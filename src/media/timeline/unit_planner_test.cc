#include "media/timeline/unit_planner.h"

#include <gmock/gmock.h>
#include <rapidcheck.h>

#include "erasure/manifest.h"

namespace stripecast {
namespace {

using testing::ElementsAre;

constexpr Duration kFrameDuration = 40ms;

// Plans video with GOPs of `gop_sizes` frames, and audio that lasts `tail_size` frames longer.
Result<std::vector<PlannedUnit>> PlanUnits(const std::vector<int>& gop_sizes, int tail_size = 0,
                                           uint64_t frame_size = 1) {
  std::vector<CutPoint> points;
  Duration time = 1h;
  const auto add_point = [&](CutPoint::Kind kind) {
    points.push_back({points.size() * frame_size, kind, time, kFrameDuration});
  };
  for (const int gop_size : gop_sizes) {
    for (int frame = 0; frame < gop_size; ++frame, time += kFrameDuration) {
      add_point(CutPoint::GetVideoKind(frame == 0));
      add_point(CutPoint::Kind::kAudio);
    }
  }
  for (int frame = 0; frame < tail_size; ++frame, time += kFrameDuration) add_point(CutPoint::Kind::kAudio);

  UnitPlanner planner;
  std::vector<PlannedUnit> units;
  for (size_t index = 0;;) {
    while (planner.needs_point() && index < points.size()) planner.AddPoint(points[index++]);
    if (planner.needs_point()) planner.FinishInput(points.size() * frame_size);
    const auto unit = planner.TakeUnit();
    if (!unit) return ForwardError(unit);
    if (!*unit) return units;
    units.push_back(**unit);
  }
}

// A unit that starts inside a GOP has a negative count.
std::vector<int64_t> CountFrames(const Result<std::vector<PlannedUnit>>& units) {
  std::vector<int64_t> counts;
  for (const PlannedUnit& unit : units.value())
    counts.push_back(unit.duration / kFrameDuration * (unit.starts_on_keyframe ? 1 : -1));
  return counts;
}

TEST(UnitPlannerTest, JoinsWholeGopsUpToTheTarget) {
  EXPECT_THAT(CountFrames(PlanUnits({50, 50, 25})), ElementsAre(50, 50, 25));
  EXPECT_THAT(CountFrames(PlanUnits({12, 12, 12, 12, 12, 45, 75})), ElementsAre(48, 57, 75));
}

TEST(UnitPlannerTest, CutsALongGopAndResumesAtTheNextKeyframe) {
  EXPECT_THAT(CountFrames(PlanUnits({10, 130, 10, 40})), ElementsAre(10, 50, -50, -30, 50));
}

TEST(UnitPlannerTest, CutsAnAudioTailWithoutPreRoll) {
  EXPECT_THAT(CountFrames(PlanUnits({50}, 260)), ElementsAre(50, 50, 50, 50, 50, 60));
}

TEST(UnitPlannerTest, LimitsTheLengthOfAUnit) {
  EXPECT_THAT(CountFrames(PlanUnits({20}, 0, 1 << 20)), ElementsAre(15, -5));
  EXPECT_THAT(PlanUnits({2}, 0, kMaxUnitLength).error().message, testing::HasSubstr("32 MiB"));
}

TEST(UnitPlannerTest, PlansNoEmptyUnitBetweenPointsAtOneOffset) {
  UnitPlanner planner;
  planner.AddPoint({0, CutPoint::Kind::kAudio, 0s});
  planner.AddPoint({0, CutPoint::Kind::kAudio, 2s});
  planner.AddPoint({188, CutPoint::Kind::kKeyframe, 5s, kFrameDuration});
  planner.FinishInput(376);
  EXPECT_EQ(planner.TakeUnit().value().value().end_offset, 188);
}

TEST(UnitPlannerTest, UnitsCoverAnyInputWithinTheLimits) {
  EXPECT_TRUE(rc::check([] {
    const auto gop_sizes = *rc::gen::nonEmpty(rc::gen::container<std::vector<int>>(rc::gen::inRange(1, 300)));
    int point_count = *rc::gen::inRange(0, 300);
    const std::vector<PlannedUnit> units = PlanUnits(gop_sizes, /*tail_size=*/point_count).value();
    for (const int gop_size : gop_sizes) point_count += 2 * gop_size;
    uint64_t offset = 0;
    for (const PlannedUnit& unit : units) {
      RC_ASSERT(unit.begin_offset == offset && unit.end_offset > offset);
      RC_ASSERT(unit.duration >= kFrameDuration && unit.duration <= kMaxUnitDuration);
      offset = unit.end_offset;
    }
    RC_ASSERT(std::cmp_equal(offset, point_count));
  }));
}

}  // namespace
}  // namespace stripecast
