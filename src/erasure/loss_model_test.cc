#include "erasure/loss_model.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

// The expected values come from an independent model; see journal/erasure-scheme.md.
TEST(LossModelTest, TwoParitiesCoverUnreadableSectorsInARebuild) {
  const DiskReliability disk{.stored_bytes = 16e12, .rebuild_bytes_per_second = 500e6 / 8};
  const LossProbability single = ComputeLossProbability(ErasureScheme(8), 48, disk);
  EXPECT_NEAR(single.of_group, 1.1e-3, 0.05e-3);
  EXPECT_NEAR(single.of_stripe, 0.43, 0.005);
  const LossProbability dual = ComputeLossProbability(ErasureScheme(12, 2), 48, disk);
  EXPECT_NEAR(dual.of_group, 1.4e-6, 0.05e-6);
  EXPECT_NEAR(dual.of_stripe, 7.5e-4, 0.05e-4);
}

}  // namespace
}  // namespace stripecast
