#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <optional>

#include "base/checksum.h"
#include "base/ids.h"
#include "erasure/stripe_map.h"

namespace stripecast {

// Keeps the verified pieces that are read most often, which saves their copy from the page cache and their checksum. A
// node sends as much as it can keep within a second, so recency says little: a piece replaces another only if it was
// requested more often (TinyLFU). See journal/server-cpu-time.md. Not thread-safe.
class HotPieceCache {
 public:
  // Pieces that only a few viewers share are not worth their memory.
  static constexpr uint32_t kMinRequestCount = 4;
  // All counts are halved after this many requests, which bounds their memory and follows changes of popularity.
  static constexpr size_t kAgingRequestCount = 8192;

  // Counts a request, and returns the piece if it is kept. The pointer is valid until the next call.
  const ChecksummedBuffer* RequestPiece(ReplicaId replica, PieceId piece);
  // Keeps the verified `data` if it is requested often enough to be among the first `capacity_bytes`.
  void OfferPiece(ReplicaId replica, PieceId piece, const ChecksummedBuffer& data, size_t capacity_bytes);
  // Evicts the least recently used pieces beyond `capacity_bytes`.
  void ShrinkTo(size_t capacity_bytes);

  [[nodiscard]] size_t byte_count() const { return byte_count_; }

 private:
  using Key = std::pair<ReplicaId, uint64_t>;
  using Pieces = std::list<std::pair<Key, ChecksummedBuffer>>;

  struct Entry {
    uint32_t request_count = 0;
    std::optional<Pieces::iterator> kept_piece;
  };

  void AgeCounts();

  absl::flat_hash_map<Key, Entry> entries_;
  Pieces pieces_;  // Least recently used first.
  size_t byte_count_ = 0;
  size_t request_count_ = 0;
};

}  // namespace stripecast
