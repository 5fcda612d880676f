#pragma once

#include "tools/load/http/segment_store.h"
#include "tools/load/video_service.h"

namespace stripecast {

// Returns a service that admits everyone. Its players send no reports, and remember their own positions through a
// crash. A `library` viewer plays as `http_tuned`. `store` must outlive the service.
std::unique_ptr<VideoService> CreateStaticService(EventLoop& loop, const SegmentStore& store,
                                                  Duration loader_idle_timeout);

}  // namespace stripecast
