#include "media/input/input_file.h"

#include <unistd.h>

#include <cstring>

#include "base/sha256.h"

namespace stripecast {

Result<InputFile> InputFile::Open(const std::filesystem::path& path) {
  std::error_code error;
  InputFile input;
  if (!std::filesystem::is_regular_file(path, error) && !error) {
    return MakeError(ErrorCode::kInvalidArgument, "it is not a regular file");
  }
  input.size_ = std::filesystem::file_size(path, error);
  std::FILE* file = std::fopen(path.c_str(), "rbe");
  if (file == nullptr) return MakeError(ErrorCode::kInvalidArgument, "cannot open the file: {}", std::strerror(errno));
  input.file_.reset(file, std::fclose);
  return input;
}

Result<> InputFile::ReadInto(uint64_t offset, MutableByteSpan destination) const {
  while (!destination.empty()) {
    const ssize_t count =
        pread(fileno(file_.get()), destination.data(), destination.size(), static_cast<off_t>(offset));
    if (count <= 0) {
      return MakeError(ErrorCode::kInvalidArgument, "cannot read the file at byte {}: {}", offset,
                       count == 0 ? "it was truncated after it was opened" : std::strerror(errno));
    }
    offset += count;
    destination = destination.subspan(count);
  }
  return {};
}

Result<Buffer> InputFile::ReadRange(uint64_t offset, uint64_t max_size) const {
  Buffer buffer = Buffer::Allocate(std::min(max_size, size_ - std::min(offset, size_)));
  if (const Result<> read = ReadInto(offset, buffer.mutable_span()); !read) return ForwardError(read);
  return buffer;
}

Result<std::string> InputFile::ComputeSha256(const std::stop_token& stop_token) const {
  constexpr size_t kChunkSize = 256 << 10;
  Sha256 hash;
  for (uint64_t offset = 0; offset < size_ && !stop_token.stop_requested(); offset += kChunkSize) {
    const Result<Buffer> chunk = ReadRange(offset, kChunkSize);
    if (!chunk) return ForwardError(chunk);
    hash.Update(chunk->span());
  }
  return hash.FinishDigest();
}

std::unexpected<Error> MakeTruncationError(const InputFile& file, std::string_view element_name, uint64_t end_offset) {
  return MakeError(ErrorCode::kInvalidArgument, "the file is truncated: it has {} bytes, but its {} ends at byte {}",
                   file.size(), element_name, end_offset);
}

}  // namespace stripecast
