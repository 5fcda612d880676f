#pragma once

#include <functional>

#include "node/node_context.h"
#include "node/position/position_store.h"

namespace stripecast {

// Copies stream records from the nodes of a group into this node's store, at a small share of its link. It retries
// each source until it has been copied completely. Destruction cancels it. Not thread-safe.
class PositionImporter {
 public:
  struct Plan {
    std::function<const proto::GroupConfig&()> get_source_config;
    SlotMask skipped_slots = 0;
    uint32_t required_source_count = 0;
    Duration max_age = kPositionRetention;
  };

  // `on_done` runs when the records of required_source_count sources are on disk, and may destroy the importer.
  PositionImporter(NodeContext context, PositionStore& store, Plan plan, Callback<> on_done);

  [[nodiscard]] uint32_t finished_source_count() const { return finished_source_count_; }

 private:
  struct Source {
    uint32_t cursor = 0;
    std::unique_ptr<Timer> timer;
  };

  void RequestPage(SlotIndex slot);
  void ImportPage(SlotIndex slot, const proto::StreamPage& page);
  void FinishSource(SlotIndex slot);
  void RetrySource(SlotIndex slot);

  NodeContext context_;
  PositionStore& store_;
  Plan plan_;
  Callback<> on_done_;
  std::map<SlotIndex, Source> sources_;
  uint32_t finished_source_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace stripecast
