#pragma once

#include <map>

#include "protocol/replica_reader.h"

namespace stripecast {

// The counterpart of ReplicaReader for an abandoned group. Its nodes hold no slot, so they serve only ranges of their
// files, and this reader reconstructs the pieces that are missing or corrupt. It must outlive its tasks.
class OrphanedReplicaReader {
 public:
  // `location` must be valid. A slot whose files no node has is without an address.
  OrphanedReplicaReader(RpcClient& client, proto::ReplicaLocation location)
      : client_(client), location_(std::move(location)) {}

  // As in ReplicaReader.
  Task<Buffer> FetchManifest(std::string manifest_sha256);
  Task<std::vector<Buffer>> ReadPieces(const Manifest& manifest, std::vector<PieceId> pieces);

 private:
  Task<Buffer> ReadOrReconstructPiece(const Manifest& manifest, PieceId piece);
  Task<Buffer> ReadStoredPiece(const Manifest& manifest, PieceId piece);

  RpcClient& client_;
  proto::ReplicaLocation location_;
  // Both are set by the first ReadPieces.
  StripeMap map_;
  std::map<PieceId, uint64_t> offsets_;  // In the slots' files of layer 0.
};

// Asks the node at `address` for its manifest of `slot`. Fails with kNotFound if it never held that slot.
Task<Buffer> FetchFormerManifest(RpcClient& client, const std::string& address, const proto::ReplicaInfo& replica,
                                 SlotIndex slot);

}  // namespace stripecast
