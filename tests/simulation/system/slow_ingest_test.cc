#include "tests/simulation/system/catalog_cluster.h"

namespace stripecast {
namespace {

// The parameter is the unit count of a small title, whose requests wait behind those of a large one, or 0 for none.
using SlowIngestTest = testing::TestWithParam<size_t>;
INSTANTIATE_TEST_SUITE_P(SmallUnitCounts, SlowIngestTest, testing::Values(0, 1, 8));

TEST_P(SlowIngestTest, TakesAboutAsLongAsItsLinkNeeds) {
  constexpr size_t kUnitLength = 250'000;
  constexpr size_t kLargeUnitCount = 128;
  constexpr double kLinkMbit = 1;
  constexpr double kParityFactor = 1.5;
  CatalogCluster run(/*group_count=*/1);
  SourceUnit unit{Buffer::Allocate(kUnitLength), 2s, /*starts_on_keyframe=*/true};
  std::ranges::fill(unit.data.mutable_span(), 1);
  run.first_content.units.assign(GetParam(), unit);
  run.second_content.units.assign(kLargeUnitCount, unit);
  run.world.GetHost("client").link_mbit = kLinkMbit;

  int pending_count = 0;
  int source_count = 0;
  const auto start_ingest = [&](const std::string& name, const SyntheticTitle& content) {
    ++pending_count;
    const auto create_source = [&] {
      ++source_count;
      return content.CreateSource();
    };
    run.titles->IngestTitle({name, {create_source}},
                            [&](const Result<IngestResult>& result) { pending_count -= result ? 1 : 0; });
  };
  if (GetParam() > 0) start_ingest("small", run.first_content);
  run.world.RunFor(1s);
  start_ingest("large", run.second_content);
  const double transfer_s =
      8e-6 * kParityFactor * static_cast<double>((kLargeUnitCount + GetParam()) * kUnitLength) / kLinkMbit;
  run.world.RunFor(FromSeconds(1.25 * transfer_s));
  EXPECT_EQ(pending_count, 0);
  EXPECT_EQ(source_count, GetParam() > 0 ? 2 : 1) << "an attempt has failed";
}

}  // namespace
}  // namespace stripecast
