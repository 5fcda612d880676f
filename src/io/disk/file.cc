#include "io/disk/file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>

namespace stripecast {

Result<std::shared_ptr<const File>> File::Open(const std::filesystem::path& path, int flags) {
  const int descriptor = open(path.c_str(), flags | O_CLOEXEC, 0640);
  if (descriptor < 0) return MakeFileError("open", path);
  return std::make_shared<File>(path, descriptor);
}

File::File(std::filesystem::path path, int descriptor) : path_(std::move(path)), descriptor_(descriptor) {
  struct statfs file_system{};
  is_in_memory_ = fstatfs(descriptor, &file_system) == 0 && file_system.f_type == TMPFS_MAGIC;
}

File::~File() { close(descriptor_); }

bool File::ReadCached(uint64_t offset, MutableByteSpan destination) const {
  const iovec vector{destination.data(), destination.size()};
  const int flags = is_in_memory_ ? 0 : RWF_NOWAIT;
  return preadv2(descriptor_, &vector, 1, static_cast<off_t>(offset), flags) == std::ssize(destination);
}

Result<> File::Read(uint64_t offset, MutableByteSpan destination) const {
  while (!destination.empty()) {
    const ssize_t count =
        TEMP_FAILURE_RETRY(pread(descriptor_, destination.data(), destination.size(), static_cast<off_t>(offset)));
    if (count < 0) return MakeFileError("read", path_);
    if (count == 0) {
      return MakeError(ErrorCode::kDataLoss, "cannot read \"{}\": it is shorter than {} bytes", path_.string(),
                       offset + destination.size());
    }
    offset += count;
    destination = destination.subspan(count);
  }
  return {};
}

Result<Buffer> File::ReadAll() const {
  struct stat status{};
  if (fstat(descriptor_, &status) != 0) return MakeFileError("read", path_);
  Buffer buffer = Buffer::Allocate(status.st_size);
  if (const auto result = Read(0, buffer.mutable_span()); !result) return ForwardError(result);
  return buffer;
}

Result<> File::Write(uint64_t offset, ByteSpan source) const {
  while (!source.empty()) {
    const ssize_t count =
        TEMP_FAILURE_RETRY(pwrite(descriptor_, source.data(), source.size(), static_cast<off_t>(offset)));
    if (count < 0) return MakeFileError("write", path_);
    offset += count;
    source = source.subspan(count);
  }
  return {};
}

bool File::IsLinked() const {
  struct stat status{};
  return fstat(descriptor_, &status) == 0 && status.st_nlink > 0;
}

Result<> File::SyncAll() const {
  if (fsync(descriptor_) != 0) return MakeFileError("sync", path_);
  return {};
}

Result<> File::SyncData() const {
  if (fdatasync(descriptor_) != 0) return MakeFileError("sync", path_);
  return {};
}

std::unexpected<Error> MakeFileError(std::string_view operation, const std::filesystem::path& path,
                                     std::error_code cause) {
  ErrorCode code = ErrorCode::kUnavailable;
  if (cause.value() == ENOENT) code = ErrorCode::kNotFound;
  if (cause.value() == EACCES) code = ErrorCode::kPermissionDenied;
  if (cause.value() == ENOSPC || cause.value() == EDQUOT) code = ErrorCode::kResourceExhausted;
  // ext4 and XFS report a failed metadata checksum as EBADMSG, and a corrupt structure as EUCLEAN. EISDIR means that a
  // directory has replaced the file. EROFS, ESTALE, ENOTCONN and ENODEV mean that the file system has stopped
  // or lost its device. The others come from the block layer.
  constexpr std::array kDataLossErrors{EBADMSG,   EUCLEAN, EISDIR, EIO,    ENODATA,  EILSEQ,
                                       EREMOTEIO, ENXIO,   EROFS,  ESTALE, ENOTCONN, ENODEV};
  if (std::ranges::count(kDataLossErrors, cause.value()) > 0) code = ErrorCode::kDataLoss;
  return MakeError(code, "cannot {} \"{}\": {}", operation, path.string(), cause.message());
}

}  // namespace stripecast
