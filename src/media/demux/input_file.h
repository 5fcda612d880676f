#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <stop_token>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "base/time.h"

namespace stripecast {

struct FileRange {
  auto operator<=>(const FileRange&) const = default;

  std::string path;
  uint64_t offset = 0;
  std::optional<uint64_t> size;  // If absent, the range ends with the file.
  Duration duration{};           // That a manifest declares for a media segment; otherwise 0.
};

// The renditions of a package share the segment lists of their audio and subtitles.
using SharedRanges = std::shared_ptr<const std::vector<FileRange>>;

inline SharedRanges ShareRanges(std::vector<FileRange> ranges) {
  return std::make_shared<const std::vector<FileRange>>(std::move(ranges));
}

// A file that is not in the file system, such as one on a server. Thread-safe.
class VirtualFile {
 public:
  virtual ~VirtualFile() = default;
  // Returns the error with which opening or a read has failed. Every later read fails with it too.
  [[nodiscard]] virtual Result<> GetStatus() const = 0;
  [[nodiscard]] virtual uint64_t size() const = 0;
  // Fills all of `destination`, which must end inside the file.
  virtual Result<> ReadInto(uint64_t offset, MutableByteSpan destination) = 0;
  // Fails unless all reads so far have succeeded, and have returned bytes of one version of the file. It may block.
  virtual Result<> CheckReads() = 0;
};

// Makes `path` name `file` in each FileRange of this process, for as long as `file` has another owner.
void RegisterVirtualFile(const std::string& path, const std::shared_ptr<VirtualFile>& file);
// Returns null if `path` names none.
std::shared_ptr<VirtualFile> FindVirtualFile(const std::string& path);

// Returns the size of `range`. Fails unless it is inside a regular or virtual file.
Result<uint64_t> MeasureRange(const FileRange& range);

// A regular file, or the concatenation of ranges of such files, open for reading. Copies share one descriptor. A
// read fails if its file has changed since it was opened. Thread-safe.
class InputFile {
 public:
  static Result<InputFile> Open(const std::filesystem::path& path) { return OpenRange({path}); }
  static Result<InputFile> OpenRange(const FileRange& range) { return Concatenate({{ShareRanges({range})}}); }
  static Result<InputFile> Concatenate(std::span<const SharedRanges> lists);
  static InputFile FromBytes(std::string bytes);

  // Both offsets are limited to size().
  [[nodiscard]] InputFile Slice(uint64_t begin_offset, uint64_t end_offset) const;
  // Returns this file followed by `count` zeros. It must be neither a slice nor from bytes.
  [[nodiscard]] InputFile AppendZeros(uint64_t count) const;
  [[nodiscard]] uint64_t size() const { return size_; }
  // Fills all of `destination`.
  [[nodiscard]] Result<> ReadInto(uint64_t offset, MutableByteSpan destination) const;
  // Returns up to `max_size` bytes; fewer only at the end of the file.
  [[nodiscard]] Result<Buffer> ReadRange(uint64_t offset, uint64_t max_size) const;
  // The result is meaningless after a stop request.
  [[nodiscard]] Result<std::string> ComputeSha256(const std::stop_token& stop_token = {}) const;

 private:
  struct State;

  std::shared_ptr<State> state_;
  uint64_t begin_offset_ = 0;
  uint64_t size_ = 0;
};

// Returns the error for a file that ends inside its `element_name`, which declares an end at `end_offset`.
std::unexpected<Error> MakeTruncationError(const InputFile& file, std::string_view element_name, uint64_t end_offset);
// Returns the error for a file in which another starts at `offset`.
std::unexpected<Error> MakeConcatenationError(uint64_t offset);
// Returns the error for a file with encryption that a title cannot keep.
std::unexpected<Error> MakeEncryptionError();

}  // namespace stripecast
