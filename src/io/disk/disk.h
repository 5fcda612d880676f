#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/callback.h"
#include "base/checksum.h"
#include "base/time.h"

namespace stripecast {

struct FileInfo {
  std::string name;
  uint64_t size = 0;
};

// The metadata of a file that only the kernel sets.
struct FileStatus {
  uint64_t inode_number = 0;
  WallTime birth_time;   // The epoch if the file system does not record it.
  WallTime change_time;  // Of its data or its metadata.
};

struct DiskSpace {
  uint64_t total_bytes = 0;
  uint64_t free_bytes = 0;
};

struct DiskRead {
  ChecksummedBuffer data;   // Private memory: later changes to the file do not affect it.
  bool was_cached = false;  // The read needed no device access.
};

// One data directory. Paths are relative to it. No method blocks the event loop.
//
// Operations that are in flight together may run in any order; wait for a completion to order two of them. Written data
// survives power loss only after SyncFile, and a created, renamed or removed name only after SyncDirectory. A missing
// file is kNotFound and a full disk is kResourceExhausted. The implementation caches file descriptors.
class Disk {
 public:
  virtual ~Disk() = default;

  // Reads exactly `length` bytes and computes their checksum. A file that is too short is kDataLoss.
  virtual void Read(const std::string& path, uint64_t offset, size_t length, Completion<DiskRead> done) = 0;
  virtual void ReadFile(const std::string& path, Completion<Buffer> done) = 0;
  virtual void GetFileStatus(const std::string& path, Completion<FileStatus> done) = 0;
  // Drops the file's cached descriptor and synced pages, so that later reads return what the device has under `path`.
  virtual void EvictFile(const std::string& path, Completion<> done) = 0;
  // Creates the file if it does not exist.
  virtual void Write(const std::string& path, uint64_t offset, Buffer data, Completion<> done) = 0;
  virtual void SyncFile(const std::string& path, Completion<> done) = 0;
  // Has the effect of Write and then SyncFile.
  virtual void WriteAndSync(const std::string& path, uint64_t offset, Buffer data, Completion<> done);
  virtual void Rename(const std::string& old_path, const std::string& new_path, Completion<> done) = 0;
  // Succeeds if the file does not exist.
  virtual void Remove(const std::string& path, Completion<> done) = 0;

  // Succeeds if the directory exists. "." is the data directory.
  virtual void CreateDirectory(const std::string& path, Completion<> done) = 0;
  virtual void SyncDirectory(const std::string& path, Completion<> done) = 0;
  // Lists regular files, sorted by name.
  virtual void ListDirectory(const std::string& path, Completion<std::vector<FileInfo>> done) = 0;
  virtual void GetSpace(Completion<DiskSpace> done) = 0;
};

// Replaces the file `path` with `data`, atomically and durably. One call for each path at a time.
void ReplaceFile(Disk& disk, const std::string& path, Buffer data, Completion<> done);

}  // namespace stripecast
