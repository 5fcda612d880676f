#pragma once

#include "base/metrics.h"
#include "io/deferred_deleter.h"
#include "io/event_loop.h"
#include "io/net/transport.h"

namespace stripecast {

// What a component needs from its process, real or simulated. The referents outlive every component.
struct Runtime {
  EventLoop& loop;
  Transport& transport;
  prometheus::Registry& metrics;
  DeferredDeleter& deleter;
};

}  // namespace stripecast
