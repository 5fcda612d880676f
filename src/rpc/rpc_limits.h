#pragma once

#include "erasure/manifest.h"
#include "rpc/channel.h"

namespace stripecast {

// The frame limits of an authenticated RPC connection.
constexpr ChannelLimits kRpcLimits{.max_message_length = 32 << 20, .max_payload_length = 2 * kMaxUnitLength};

// A client looks for a new token, and a server verifies a connection's token again, at most this often.
constexpr Duration kTokenCheckInterval = 1s;

}  // namespace stripecast
