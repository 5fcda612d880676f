// Detects a position log that was restored from a backup of its files, by the metadata that a copy cannot preserve. A
// snapshot of the whole volume preserves it too, and is not detected.
#pragma once

#include <span>

#include "io/disk/disk.h"
#include "node/positions/position_frame.pb.h"

namespace stripecast {

// Returns a value that differs for copies of `files`, and is never 0.
uint64_t HashFileIdentities(std::span<const FileStatus> files);

// Returns true if `last_frame`, the last one that was recovered from the log's `files`, was written to other files, or
// if one of them has changed since. Later frames may then have been acknowledged and lost.
bool WasLogRestored(std::span<const FileStatus> files, const proto::PositionFrame& last_frame);

}  // namespace stripecast
