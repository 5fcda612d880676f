#include "node/reconstruction/chain_plan.h"

#include <algorithm>

#include "erasure/piece_info.h"

namespace stripecast {
namespace {

// Returns the length of the prefix of the result that the pieces of `task` affect, at least 1.
uint32_t GetPartialLength(const Manifest& manifest, const StripeMap& map, const proto::HopTask& task) {
  if (!task.batch_parts().empty()) return task.length();
  uint32_t end_offset = 1;
  for (const uint64_t code : task.pieces()) {
    end_offset = std::max(end_offset, GetPieceLength(manifest, map, PieceId::Decode(code)));
  }
  return std::min(task.length(), end_offset);
}

}  // namespace

std::map<SlotIndex, proto::HopTask> PlanChain(const Manifest& manifest, const StripeMap& map,
                                              std::span<const Term> terms, ChainShape shape,
                                              const proto::HopTask& common_task) {
  std::map<SlotIndex, proto::HopTask> tasks{{shape.last_slot, common_task}};
  std::vector<SlotIndex> order;
  const bool is_xor = std::ranges::all_of(terms, [](const Term& term) { return term.coefficient == 1; });
  for (const auto& [piece, coefficient] : terms) {
    const auto [entry, is_new] = tasks.try_emplace(map.GetSlot(piece), common_task);
    entry->second.add_pieces(piece.Encode());
    if (!is_xor) entry->second.mutable_coefficients()->push_back(static_cast<char>(coefficient));
    if (is_new) order.push_back(entry->first);
  }
  if (!order.empty()) std::ranges::rotate(order, order.begin() + static_cast<ptrdiff_t>(shape.rotation % order.size()));
  for (const SlotIndex slot : order) tasks[slot].set_length(GetPartialLength(manifest, map, tasks[slot]));
  std::ranges::stable_sort(order, {}, [&](SlotIndex slot) { return tasks[slot].length(); });
  order.push_back(shape.last_slot);

  for (size_t i = 0; i + 1 < order.size(); ++i) {
    const SlotIndex downstream_slot = shape.is_collector ? shape.last_slot : order[i + 1];
    tasks[order[i]].set_downstream_slot(downstream_slot);
    proto::UpstreamPartial& upstream = *tasks[downstream_slot].add_upstreams();
    upstream.set_slot(order[i]);
    upstream.set_length(tasks[order[i]].length());
  }
  return tasks;
}

std::optional<ByteRange> FindBatchPart(const proto::HopTask& task, StripeIndex stripe) {
  size_t offset = 0;
  for (const proto::BatchPart& part : task.batch_parts()) {
    if (part.stripe() == stripe && offset + part.length() <= task.length()) return ByteRange{offset, part.length()};
    offset += part.length();
  }
  return std::nullopt;
}

}  // namespace stripecast
