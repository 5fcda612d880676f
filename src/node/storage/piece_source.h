#pragma once

#include <functional>
#include <vector>

#include "node/storage/background_io.h"
#include "protocol/replica_reader.h"

namespace stripecast {

// Returns verified pieces of one slot and layer of a replica from other nodes, concatenated. It must outlive its tasks.
using PieceSource = std::function<Task<Buffer>(const std::vector<PieceId>&)>;

// Computes pieces from the other slots of this group.
PieceSource CreateChainSource(BackgroundIo& background_io, ReplicaHandle replica, ChainOptions options);

// Asks `source` for each piece separately, and substitutes zeros for those that are lost. Those fail verification, so
// they are never sent.
PieceSource CreateZeroFillingSource(PieceSource source, ReplicaHandle replica);

// Reads consecutive pieces from the disk of the node at `address`, which held the slot of `replica` before.
PieceSource CreateFormerHolderSource(const NodeContext& context, ReplicaHandle replica, std::string address);

// Reads pieces of one layer from the replica of `reader`, which has the rendition of `replica` in any layout. A parity
// that it does not have is computed here from its units.
Task<Buffer> ReadRemotePieces(std::shared_ptr<ReplicaReader> reader, ReplicaHandle replica, std::vector<PieceId> pieces,
                              std::optional<ReplicaReader::ViewerRead> viewer_read);

// Uses ReadRemotePieces.
PieceSource CreateRemoteSource(const NodeContext& context, ReplicaHandle replica,
                               const proto::ReplicaLocation& location, BackgroundClass priority);

}  // namespace stripecast
