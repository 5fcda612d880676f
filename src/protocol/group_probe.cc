#include "protocol/group_probe.h"

#include "base/ids.h"
#include "rpc/rpc_tasks.h"

namespace stripecast {

Task<proto::ReadableSlots> ProbeGroupHealth(RpcClient& client, proto::GroupConfig config) {
  std::vector<Task<proto::GroupHealth>> calls;
  for (const proto::SlotAssignment& slot : config.slots()) {
    calls.push_back(
        CallRpc<proto::GroupHealth>(client, slot.internal_address(), proto::GetGroupHealth(), kGroupHealthTimeout));
  }
  proto::ReadableSlots readable;
  for (SlotIndex slot = 0; slot < calls.size(); ++slot) {
    const auto health = co_await calls[slot];
    if (health && health->group() == config.group() && health->is_readable()) {
      readable.set_slots(readable.slots() | GetSlotBit(slot));
    }
  }
  co_return readable;
}

}  // namespace stripecast
