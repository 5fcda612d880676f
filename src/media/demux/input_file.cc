#include "media/demux/input_file.h"

#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <cstring>
#include <map>
#include <mutex>

#include "base/sha256.h"
#include "media/demux/local_file_version.h"

namespace stripecast {
namespace {

std::mutex virtual_file_mutex;
std::map<std::string, std::weak_ptr<VirtualFile>> virtual_files;  // By path.

// The version of a virtual file has only its size.
Result<LocalFileVersion> ReadFileVersion(const std::string& path) {
  struct stat status{};
  if (const auto file = FindVirtualFile(path)) {
    if (const Result<> opened = file->GetStatus(); !opened) return ForwardError(opened);
    status.st_size = static_cast<off_t>(file->size());
  } else if (stat(path.c_str(), &status) != 0) {
    return MakeError(ErrorCode::kInvalidArgument, "cannot open the file: {}", std::strerror(errno));
  } else if (!S_ISREG(status.st_mode)) {
    return MakeError(ErrorCode::kInvalidArgument, "it is not a regular file");
  }
  return LocalFileVersion(status);
}

Result<uint64_t> MeasureRangeInFile(const FileRange& range, uint64_t file_size) {
  if (range.offset > file_size || range.size > file_size - range.offset) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{} is truncated: it has {} bytes, but a segment of {} bytes starts at byte {}", range.path,
                     file_size, range.size.value_or(0), range.offset);
  }
  return range.size.value_or(file_size - range.offset);
}

}  // namespace

void RegisterVirtualFile(const std::string& path, const std::shared_ptr<VirtualFile>& file) {
  const std::lock_guard lock(virtual_file_mutex);
  virtual_files[path] = file;
}

std::shared_ptr<VirtualFile> FindVirtualFile(const std::string& path) {
  const std::lock_guard lock(virtual_file_mutex);
  const auto entry = virtual_files.find(path);
  return entry == virtual_files.end() ? nullptr : entry->second.lock();
}

struct InputFile::State {
  // Only the last file stays open, because a package can have more segments than a process has descriptors.
  Result<std::shared_ptr<std::FILE>> OpenFile(const std::string& path) {
    const std::lock_guard lock(mutex);
    if (open_file && open_path == path) return open_file;
    std::FILE* file = std::fopen(path.c_str(), "rbe");
    if (file == nullptr)
      return MakeError(ErrorCode::kInvalidArgument, "cannot open the file: {}", std::strerror(errno));
    open_file.reset(file, std::fclose);
    open_path = path;
    return open_file;
  }

  Result<> ReadFile(const std::string& path, const LocalFileVersion& version, uint64_t offset,
                    MutableByteSpan destination) {
    const auto file = OpenFile(path);
    if (!file) return ForwardError(file);
    while (!destination.empty()) {
      const ssize_t count =
          pread(fileno(file->get()), destination.data(), destination.size(), static_cast<off_t>(offset));
      if (count <= 0) {
        return MakeError(ErrorCode::kInvalidArgument, "{}",
                         count == 0 ? "it was truncated after it was opened" : std::strerror(errno));
      }
      offset += count;
      destination = destination.subspan(count);
    }
    // A write sets the file's time before it changes the content, so this order misses none that the read has seen.
    struct stat status{};
    if (fstat(fileno(file->get()), &status) != 0)
      return MakeError(ErrorCode::kInvalidArgument, "{}", std::strerror(errno));
    if (LocalFileVersion(status) != version) return MakeChangedFileError();
    return {};
  }

  struct LocatedRange {
    uint64_t end_offset = 0;  // In the concatenation.
    const FileRange* range = nullptr;
    std::shared_ptr<VirtualFile> virtual_file;  // Null for a regular file.
    LocalFileVersion version;
  };

  std::vector<SharedRanges> lists;
  std::vector<LocatedRange> ranges;  // Refers to `lists`.
  std::string bytes;                 // The content, if there are no ranges.
  std::mutex mutex;
  std::string open_path;
  std::shared_ptr<std::FILE> open_file;
};

Result<uint64_t> MeasureRange(const FileRange& range) {
  const Result<LocalFileVersion> version = ReadFileVersion(range.path);
  return version ? MeasureRangeInFile(range, version->size) : ForwardError(version);
}

Result<InputFile> InputFile::Concatenate(std::span<const SharedRanges> lists) {
  InputFile input;
  input.state_ = std::make_shared<State>();
  input.state_->lists.assign(lists.begin(), lists.end());
  for (const SharedRanges& list : lists) {
    for (const FileRange& range : *list) {
      const Result<LocalFileVersion> version = ReadFileVersion(range.path);
      const Result<uint64_t> size = version ? MeasureRangeInFile(range, version->size) : ForwardError(version);
      if (!size) return ForwardError(size);
      input.state_->ranges.push_back({input.size_ += *size, &range, FindVirtualFile(range.path), *version});
      if (input.state_->ranges.back().virtual_file) continue;
      if (const auto opened = input.state_->OpenFile(range.path); !opened) return ForwardError(opened);
    }
  }
  return input;
}

InputFile InputFile::FromBytes(std::string bytes) {
  InputFile input;
  input.size_ = bytes.size();
  input.state_ = std::make_shared<State>();
  input.state_->bytes = std::move(bytes);
  return input;
}

InputFile InputFile::Slice(uint64_t begin_offset, uint64_t end_offset) const {
  InputFile slice = *this;
  end_offset = std::min(end_offset, size_);
  slice.size_ = end_offset - std::min(begin_offset, end_offset);
  slice.begin_offset_ += end_offset - slice.size_;
  return slice;
}

InputFile InputFile::AppendZeros(uint64_t count) const {
  InputFile padded = *this;
  padded.size_ += count;
  return padded;
}

Result<> InputFile::ReadInto(uint64_t offset, MutableByteSpan destination) const {
  if (offset + destination.size() > size_)
    return MakeTruncationError(*this, "last element", offset + destination.size());
  if (!destination.empty() && state_->ranges.empty()) {
    std::ranges::copy(AsBytes(state_->bytes).subspan(begin_offset_ + offset, destination.size()), destination.begin());
    return {};
  }
  while (!destination.empty()) {
    const uint64_t position = begin_offset_ + offset;
    const auto located = std::ranges::upper_bound(state_->ranges, position, {}, &State::LocatedRange::end_offset);
    if (located == state_->ranges.end()) {
      std::ranges::fill(destination, 0);
      break;
    }
    const uint64_t range_position = position - (located == state_->ranges.begin() ? 0 : located[-1].end_offset);
    const uint64_t count = std::min(destination.size(), located->end_offset - position);
    const uint64_t file_offset = located->range->offset + range_position;
    const Result<> read = located->virtual_file ? located->virtual_file->ReadInto(file_offset, destination.first(count))
                                                : state_->ReadFile(located->range->path, located->version, file_offset,
                                                                   destination.first(count));
    if (!read)
      return MakeError(ErrorCode::kInvalidArgument, "cannot read the file at byte {}: {}", offset,
                       read.error().message);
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

std::unexpected<Error> MakeEncryptionError() {
  return MakeError(ErrorCode::kInvalidArgument,
                   "the file is encrypted or scrambled; ingest the clear source, or fragmented MP4 with CENC");
}

}  // namespace stripecast
