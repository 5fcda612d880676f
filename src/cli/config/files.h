#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <string_view>

#include "auth/key_ring.h"

namespace stripecast {

// Blocking file access. Each function throws an error that names the path.

constexpr mode_t kSecretFileMode = 0600;
constexpr mode_t kPublicFileMode = 0666;  // Less the umask.

// Owns a descriptor that is closed on exec.
class FileDescriptor {
 public:
  FileDescriptor(const std::filesystem::path& path, int flags, mode_t mode = kPublicFileMode);
  FileDescriptor(const FileDescriptor&) = delete;
  FileDescriptor& operator=(const FileDescriptor&) = delete;
  ~FileDescriptor();

  [[nodiscard]] int get() const { return descriptor_; }

 private:
  int descriptor_;
};

// Waits for an exclusive advisory lock on `directory` and holds it until destruction.
class DirectoryLock {
 public:
  explicit DirectoryLock(const std::filesystem::path& directory);

 private:
  FileDescriptor descriptor_;
};

// Writes a temporary file that replaces `path` only on Commit(), and is removed otherwise. A replaced file's mode and
// owner are kept; `mode` applies to a new one. A symbolic link is followed.
class AtomicFile {
 public:
  AtomicFile(const std::filesystem::path& path, mode_t mode);
  ~AtomicFile() { Discard(); }

  void Write(std::string_view data);
  void Commit();
  // Removes the temporary file. Another thread may be inside Write.
  void Discard() const;

 private:
  std::filesystem::path path_;
  std::filesystem::path temporary_path_;
  FileDescriptor descriptor_;
  off_t length_ = 0;
  off_t writeback_offset_ = 0;
};

// `path` names the descriptor in errors.
void WriteToDescriptor(int descriptor, std::string_view data, const std::filesystem::path& path);

// Returns the mount point of the file system that holds the canonical `path`, or an empty path for the root file
// system.
std::filesystem::path FindMountPoint(std::filesystem::path path);

// Opens /dev/null on each closed standard descriptor, so that no file that is opened later receives messages.
void ReserveStandardDescriptors();

// Refuses a file over 1 MiB.
std::string ReadSmallFile(const std::filesystem::path& path);
void WriteFileAtomically(const std::filesystem::path& path, std::string_view data, mode_t mode = kPublicFileMode);
// Throws if `path`, which would hold a key or an authority, exists.
void CheckFileIsAbsent(const std::filesystem::path& path);
// Writes a file of mode 0600, and refuses to replace one.
void CreateSecretFile(const std::filesystem::path& path, std::string_view data);

// Refuses a file of another scope than `expected_scope`.
KeyRing ReadKeyFile(const std::filesystem::path& path, KeyScope expected_scope = KeyScope::kCluster);
// Returns the path of the cluster's `key_file` with the name prefix "gateway-".
std::filesystem::path GetGatewayKeyPath(const std::filesystem::path& key_file);
// Derives the gateways' file from the cluster's `key_file`, and writes it to that path.
void WriteGatewayKeyFile(const std::filesystem::path& key_file);

}  // namespace stripecast
