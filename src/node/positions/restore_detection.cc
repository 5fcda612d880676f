#include "node/positions/restore_detection.h"

#include <algorithm>

#include "base/hash.h"

namespace stripecast {
namespace {

// From the encoding of a frame to its write. A longer delay only makes the next catch-up wait for more peers.
constexpr Duration kMaxWriteDelay = 1s;
// Version 0.3.0 renewed the mark this often once it had caught up.
constexpr Duration kOldMarkInterval = 5min;

}  // namespace

uint64_t HashFileIdentities(std::span<const FileStatus> files) {
  uint64_t hash = 0;
  for (const FileStatus& file : files) {
    hash = MixHash(MixHash(hash, file.inode_number), file.birth_time.time_since_epoch().count());
  }
  return hash | 1;
}

bool WasLogRestored(std::span<const FileStatus> files, const proto::PositionFrame& last_frame) {
  const auto is_any_later = [files](WallTime FileStatus::* field, int64_t unix_ms) {
    const WallTime max_time = WallTime(std::chrono::milliseconds(unix_ms)) + kMaxWriteDelay;
    return std::ranges::any_of(files, [&](const FileStatus& file) { return file.*field > max_time; });
  };
  // 0.3.0 stored neither field. It created both files at its first start.
  if (last_frame.file_identity() == 0) {
    const int64_t mark_unix_ms = last_frame.catch_up_mark().unix_ms();
    return is_any_later(&FileStatus::birth_time, mark_unix_ms) ||
           is_any_later(&FileStatus::change_time, mark_unix_ms + (kOldMarkInterval / 1ms));
  }
  return last_frame.file_identity() != HashFileIdentities(files) ||
         is_any_later(&FileStatus::change_time, last_frame.write_unix_ms());
}

}  // namespace stripecast
