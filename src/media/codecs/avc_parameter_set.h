#pragma once

#include "base/buffer.h"
#include "media/media_description.pb.h"

namespace stripecast {

// Returns the color description in the first sequence parameter set of the `avcC` payload `configuration`; it is all
// zeros if there is none. libavcodec reports it only after a frame.
proto::ColorDescription ReadAvcColor(ByteSpan configuration);

}  // namespace stripecast
