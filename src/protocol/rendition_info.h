#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"
#include "erasure/erasure_scheme.h"
#include "erasure/replica_size.h"
#include "protocol/catalog.pb.h"

namespace stripecast {

inline double GetMeanBitrate(const proto::RenditionInfo& rendition) {
  return 8 * static_cast<double>(rendition.data_bytes()) / ToSeconds(Duration(rendition.duration_us()));
}

// Returns the bytes of a replica's pieces over all slots, or an upper bound if `rendition` has no mirror_layer_bytes.
inline uint64_t GetStoredBytes(const proto::RenditionInfo& rendition, uint32_t mirror_level) {
  const std::span layer_bytes(rendition.mirror_layer_bytes().data(), rendition.mirror_layer_bytes_size());
  return rendition.data_bytes() + rendition.parity_bytes() +
         SumMirrorBytes(layer_bytes, rendition.parity_bytes(), mirror_level);
}

// The same for a replica with `scheme`. `rendition` has the sizes in the layout of its ingest, so for another layout
// the result is an estimate.
inline uint64_t GetStoredBytes(const proto::RenditionInfo& rendition, uint32_t mirror_level, ErasureScheme scheme) {
  const auto& layer_bytes = rendition.mirror_layer_bytes();
  const uint64_t data_count = std::max(scheme.data_count(), 1U);
  if (layer_bytes.empty() || std::cmp_equal(layer_bytes.size() + 1, data_count)) {
    const uint64_t min_parity_bytes = scheme.HasQParity() ? 2 * rendition.data_bytes() / data_count : 0;
    return GetStoredBytes(rendition, mirror_level) + std::max(min_parity_bytes, rendition.parity_bytes()) -
           rendition.parity_bytes();
  }
  // A parity is as long as the longest unit of its stripe, and a layer shows by how much that exceeds the mean.
  const uint64_t padded_bytes =
      std::max(rendition.data_bytes(), std::ranges::max(layer_bytes) * (layer_bytes.size() + 1));
  const uint64_t parity_bytes = std::min(rendition.data_bytes(), padded_bytes / data_count);
  return rendition.data_bytes() + ((scheme.parity_count() + mirror_level) * parity_bytes);
}

}  // namespace stripecast
