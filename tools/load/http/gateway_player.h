#pragma once

#include "client/api/headend_client.h"
#include "tools/load/http/http_exchange.h"
#include "tools/load/player.h"

namespace stripecast {

// Returns an HTTP player together with the application around it. The application has `headends` sign a URL, opens a
// playback of it on one of `gateways`, and reports when the viewer stops. Only `http_tuned` reports anything else.
// `headends` must outlive the player.
std::unique_ptr<Player> CreateGatewayPlayer(const PlayerContext& context, HeadendClient& headends,
                                            const std::vector<ServerHandle>& gateways);

}  // namespace stripecast
