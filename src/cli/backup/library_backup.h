#pragma once

#include "cli/backup/snapshot.h"
#include "cli/backup/title_jobs.h"

namespace stripecast {

struct BackupOptions {
  // Each object that is kept is read, and copied again if it is damaged.
  bool is_verifying = false;
  // The snapshot omits the previous one's titles that the cluster lacks, although nobody has deleted them there. A
  // damaged previous snapshot is ignored.
  bool drops_missing_titles = false;
};

struct BackupReport {
  ObjectSizes initial_objects;  // What the store had before the run.
  Snapshot snapshot;
  uint32_t snapshot_number = 0;
  bool is_unchanged = false;  // The previous snapshot had the same content, so none was added.
  size_t copied_title_count = 0;
  uint64_t copied_bytes = 0;
};

// Copies the titles, positions and revocations that the store lacks, and then adds a snapshot that lists all of them.
// An object is named after its content and appears only when it is whole, so an interrupted run harms no snapshot, and
// the next one finds what it has copied. What cannot be read from the cluster is reported, and the snapshot lists its
// previous copy.
BackupReport BackUpLibrary(const LibraryJob& job, const BackupOptions& options);

}  // namespace stripecast
