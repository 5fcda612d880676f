#pragma once

#include <functional>
#include <vector>

#include "node/storage/background_io.h"
#include "protocol/catalog_api.pb.h"

namespace stripecast {

// Returns verified pieces of one replica from other nodes. It must outlive its tasks.
using PieceSource = std::function<Task<std::vector<Buffer>>(const std::vector<PieceId>&)>;

// Calls `fetch_piece` for all pieces at once.
PieceSource CreatePiecewiseSource(std::function<Task<Buffer>(PieceId)> fetch_piece);

// Computes pieces from the other slots of this group.
PieceSource CreateChainSource(BackgroundIo& background_io, ReplicaHandle replica, BackgroundClass priority);

// Reads pieces from `location`, which has the rendition and the group size of `replica`. Its seed may differ, because
// the contents of a piece do not depend on its slot.
PieceSource CreateRemoteSource(const NodeContext& context, ReplicaHandle replica,
                               const proto::ReplicaLocation& location, BackgroundClass priority);

}  // namespace stripecast
