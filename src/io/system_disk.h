#pragma once

#include "io/disk.h"
#include "io/event_loop.h"

namespace stripecast {

// Creates `directory` if needed and locks it against other processes. Destruction of the disk waits for its operations
// and drops their completions.
Result<std::unique_ptr<Disk>> OpenSystemDisk(EventLoop& loop, const std::string& directory);

}  // namespace stripecast
