#pragma once

#include "node/positions/hint_client.h"

namespace stripecast {

// Performs `request` on a node's records. `page` has the fields of the response that describe the node. `store` and
// `hints` must outlive the task.
Task<proto::StreamPage> AccessShards(PositionStore& store, HintClient& hints, proto::AccessShards request,
                                     proto::StreamPage page);

}  // namespace stripecast
