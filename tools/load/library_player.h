#pragma once

#include "client/api/headend_client.h"
#include "tools/load/player.h"

namespace stripecast {

// Returns a player that uses the viewer library. `headends` must outlive it.
std::unique_ptr<Player> CreateLibraryPlayer(const PlayerContext& context, HeadendClient& headends);

}  // namespace stripecast
