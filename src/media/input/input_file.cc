#include "media/input/input_file.h"

#include <unistd.h>

#include <cstdio>
#include <cstring>
#include <map>
#include <mutex>

#include "base/sha256.h"

namespace stripecast {

struct InputFile::State {
  // Only the last file stays open, because a package can have more segments than a process has descriptors.
  Result<std::shared_ptr<std::FILE>> OpenFile(const std::filesystem::path& path) {
    const std::lock_guard lock(mutex);
    if (open_file && open_path.native() == path.native()) return open_file;
    std::FILE* file = std::fopen(path.c_str(), "rbe");
    if (file == nullptr)
      return MakeError(ErrorCode::kInvalidArgument, "cannot open the file: {}", std::strerror(errno));
    open_file.reset(file, std::fclose);
    open_path = path;
    return open_file;
  }

  std::map<uint64_t, FileRange> ranges;  // By end offset in the concatenation. Each has a size.
  std::mutex mutex;
  std::filesystem::path open_path;
  std::shared_ptr<std::FILE> open_file;
};

Result<InputFile> InputFile::Concatenate(std::span<const FileRange> ranges) {
  InputFile input;
  input.state_ = std::make_shared<State>();
  for (const auto& [path, offset, size] : ranges) {
    std::error_code error;
    if (!std::filesystem::is_regular_file(path, error) && !error) {
      return MakeError(ErrorCode::kInvalidArgument, "it is not a regular file");
    }
    if (const auto opened = input.state_->OpenFile(path); !opened) return ForwardError(opened);
    const uint64_t file_size = std::filesystem::file_size(path, error);
    if (offset > file_size || size > file_size - offset) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "{} is truncated: it has {} bytes, but a segment of {} bytes starts at byte {}", path.string(),
                       file_size, size.value_or(0), offset);
    }
    const uint64_t range_size = size.value_or(file_size - offset);
    input.state_->ranges.try_emplace(input.size_ += range_size, FileRange{path, offset, range_size});
  }
  return input;
}

InputFile InputFile::Slice(uint64_t begin_offset, uint64_t end_offset) const {
  InputFile slice = *this;
  end_offset = std::min(end_offset, size_);
  slice.size_ = end_offset - std::min(begin_offset, end_offset);
  slice.begin_offset_ += end_offset - slice.size_;
  return slice;
}

Result<> InputFile::ReadInto(uint64_t offset, MutableByteSpan destination) const {
  if (offset + destination.size() > size_)
    return MakeTruncationError(*this, "last element", offset + destination.size());
  while (!destination.empty()) {
    const auto& [end_offset, range] = *state_->ranges.upper_bound(begin_offset_ + offset);
    const auto file = state_->OpenFile(range.path);
    if (!file) return ForwardError(file);
    const uint64_t remaining_size = end_offset - begin_offset_ - offset;
    const ssize_t count = pread(fileno(file->get()), destination.data(), std::min(destination.size(), remaining_size),
                                static_cast<off_t>(range.offset + *range.size - remaining_size));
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

std::unexpected<Error> MakeConcatenationError(uint64_t offset) {
  return MakeError(ErrorCode::kInvalidArgument,
                   "the file has a second header at byte {}, so it is several files joined; split it there, or join "
                   "them with a muxer",
                   offset);
}

}  // namespace stripecast
