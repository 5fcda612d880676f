#include "cli/config/files.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <random>
#include <utility>

#include "base/exceptions.h"

namespace stripecast {
namespace {

constexpr size_t kMaxSmallFileSize = 1 << 20;
constexpr off_t kWritebackStepBytes = 8 << 20;
constexpr off_t kMaxCachedBytes = 32 << 20;

std::filesystem::path MakeTemporaryPath(const std::filesystem::path& path) {
  if (access(path.parent_path().c_str(), W_OK) != 0) ThrowSystemError("cannot write {}", path.string());
  return path.parent_path() / fmt::format(".stripecast-{:08x}.tmp", std::random_device()());
}

}  // namespace

FileDescriptor::FileDescriptor(const std::filesystem::path& path, int flags, mode_t mode)
    : descriptor_(open(path.c_str(), flags | O_CLOEXEC, mode)) {
  if (descriptor_ < 0) ThrowSystemError("cannot open {}", path.string());
}

FileDescriptor::~FileDescriptor() { close(descriptor_); }

DirectoryLock::DirectoryLock(const std::filesystem::path& directory) : descriptor_(directory, O_RDONLY | O_DIRECTORY) {
  if (flock(descriptor_.get(), LOCK_EX) != 0) ThrowSystemError("cannot lock {}", directory.string());
}

AtomicFile::AtomicFile(const std::filesystem::path& path, mode_t mode)
    : path_(std::filesystem::weakly_canonical(std::filesystem::absolute(path))),
      temporary_path_(MakeTemporaryPath(path_)),
      descriptor_(temporary_path_, O_WRONLY | O_CREAT | O_EXCL, mode) {
  struct stat replaced = {};
  if (stat(path_.c_str(), &replaced) == 0) {
    std::ignore = fchown(descriptor_.get(), replaced.st_uid, replaced.st_gid);  // Only root may change the owner.
    fchmod(descriptor_.get(), replaced.st_mode & ACCESSPERMS);
  }
}

void AtomicFile::Discard() const { unlink(temporary_path_.c_str()); }

void AtomicFile::Write(std::string_view data) {
  WriteToDescriptor(descriptor_.get(), data, path_);
  length_ += std::ssize(data);
  if (length_ - writeback_offset_ < kWritebackStepBytes) return;
  // Keeps the disk busy before Commit, and reuses a few pages instead of filling the page cache.
  sync_file_range(descriptor_.get(), std::exchange(writeback_offset_, length_), 0, SYNC_FILE_RANGE_WRITE);
  if (length_ > kMaxCachedBytes) posix_fadvise(descriptor_.get(), 0, length_ - kMaxCachedBytes, POSIX_FADV_DONTNEED);
}

void AtomicFile::Commit() {
  if (fsync(descriptor_.get()) != 0 || rename(temporary_path_.c_str(), path_.c_str()) != 0 ||
      fsync(FileDescriptor(path_.parent_path(), O_RDONLY).get()) != 0) {
    ThrowSystemError("cannot write {}", path_.string());
  }
}

void WriteToDescriptor(int descriptor, std::string_view data, const std::filesystem::path& path) {
  while (!data.empty()) {
    const ssize_t byte_count = TEMP_FAILURE_RETRY(write(descriptor, data.data(), data.size()));
    if (byte_count >= 0) {
      data.remove_prefix(byte_count);
    } else if (errno == EAGAIN) {  // An inherited pipe can be non-blocking.
      pollfd request{.fd = descriptor, .events = POLLOUT};
      poll(&request, 1, -1);
    } else {
      ThrowSystemError("cannot write {}", path.string());
    }
  }
}

std::filesystem::path FindMountPoint(std::filesystem::path path) {
  const auto get_device = [](const std::filesystem::path& directory) {
    struct stat status{};
    if (stat(directory.c_str(), &status) != 0) ThrowSystemError("cannot stat {}", directory.string());
    return status.st_dev;
  };
  // The mount table would also list the bind mounts that systemd makes for a service.
  for (; path.has_relative_path(); path = path.parent_path()) {
    if (get_device(path) != get_device(path.parent_path())) return path;
  }
  return {};
}

void ReserveStandardDescriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    // Each gets the lowest free descriptor. A result that is written to a closed standard output must still fail.
    if (fcntl(descriptor, F_GETFD) < 0) open("/dev/null", descriptor == STDERR_FILENO ? O_WRONLY : O_RDONLY);
  }
}

std::string ReadSmallFile(const std::filesystem::path& path) {
  const FileDescriptor descriptor(path, O_RDONLY);
  std::string text;
  std::array<char, 4096> block;
  while (const ssize_t byte_count = TEMP_FAILURE_RETRY(read(descriptor.get(), block.data(), block.size()))) {
    if (byte_count < 0) ThrowSystemError("cannot read {}", path.string());
    text.append(block.data(), byte_count);
    if (text.size() > kMaxSmallFileSize) ThrowError("cannot read {}: it exceeds the limit of 1 MiB", path.string());
  }
  return text;
}

void WriteFileAtomically(const std::filesystem::path& path, std::string_view data, mode_t mode) {
  AtomicFile file(path, mode);
  file.Write(data);
  file.Commit();
}

void CheckFileIsAbsent(const std::filesystem::path& path) {
  if (std::filesystem::exists(path)) ThrowError("{} already exists; a credential is never overwritten", path.string());
}

void CreateSecretFile(const std::filesystem::path& path, std::string_view data) {
  CheckFileIsAbsent(path);
  WriteFileAtomically(path, data, kSecretFileMode);
}

KeyRing ReadKeyFile(const std::filesystem::path& path, KeyScope expected_scope) {
  auto keys = KeyRing::Parse(ReadSmallFile(path));
  if (!keys) ThrowError("{}: {}", path.string(), keys.error().message);
  if (keys->scope == expected_scope) return std::move(*keys);
  if (keys->scope == KeyScope::kGateway)
    ThrowError("{} is only for gateways; use the cluster's key file", path.string());
  ThrowError(
      "{} can sign every credential, so a gateway must not hold it; use gateway-{}, which `stripecast keys` writes "
      "with it",
      path.string(), path.filename().string());
}

std::filesystem::path GetGatewayKeyPath(const std::filesystem::path& key_file) {
  return key_file.parent_path() / ("gateway-" + key_file.filename().string());
}

void WriteGatewayKeyFile(const std::filesystem::path& key_file) {
  WriteFileAtomically(GetGatewayKeyPath(key_file), ReadKeyFile(key_file).DeriveGatewayRing().Serialize(),
                      kSecretFileMode);
}

}  // namespace stripecast
