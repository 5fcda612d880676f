#pragma once

#include "base/task.h"
#include "protocol/membership.pb.h"
#include "rpc/rpc.h"

namespace stripecast {

constexpr Duration kGroupHealthTimeout = 2s;

// Asks the holder of each slot of `config` whether its group is readable. It succeeds also if none answers.
Task<proto::ReadableSlots> ProbeGroupHealth(RpcClient& client, proto::GroupConfig config);

}  // namespace stripecast
