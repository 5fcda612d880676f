#pragma once

#include <filesystem>
#include <memory>
#include <system_error>

#include "base/buffer.h"
#include "base/result.h"

namespace stripecast {

// An open file or directory. Its methods block, except for ReadCached and IsLinked. Thread-safe.
class File {
 public:
  // `flags` are those of open(2).
  static Result<std::shared_ptr<const File>> Open(const std::filesystem::path& path, int flags);
  File(std::filesystem::path path, int descriptor);
  File(const File&) = delete;
  File& operator=(const File&) = delete;
  ~File();

  // Fills `destination` from the page cache. Returns false, without waiting for the device, if that is not possible.
  [[nodiscard]] bool ReadCached(uint64_t offset, MutableByteSpan destination) const;
  // A file that ends before `destination` is full is kDataLoss.
  [[nodiscard]] Result<> Read(uint64_t offset, MutableByteSpan destination) const;
  [[nodiscard]] Result<Buffer> ReadAll() const;
  [[nodiscard]] Result<> Write(uint64_t offset, ByteSpan source) const;
  // Syncs the contents and size of a regular file.
  [[nodiscard]] Result<> SyncData() const;
  // Also syncs all metadata, which includes the entries of a directory.
  [[nodiscard]] Result<> SyncAll() const;

  // Returns false if the file has been removed or replaced, or its state is unknown. It needs no device access.
  [[nodiscard]] bool IsLinked() const;
  [[nodiscard]] int descriptor() const { return descriptor_; }

 private:
  std::filesystem::path path_;
  int descriptor_;
  bool is_in_memory_;  // tmpfs has no device to wait for, and rejects RWF_NOWAIT.
};

// Describes the failure of `operation` on `path`; the cause is errno by default.
std::unexpected<Error> MakeFileError(std::string_view operation, const std::filesystem::path& path,
                                     std::error_code cause = {errno, std::generic_category()});

}  // namespace stripecast
