#pragma once

#include "base/ids.h"
#include "protocol/storage.pb.h"

namespace stripecast {

inline proto::SlotTarget GetSlotTarget(const proto::GroupConfig& group, SlotIndex slot) {
  proto::SlotTarget target;
  target.set_group(group.group());
  target.set_slot(slot);
  target.set_node_id(group.slots(static_cast<int>(slot)).node_id());
  return target;
}

inline const std::string& GetSlotAddress(const proto::GroupConfig& group, SlotIndex slot) {
  return group.slots(static_cast<int>(slot)).internal_address();
}

}  // namespace stripecast
