#pragma once

#include "tools/load/segment_store.h"
#include "tools/load/video_service.h"

namespace stripecast {

// Returns a service that admits everyone and keeps no positions. Its viewers request each unit as soon as it fits in
// kViewerBuffer, and start to play when the first has arrived. `store` must outlive it.
std::unique_ptr<VideoService> CreateSegmentService(EventLoop& loop, const SegmentStore& store);

}  // namespace stripecast
