#include "headend/streams/overload_limit.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace stripecast {
namespace {

constexpr double kMinOverloadShare = 0.5;
constexpr double kInitialLimitShare = 0.95;
constexpr double kDoublingSeconds = 30;
constexpr Duration kLimitDuration = 60s;
constexpr double kMaxLoadShareInDoubleFault = 0.5;

}  // namespace

bool OverloadLimit::AllowsStream(std::span<const SlotView> slots, size_t stream_count, TimePoint now) {
  const auto overloaded_count = std::ranges::count_if(
      slots, [](const SlotView& slot) { return slot.status.delivery().cpu_overload_share() >= kMinOverloadShare; });
  if (2 * overloaded_count > std::ssize(slots)) {
    overload_time_ = now;
    overload_stream_count_ = stream_count;
  }
  if (!overload_time_ || now - *overload_time_ > kLimitDuration) return true;
  const double limit_share = kInitialLimitShare + std::pow(ToSeconds(now - *overload_time_) / kDoublingSeconds, 2);
  return static_cast<double>(stream_count) <= limit_share * static_cast<double>(overload_stream_count_);
}

bool HasStartupBacklog(const GroupView& group) {
  for (SlotIndex slot = 0; slot < group.slots.size(); ++slot) {
    if (group.slots[slot].status.delivery().has_startup_backlog() && !HasSlot(group.GetFaultySlots(), slot))
      return true;
  }
  return false;
}

bool NeedsRecoveryCapacity(const GroupView& group, double load_share) {
  return std::popcount(group.suspected_slots) > 1 && load_share > kMaxLoadShareInDoubleFault;
}

}  // namespace stripecast
