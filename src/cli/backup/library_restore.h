#pragma once

#include <optional>

#include "cli/backup/title_jobs.h"

namespace stripecast {

struct RestoreOptions {
  std::optional<uint32_t> snapshot_number;  // By default the last.
  std::optional<std::string> title_name;    // By default all.
  bool is_replacing = false;                // Replace a title's other content or settings.
};

struct RestoreReport {
  uint32_t snapshot_number = 0;
  size_t restored_title_count = 0;
  size_t unchanged_title_count = 0;  // The cluster had them intact.
  uint64_t restored_bytes = 0;
  size_t revocation_count = 0;  // Those that the cluster lacked.
  uint64_t position_count = 0;
};

// Restores the revocations of a snapshot, then its titles, and then the positions in those. It reports a title or a
// batch of positions that fails, and continues. Throws if the snapshot or its revocations cannot be restored.
RestoreReport RestoreLibrary(const LibraryJob& job, const RestoreOptions& options);

}  // namespace stripecast
