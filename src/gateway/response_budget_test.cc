#include "gateway/response_budget.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

constexpr uint64_t kSegmentLength = uint64_t{4} << 20;

TEST(ResponseBudgetTest, LimitsEachStreamAndEachLinkUntilResponsesAreReleased) {
  const ResponseBudget budget(/*max_playbacks_per_url=*/16);
  std::vector<std::shared_ptr<void>> responses;
  const auto fill_stream = [&](uint64_t link_id, uint64_t stream_id) {
    const size_t initial_count = responses.size();
    while (auto response = budget.TryReserve(kSegmentLength, link_id, StreamId{stream_id})) {
      responses.push_back(std::move(response));
    }
    return responses.size() - initial_count;
  };
  EXPECT_EQ(fill_stream(1, 1), 32 + 6);
  for (uint64_t stream_id = 2; stream_id <= 16; ++stream_id) EXPECT_EQ(fill_stream(1, stream_id), 6);
  EXPECT_EQ(fill_stream(1, 17), 0);
  EXPECT_EQ(fill_stream(1, 0), 0);
  EXPECT_EQ(fill_stream(2, 18), 32 + 6);
  responses.clear();
  EXPECT_TRUE(budget.TryReserve(uint64_t{1} << 30, 1, StreamId{1}));
}

}  // namespace
}  // namespace stripecast
