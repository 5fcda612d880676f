#pragma once

#include "io/disk/disk.h"
#include "io/io_threads.h"

namespace stripecast {

// Creates `directory` if needed and locks it against other processes. Destruction of the disk waits for its operations
// and drops their completions.
Result<std::unique_ptr<Disk>> OpenSystemDisk(EventLoop& loop, IoThreads& threads, const std::string& directory);

}  // namespace stripecast
