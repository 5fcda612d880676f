#pragma once

#include <functional>
#include <optional>
#include <set>

#include "erasure/quorum_policy.h"
#include "node/node_context.h"
#include "node/positions/position_store.h"

namespace stripecast {

// Copies stream records from the nodes of a group into this node's store, at a small share of its link.
//
// The import is complete when it has a read quorum of current sources, or else every source. A source that has not
// caught up may have a stale disk, so it never counts toward the quorum. Every source does not suffice while
// so many of them await a former holder that all copies of a record may be on such disks. Destruction cancels it. Not
// thread-safe.
class PositionImporter {
 public:
  enum class Kind : uint8_t {
    kPeers,
    kOtherGroup,
    kFormerHolder,  // The only source is a node that has lost this node's slot.
  };

  struct Plan {
    Kind kind = Kind::kPeers;
    std::function<const proto::GroupConfig&()> get_source_config;
    SlotMask skipped_slots = 0;
    Duration max_age = kPositionRetention;
    std::set<uint64_t> import_ids;  // See proto::ScanStreams.
    std::function<void(const proto::StreamPage&)> on_page = [](const proto::StreamPage&) {};
  };

  // `on_progress` runs whenever all records of a source are on disk, and may destroy the importer.
  PositionImporter(NodeContext context, PositionStore& store, Plan plan, Callback<> on_progress);

  [[nodiscard]] uint32_t CountCopiedSources() const;
  // Counts those of them that had caught up.
  [[nodiscard]] uint32_t CountCurrentSources() const;
  // Returns false while some record may have all of its copies in slots that this import has not covered.
  [[nodiscard]] bool CoversAllRecords() const;
  [[nodiscard]] bool IsComplete() const;
  // Names a source whose copy has only failed for several seconds, and the cause. Empty if there is none.
  [[nodiscard]] std::string DescribeFailure() const;

 private:
  struct Source {
    void ClearFailure() {
      first_failure_time.reset();
      failure.clear();
    }

    uint32_t cursor = 0;
    // Both describe the pages of the scan that is in progress.
    bool has_stale_page = false;
    bool awaits_former_holder = false;
    std::optional<TimePoint> first_failure_time;  // Since the last imported page.
    std::string failure;                          // See DescribeFailure.
    std::unique_ptr<Timer> timer;
  };

  void RequestPage(SlotIndex slot);
  void ImportPage(SlotIndex slot, proto::StreamPage page);
  void FinishSource(SlotIndex slot);
  void RetrySource(SlotIndex slot, const Error& error);

  NodeContext context_;
  PositionStore& store_;
  Plan plan_;
  QuorumPolicy quorums_;  // Of the sources' group.
  Callback<> on_progress_;
  std::map<SlotIndex, Source> sources_;
  SlotMask copied_slots_ = 0;
  SlotMask covered_slots_ = 0;  // Those that awaited no former holder during their copy.
  SlotMask current_slots_ = 0;  // Those that were current throughout their copy.
  Lifetime lifetime_;
};

}  // namespace stripecast
