#include "node/storage/layout_cache.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

TEST(LayoutCacheTest, EvictsTheLeastRecentlyUsedLayoutThatIsNotInUse) {
  LayoutCache cache(3 * ReplicaLayout().EstimateMemoryUsage());
  const auto add_layout = [&](uint64_t id) {
    cache.AddLayout(std::make_shared<ReplicaLayout>(ReplicaLayout{.key = {ReplicaId{id}}}));
  };
  add_layout(1);
  const ReplicaHandle used_layout = cache.FindLayout({ReplicaId{1}});
  for (uint64_t id = 2; id <= 100; ++id) add_layout(id);

  EXPECT_EQ(cache.FindLayout({ReplicaId{1}}), used_layout);
  for (uint64_t id = 2; id <= 100; ++id) EXPECT_EQ(cache.FindLayout({ReplicaId{id}}) != nullptr, id >= 99) << id;
  EXPECT_EQ(cache.FindLayout({.id = ReplicaId{100}, .slot = 1}), nullptr);
}

}  // namespace
}  // namespace stripecast
