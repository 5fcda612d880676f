#pragma once

#include "base/time.h"
#include "protocol/catalog.pb.h"

namespace stripecast {

inline double GetMeanBitrate(const proto::RenditionInfo& rendition) {
  return 8 * static_cast<double>(rendition.data_bytes()) / ToSeconds(Duration(rendition.duration_us()));
}

}  // namespace stripecast
