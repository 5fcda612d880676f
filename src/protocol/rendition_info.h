#pragma once

#include "base/time.h"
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

}  // namespace stripecast
