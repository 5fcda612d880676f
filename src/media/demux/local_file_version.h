#pragma once

#include <sys/stat.h>

#include <cstdint>

#include "base/result.h"

namespace stripecast {

// Tells whether a regular file has been written or replaced. It omits st_ctime, which a new hard link or owner changes.
struct LocalFileVersion {
  LocalFileVersion() = default;
  explicit LocalFileVersion(const struct stat& status)
      : inode(status.st_ino),
        size(status.st_size),
        write_time_s(status.st_mtim.tv_sec),
        write_time_ns(status.st_mtim.tv_nsec) {}
  bool operator==(const LocalFileVersion&) const = default;

  uint64_t inode = 0;
  uint64_t size = 0;
  int64_t write_time_s = 0;
  int64_t write_time_ns = 0;
};

inline std::unexpected<Error> MakeChangedFileError() {
  return MakeError(ErrorCode::kInvalidArgument, "the file has changed while it was read; repeat the command");
}

}  // namespace stripecast
