#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "io/disk/disk.h"
#include "tests/simulation/runtime/simulator.h"

namespace stripecast {

// A data directory in memory that tracks what has been synced. The methods are the synchronous forms of Disk's.
class SimulatedFileSystem {
 public:
  static constexpr uint64_t kDefaultCapacity = uint64_t{1} << 40;

  // The result is valid until the file next changes.
  [[nodiscard]] Result<ByteSpan> ReadFile(const std::string& path) const;
  [[nodiscard]] Result<FileStatus> GetFileStatus(const std::string& path) const;
  // A full disk keeps the part of `data` that fits. `now` is for the file's status.
  Result<> Write(const std::string& path, uint64_t offset, ByteSpan data, WallTime now = {});
  Result<> SyncFile(const std::string& path);
  Result<> Rename(const std::string& old_path, const std::string& new_path);
  Result<> Remove(const std::string& path);
  Result<> CreateDirectory(const std::string& path);
  Result<> SyncDirectory(const std::string& path);
  [[nodiscard]] Result<std::vector<FileInfo>> ListDirectory(const std::string& path) const;
  [[nodiscard]] DiskSpace GetSpace() const;

  void SetCapacity(uint64_t byte_count) { capacity_ = byte_count; }
  void SetReadOnly(bool is_read_only) { is_read_only_ = is_read_only; }
  // Silently inverts one bit, also in the synced data.
  void CorruptByte(const std::string& path, uint64_t offset);
  [[nodiscard]] bool was_corrupted() const { return was_corrupted_; }
  // Makes reads of the file fail, as on a bad sector, until its start is overwritten.
  void MakeUnreadable(const std::string& path) { names_.at(path)->is_readable = false; }
  // Keeps a random subset of the unsynced sectors, and a random prefix of each directory's unsynced changes.
  void LoseUnsyncedData(Random& random);
  // Returns an independent image of the volume, in which everything is synced.
  [[nodiscard]] SimulatedFileSystem CreateSnapshot() const;
  // Like CreateSnapshot, but the files are new ones that were created at `now`, as by `cp`.
  [[nodiscard]] SimulatedFileSystem CopyFiles(WallTime now) const;

 private:
  struct Inode {
    bool is_directory = false;
    std::string data;
    std::string synced_data;
    FileStatus status;
    FileStatus synced_status;
    std::vector<std::pair<uint64_t, std::string>> unsynced_writes;
    bool is_readable = true;
  };
  using NameMap = std::map<std::string, std::shared_ptr<Inode>>;

  [[nodiscard]] Result<std::shared_ptr<Inode>> FindInode(const std::string& path) const;
  // Applies the atomic `change`, in which null removes a name.
  Result<> ChangeNames(const std::string& directory, NameMap change);
  static void ApplyChange(const NameMap& change, NameMap& names);

  NameMap names_{{".", std::make_shared<Inode>(true)}};
  NameMap synced_names_ = names_;
  std::map<std::string, std::vector<NameMap>> unsynced_changes_;  // By directory.
  uint64_t capacity_ = kDefaultCapacity;
  bool is_read_only_ = false;
  bool was_corrupted_ = false;
};

}  // namespace stripecast
