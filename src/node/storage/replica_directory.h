#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/task.h"
#include "io/disk/disk.h"
#include "node/storage/replica_file.h"

namespace stripecast {

// Returns `result` of a local write, sync or rename with the code kResourceExhausted or kInternal. Disk reports a
// failing device as kDataLoss, which would be mistaken for the loss of the data that was to be written.
Result<> ClassifyWriteResult(Result<> result);
inline bool IsWriteError(const Error& error) {
  return error.code == ErrorCode::kResourceExhausted || error.code == ErrorCode::kInternal;
}

// The files of kReplicaDirectory, with an index of their names and sizes in memory. Starting needs one directory
// listing and reads no file.
class ReplicaDirectory {
 public:
  explicit ReplicaDirectory(Disk& disk) : disk_(disk) {}

  // Call once, first.
  Task<> LoadIndex();
  // Creates kReplicaDirectory durably, unless it exists.
  Task<> CreateDirectory();

  [[nodiscard]] bool HasFile(const ReplicaFile& file) const { return file_sizes_.contains(file); }
  [[nodiscard]] const std::map<ReplicaFile, uint64_t>& file_sizes() const { return file_sizes_; }
  [[nodiscard]] std::vector<ReplicaFile> ListFiles(ReplicaId id) const;
  // The files of FileKind::kDamageFlag and kUnverifiedFlag, including those that could not be created.
  [[nodiscard]] const std::set<ReplicaFile>& flags() const { return flags_; }
  [[nodiscard]] uint64_t stored_bytes() const { return stored_bytes_; }
  // The free bytes exclude a reserve for the node's logs and for repairs.
  [[nodiscard]] DiskSpace space() const { return space_; }
  Task<> RefreshSpace();

  // Fails with kResourceExhausted if the file would grow into the reserve.
  Task<> WriteFile(ReplicaFile file, uint64_t offset, Buffer data);
  // Rewrites a range of a complete file durably. The file may be missing or too short, and may grow into the reserve.
  Task<> RepairFile(ReplicaFile file, uint64_t offset, Buffer data);
  // These three are atomic and durable. A file whose new name cannot be synced is removed by RenameFile.
  Task<> CreateEmptyFile(ReplicaFile file);
  Task<> ReplaceFile(ReplicaFile file, Buffer data);
  Task<> RenameFile(ReplicaFile old_file, ReplicaFile new_file);
  // The file may reappear after power loss.
  Task<> RemoveFile(ReplicaFile file);

 private:
  // The disk completes an operation whose caller is cancelled, so the update of the index must not be cancelled with
  // it.
  Task<> ShieldFromCancellation(Task<> operation);
  Task<> RunWrite(ReplicaFile file, uint64_t offset, Buffer data);
  Task<> RunRepair(ReplicaFile file, uint64_t offset, Buffer data);
  Task<> RunReplacement(ReplicaFile file, Buffer data);
  Task<> RunRename(ReplicaFile old_file, ReplicaFile new_file);
  Task<> SyncFileAndName(ReplicaFile file);
  void SetFileSize(const ReplicaFile& file, uint64_t size);
  // Returns the size that the file had.
  uint64_t EraseFromIndex(const ReplicaFile& file);

  Disk& disk_;
  std::map<ReplicaFile, uint64_t> file_sizes_;
  std::set<ReplicaFile> flags_;
  uint64_t stored_bytes_ = 0;
  DiskSpace space_;
  TaskGroup operations_;
};

}  // namespace stripecast
