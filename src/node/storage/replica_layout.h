#pragma once

#include <memory>
#include <string>
#include <vector>

#include "erasure/manifest.h"
#include "erasure/stripe_map.h"
#include "node/storage/replica_file.h"
#include "protocol/catalog.pb.h"

namespace stripecast {

// What is needed to locate, verify and reconstruct the pieces of a replica.
struct ReplicaLayout {
  // Returns the offset of `piece` in its layer's file. `piece` is on the slot of `key`.
  [[nodiscard]] uint64_t GetPieceOffset(PieceId piece) const;
  [[nodiscard]] size_t EstimateMemoryUsage() const;

  ReplicaId id{};
  Manifest manifest;
  double bytes_per_second = 0;  // The mean over the rendition.
  StripeMap map;
  ReplicaKey key;
  // For each layer, the offset of each of the slot's pieces.
  std::vector<std::vector<uint64_t>> piece_offsets;
  std::vector<uint64_t> layer_lengths;  // Of each layer's complete file.
};

using ReplicaHandle = std::shared_ptr<const ReplicaLayout>;

// The contents of a file of FileKind::kManifest.
struct ManifestFile {
  // Fails with kDataLoss if the file is corrupt.
  static Result<ManifestFile> Parse(const Buffer& bytes);
  [[nodiscard]] Buffer Serialize() const;
  // Takes time in proportion to the unit count, so call it on a worker.
  [[nodiscard]] Result<ReplicaHandle> ComputeLayout(ReplicaKey key) const;

  proto::ReplicaInfo replica;
  Buffer manifest;
};

}  // namespace stripecast
