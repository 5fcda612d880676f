#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/task.h"
#include "io/disk.h"
#include "node/storage/replica_file.h"

namespace stripecast {

// The files of kReplicaDirectory, with an index of their names and sizes in memory. Starting needs one directory
// listing and reads no file.
class ReplicaDirectory {
 public:
  explicit ReplicaDirectory(Disk& disk) : disk_(disk) {}

  // Call once, first.
  Task<> LoadIndex();

  [[nodiscard]] bool HasFile(const ReplicaFile& file) const { return file_sizes_.contains(file); }
  [[nodiscard]] const std::map<ReplicaFile, uint64_t>& file_sizes() const { return file_sizes_; }
  [[nodiscard]] std::vector<ReplicaFile> ListFiles(ReplicaId id) const;
  // The keys that have a file of FileKind::kDamageFlag.
  [[nodiscard]] const std::set<ReplicaKey>& flagged_keys() const { return flagged_keys_; }
  [[nodiscard]] uint64_t stored_bytes() const { return stored_bytes_; }
  // The free bytes exclude a reserve for the node's logs and for repairs.
  [[nodiscard]] DiskSpace space() const { return space_; }
  Task<> RefreshSpace();

  // Fails with kResourceExhausted if the file would grow into the reserve.
  Task<> WriteFile(ReplicaFile file, uint64_t offset, Buffer data);
  // These three are atomic and durable. A file whose new name cannot be synced is removed by RenameFile.
  Task<> CreateEmptyFile(ReplicaFile file);
  Task<> ReplaceFile(ReplicaFile file, Buffer data);
  Task<> RenameFile(ReplicaFile old_file, ReplicaFile new_file);
  // The file may reappear after power loss.
  Task<> RemoveFile(ReplicaFile file);

 private:
  void SetFileSize(const ReplicaFile& file, uint64_t size);
  // Returns the size that the file had.
  uint64_t EraseFromIndex(const ReplicaFile& file);

  Disk& disk_;
  std::map<ReplicaFile, uint64_t> file_sizes_;
  std::set<ReplicaKey> flagged_keys_;
  uint64_t stored_bytes_ = 0;
  DiskSpace space_;
};

}  // namespace stripecast
