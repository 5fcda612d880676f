#include "headend/catalog/title_record.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

TEST(CopySourceTest, EachSourceFeedsOneCopyAndTheBusiestOnlyTheFirst) {
  proto::TitleRecord title;
  for (const uint32_t rendition : {0, 0, 0, 1}) {
    proto::ReplicaRecord& copy = *title.add_replicas();
    copy.set_state(proto::REPLICA_STATE_WRITING);
    copy.mutable_info()->set_replica_id(title.replicas_size());
    copy.mutable_info()->set_rendition(rendition);
  }
  using Sources = std::vector<std::optional<size_t>>;
  const auto choose_sources = [&title](size_t source_count) {
    Sources sources;
    for (const auto& copy : title.replicas()) sources.push_back(ChooseCopySource(title, copy, source_count));
    return sources;
  };
  EXPECT_EQ(choose_sources(1), (Sources{0, std::nullopt, std::nullopt, 0}));
  EXPECT_EQ(choose_sources(2), (Sources{0, std::nullopt, std::nullopt, 0}));
  EXPECT_EQ(choose_sources(3), (Sources{0, 1, std::nullopt, 0}));
}

}  // namespace
}  // namespace stripecast
