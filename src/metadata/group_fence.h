#pragma once

#include "metadata/key_value_store.h"
#include "protocol/group.pb.h"

namespace stripecast {

// Holds while the owner that `config` names, in that term, owns the group.
Condition MakeOwnerCondition(const proto::GroupConfig& config);

// Holds while the group exists and each slot has the node id and epoch that it has in `config`. No other field matters.
Condition MakeAssignmentCondition(const proto::GroupConfig& config);
// Holds while the group's drain flag is that of `config`.
Condition MakeDrainCondition(const proto::GroupConfig& config);

// Adds the writes that make both conditions hold for `config`.
void AddFenceMutations(const proto::GroupConfig& config, Transaction& transaction);

}  // namespace stripecast
