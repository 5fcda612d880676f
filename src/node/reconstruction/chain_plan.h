#pragma once

#include <map>
#include <optional>
#include <span>

#include "erasure/manifest.h"
#include "erasure/reconstruction_plan.h"
#include "protocol/chain.pb.h"

namespace stripecast {

struct ChainShape {
  SlotIndex last_slot = 0;  // It gets a task even if it holds no piece.
  uint64_t rotation = 0;    // Orders the hops whose partials are equally long.
  bool is_collector = false;
};

// Returns each slot's task: `common_task` with the slot's pieces, neighbors and output length. Hops run in ascending
// order of their pieces' lengths, so no partial needs zero padding.
std::map<SlotIndex, proto::HopTask> PlanChain(const Manifest& manifest, const StripeMap& map,
                                              std::span<const Term> terms, ChainShape shape,
                                              const proto::HopTask& common_task);

struct ByteRange {
  size_t offset = 0;
  size_t length = 0;
};

// Returns the range of the task's result that belongs to `stripe`, or nothing if no valid batch part names it.
std::optional<ByteRange> FindBatchPart(const proto::HopTask& task, StripeIndex stripe);

}  // namespace stripecast
