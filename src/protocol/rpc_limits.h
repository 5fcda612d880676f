#pragma once

#include "layout/manifest.h"
#include "protocol/channel.h"

namespace stripecast {

// The frame limits of an authenticated RPC connection.
constexpr ChannelLimits kRpcLimits{.max_message_length = 32 << 20, .max_payload_length = 2 * kMaxUnitLength};

}  // namespace stripecast
