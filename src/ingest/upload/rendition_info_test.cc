#include "ingest/upload/rendition_info.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

Manifest CreateManifest(const std::vector<uint32_t>& unit_lengths) {
  Manifest manifest;
  for (const uint32_t length : unit_lengths) manifest.AddUnit(length, 0, 2s, true);
  return manifest;
}

TEST(RenditionInfoTest, BitratesCoverOnlyWholeStripes) {
  const proto::RenditionInfo info = SummarizeRendition(CreateManifest({100, 300, 700, 500, 9000}), ErasureScheme(3));
  EXPECT_EQ(info.data_bytes(), 10'600);
  EXPECT_EQ(info.parity_bytes(), 10'000);
  EXPECT_EQ(info.max_unit_length(), 9000);
  EXPECT_DOUBLE_EQ(info.peak_stripe_bits_per_second(), 2400);
  EXPECT_DOUBLE_EQ(info.stripe_bits_per_second_deviation(), 800);
}

TEST(RenditionInfoTest, CountsCompactLayersAndPartialsWithoutPadding) {
  const proto::RenditionInfo info =
      SummarizeRendition(CreateManifest({400, 200, 100, 100, 300, 500}), ErasureScheme(4));
  ASSERT_EQ(info.mirror_layer_bytes_size(), 2);
  EXPECT_EQ(info.mirror_layer_bytes(0), 100 + 300);
  EXPECT_EQ(info.mirror_layer_bytes(1), 200 + 100);
  EXPECT_DOUBLE_EQ(info.partial_saving(), 1 - (800.0 / 1100));
  EXPECT_EQ(SummarizeRendition(CreateManifest({100, 100, 100}), ErasureScheme(8)).partial_saving(), 0);
  EXPECT_EQ(SummarizeRendition(CreateManifest({100}), ErasureScheme(8)).partial_saving(), 0);
}

TEST(RenditionInfoTest, DetectsOneLongUnit) {
  Manifest manifest = CreateManifest({100, 100, 100, 100});
  EXPECT_TRUE(SummarizeRendition(manifest, ErasureScheme(8)).allows_look_ahead());
  manifest.AddUnit(100, 0, 2200ms, true);
  EXPECT_FALSE(SummarizeRendition(manifest, ErasureScheme(8)).allows_look_ahead());
}

TEST(RenditionInfoTest, AShortRenditionCountsAsOneStripe) {
  EXPECT_DOUBLE_EQ(SummarizeRendition(CreateManifest({100}), ErasureScheme(8)).peak_stripe_bits_per_second(), 400);
}

}  // namespace
}  // namespace stripecast
