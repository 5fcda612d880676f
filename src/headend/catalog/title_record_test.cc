#include "headend/catalog/title_record.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

TEST(TitleRecordTest, EachSourceFeedsOneCopyAndEachCopyTwoMore) {
  proto::TitleRecord title;
  for (const uint32_t rendition : {0, 0, 0, 0, 1}) {
    proto::ReplicaRecord& copy = *title.add_replicas();
    copy.set_state(proto::REPLICA_STATE_WRITING);
    copy.mutable_info()->set_replica_id(title.replicas_size());
    copy.mutable_info()->set_rendition(rendition);
  }
  // The index of the source, and the id of the parent or 0.
  using Sources = std::vector<std::pair<size_t, uint64_t>>;
  const auto choose_sources = [&title](size_t source_count) {
    Sources sources;
    for (const auto& copy : title.replicas()) {
      const auto [source_index, parent] = ChooseCopySource(title, copy, source_count);
      sources.emplace_back(source_index, parent == nullptr ? 0 : parent->info().replica_id());
    }
    return sources;
  };
  EXPECT_EQ(choose_sources(1), (Sources{{0, 0}, {0, 1}, {0, 1}, {0, 2}, {0, 0}}));
  EXPECT_EQ(choose_sources(2), choose_sources(1));
  EXPECT_EQ(choose_sources(3), (Sources{{0, 0}, {1, 0}, {0, 1}, {1, 1}, {0, 0}}));
}

}  // namespace
}  // namespace stripecast
