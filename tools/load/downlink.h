#pragma once

#include <memory>

#include "io/runtime.h"

namespace stripecast {

// Returns a view of `runtime.transport` whose outgoing connections together read at most `mbit` Mbit/s. Connections
// that have data take turns, as flows on one access link do. They may outlive the result.
std::unique_ptr<Transport> CreateDownlinkTransport(Runtime runtime, double mbit);

}  // namespace stripecast
