#include "node/reconstruction/chain_plan.h"

#include <algorithm>

namespace stripecast {

std::map<SlotIndex, proto::HopTask> PlanChain(const StripeMap& map, std::span<const PieceId> pieces, ChainShape shape,
                                              const proto::HopTask& common_task) {
  std::map<SlotIndex, proto::HopTask> tasks{{shape.last_slot, common_task}};
  std::vector<SlotIndex> order;
  for (const PieceId piece : pieces) {
    const auto [entry, is_new] = tasks.try_emplace(map.GetSlot(piece), common_task);
    entry->second.add_pieces(piece.Encode());
    if (is_new) order.push_back(entry->first);
  }
  if (!order.empty()) std::ranges::rotate(order, order.begin() + static_cast<ptrdiff_t>(shape.rotation % order.size()));
  order.push_back(shape.last_slot);

  for (size_t i = 0; i + 1 < order.size(); ++i) {
    const SlotIndex downstream_slot = shape.is_collector ? shape.last_slot : order[i + 1];
    tasks[order[i]].set_downstream_slot(downstream_slot);
    tasks[downstream_slot].add_upstream_slots(order[i]);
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
