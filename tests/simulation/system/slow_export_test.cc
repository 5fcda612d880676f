#include "tests/simulation/system/catalog_cluster.h"

namespace stripecast {
namespace {

// The parameter is the number of concurrent exports, which share the client's link.
using SlowExportTest = testing::TestWithParam<int>;
INSTANTIATE_TEST_SUITE_P(ExportCounts, SlowExportTest, testing::Values(1, 4));

TEST_P(SlowExportTest, TakesAboutAsLongAsItsLinkNeeds) {
  constexpr size_t kUnitLength = 250'000;
  constexpr double kLinkMbit = 2;
  CatalogCluster run(/*group_count=*/1);
  const size_t unit_count = 128 / GetParam();
  SourceUnit unit{Buffer::Allocate(kUnitLength), 2s, /*starts_on_keyframe=*/true};
  std::ranges::fill(unit.data.mutable_span(), 1);
  run.first_content.units.assign(unit_count, unit);
  ASSERT_TRUE(run.IngestFilm(run.first_content, 0));
  run.world.GetHost("client").link_mbit = kLinkMbit;

  int completed_count = 0;
  for (int index = 0; index < GetParam(); ++index) {
    run.titles->ExportTitle({.name = "film", .sink = [](ByteSpan) { return Result<>(); }},
                            [&](const Result<proto::TitleInfo>& title) { completed_count += title ? 1 : 0; });
  }
  const double transfer_s = 8e-6 * static_cast<double>(GetParam() * unit_count * kUnitLength) / kLinkMbit;
  run.world.RunFor(FromSeconds(1.25 * transfer_s));
  EXPECT_EQ(completed_count, GetParam());
}

}  // namespace
}  // namespace stripecast
