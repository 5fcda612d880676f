#pragma once

#include <cstdio>
#include <filesystem>
#include <memory>
#include <stop_token>

#include "base/buffer.h"
#include "base/result.h"

namespace stripecast {

// A regular file that is open for reading. Copies share the descriptor. Thread-safe.
class InputFile {
 public:
  static Result<InputFile> Open(const std::filesystem::path& path);

  [[nodiscard]] uint64_t size() const { return size_; }
  // Fills all of `destination`.
  [[nodiscard]] Result<> ReadInto(uint64_t offset, MutableByteSpan destination) const;
  // Returns up to `max_size` bytes; fewer only at the end of the file.
  [[nodiscard]] Result<Buffer> ReadRange(uint64_t offset, uint64_t max_size) const;
  // The result is meaningless after a stop request.
  [[nodiscard]] Result<std::string> ComputeSha256(const std::stop_token& stop_token = {}) const;

 private:
  std::shared_ptr<std::FILE> file_;
  uint64_t size_ = 0;
};

// Returns the error for a file that ends inside its `element_name`, which declares an end at `end_offset`.
std::unexpected<Error> MakeTruncationError(const InputFile& file, std::string_view element_name, uint64_t end_offset);

}  // namespace stripecast
