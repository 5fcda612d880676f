#include "io/disk/system_disk.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <map>

#include "io/disk/file_reader.h"

namespace stripecast {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMinBulkWriteLength = size_t{256} << 10;
constexpr size_t kMaxBulkWorkerCount = 4;
constexpr size_t kMaxWorkerCount = 24;

Result<std::shared_ptr<const File>> WriteRange(const fs::path& path, uint64_t offset, ByteSpan data) {
  auto file = File::Open(path, O_WRONLY | O_CREAT);
  if (!file) return ForwardError(file);
  if (const auto written = (*file)->Write(offset, data); !written) return ForwardError(written);
  // Starting writeback now keeps the final sync from saturating the device for seconds.
  if (data.size() >= kMinBulkWriteLength) {
    sync_file_range((*file)->descriptor(), static_cast<off_t>(offset), std::ssize(data), SYNC_FILE_RANGE_WRITE);
  }
  return file;
}

Result<> SyncEntries(const fs::path& directory) {
  const auto file = File::Open(directory, O_RDONLY | O_DIRECTORY);
  return file ? (*file)->SyncAll() : ForwardError(file);
}

Result<std::vector<FileInfo>> ListFiles(const fs::path& directory) {
  std::vector<FileInfo> files;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); entry != fs::directory_iterator(); entry.increment(error)) {
    struct stat status{};
    if (stat(entry->path().c_str(), &status) != 0 && errno != ENOENT) return MakeFileError("stat", entry->path());
    if (S_ISREG(status.st_mode)) files.push_back({entry->path().filename(), static_cast<uint64_t>(status.st_size)});
  }
  if (error) return MakeFileError("list", directory, error);
  std::ranges::sort(files, {}, &FileInfo::name);
  return files;
}

WallTime ToWallTime(const statx_timestamp& time) {
  return WallTime(std::chrono::seconds(time.tv_sec) + std::chrono::floor<Duration>(time.tv_nsec * 1ns));
}

Result<FileStatus> ReadFileStatus(const fs::path& path) {
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME | STATX_CTIME, &status) != 0) {
    return MakeFileError("stat", path);
  }
  const bool has_birth_time = (status.stx_mask & STATX_BTIME) != 0;
  return FileStatus{status.stx_ino, has_birth_time ? ToWallTime(status.stx_btime) : WallTime(),
                    ToWallTime(status.stx_ctime)};
}

// Reads, bulk writes and all other operations have separate workers, so that a log append and its sync never wait in a
// queue behind media data.
class SystemDisk final : public Disk {
 public:
  SystemDisk(EventLoop& loop, IoThreads& threads, const fs::path& directory, std::shared_ptr<const File> lock)
      : loop_(loop), directory_(directory), lock_(std::move(lock)), reader_(loop, threads, directory) {}

  void Read(const std::string& path, uint64_t offset, size_t length, Completion<DiskRead> done) override {
    reader_.Read(path, offset, length, std::move(done));
  }

  void ReadFile(const std::string& path, Completion<Buffer> done) override {
    Submit(workers_, std::move(done), [path = directory_ / path] {
      const auto file = File::Open(path, O_RDONLY);
      return file ? (*file)->ReadAll() : ForwardError(file);
    });
  }

  void GetFileStatus(const std::string& path, Completion<FileStatus> done) override {
    Submit(workers_, std::move(done), [path = directory_ / path] { return ReadFileStatus(path); });
  }

  void EvictFile(const std::string& path, Completion<> done) override {
    reader_.InvalidatePath(path);
    Submit(bulk_workers_, std::move(done), [path = directory_ / path]() -> Result<> {
      const auto file = File::Open(path, O_RDONLY);
      if (!file) return ForwardError(file);
      const int error = posix_fadvise((*file)->descriptor(), 0, 0, POSIX_FADV_DONTNEED);
      return error == 0 ? Result<>() : MakeFileError("evict", path, {error, std::generic_category()});
    });
  }

  void Write(const std::string& path, uint64_t offset, Buffer data, Completion<> done) override {
    Completion<std::shared_ptr<const File>> retain_file =
        [this, path, done = std::move(done)](Result<std::shared_ptr<const File>> file) mutable {
          if (!file) return done(ForwardError(file));
          unsynced_files_[path] = std::move(*file);
          done({});
        };
    Submit(data.size() >= kMinBulkWriteLength ? bulk_workers_ : workers_, std::move(retain_file),
           [path = directory_ / path, offset, data] { return WriteRange(path, offset, data.span()); });
  }

  void SyncFile(const std::string& path, Completion<> done) override {
    Submit(workers_, std::move(done), [path = directory_ / path, retained_file = unsynced_files_.extract(path)] {
      const auto file = File::Open(path, O_RDONLY);
      return file ? (*file)->SyncData() : ForwardError(file);
    });
  }

  // One job halves the thread switches of a log's commit.
  void WriteAndSync(const std::string& path, uint64_t offset, Buffer data, Completion<> done) override {
    if (data.size() >= kMinBulkWriteLength) return Disk::WriteAndSync(path, offset, std::move(data), std::move(done));
    Submit(workers_, std::move(done),
           [path = directory_ / path, offset, data, retained_file = unsynced_files_.extract(path)] {
             const auto file = WriteRange(path, offset, data.span());
             return file ? (*file)->SyncData() : ForwardError(file);
           });
  }

  void Rename(const std::string& old_path, const std::string& new_path, Completion<> done) override {
    Submit(workers_, InvalidatePath(old_path, InvalidatePath(new_path, std::move(done))),
           [source = directory_ / old_path, target = directory_ / new_path] {
             return rename(source.c_str(), target.c_str()) == 0 ? Result<>() : MakeFileError("rename", source);
           });
  }

  void Remove(const std::string& path, Completion<> done) override {
    Submit(workers_, InvalidatePath(path, std::move(done)), [path = directory_ / path] {
      return remove(path.c_str()) == 0 || errno == ENOENT ? Result<>() : MakeFileError("remove", path);
    });
  }

  void CreateDirectory(const std::string& path, Completion<> done) override {
    Submit(workers_, std::move(done), [path = directory_ / path] {
      return mkdir(path.c_str(), 0750) == 0 || errno == EEXIST ? Result<>() : MakeFileError("create", path);
    });
  }

  void SyncDirectory(const std::string& path, Completion<> done) override {
    Submit(workers_, std::move(done), [path = directory_ / path] { return SyncEntries(path); });
  }

  void ListDirectory(const std::string& path, Completion<std::vector<FileInfo>> done) override {
    Submit(workers_, std::move(done), [path = directory_ / path] { return ListFiles(path); });
  }

  void GetSpace(Completion<DiskSpace> done) override {
    Submit(workers_, std::move(done), [this]() -> Result<DiskSpace> {
      std::error_code error;
      const fs::space_info space = fs::space(directory_, error);
      if (error) return MakeFileError("get the free space of", directory_, error);
      return DiskSpace{space.capacity, space.available};
    });
  }

 private:
  template <typename T, typename Operation>
  void Submit(WorkerPool& workers, Completion<T> done, Operation operation) {
    workers.Submit([this, done = std::move(done), operation = std::move(operation)]() mutable {
      PostResult(loop_, Completion<T>(lifetime_.Bind(std::move(done))), operation());
    });
  }

  // Closes the descriptors of `path` now, so that the worker frees the file's blocks, and again before `done`.
  Completion<> InvalidatePath(const std::string& path, Completion<> done) {
    reader_.InvalidatePath(path);
    unsynced_files_.erase(path);
    return [this, path, done = std::move(done)](Result<> result) mutable {
      reader_.InvalidatePath(path);
      unsynced_files_.erase(path);
      done(std::move(result));
    };
  }

  EventLoop& loop_;
  fs::path directory_;
  std::shared_ptr<const File> lock_;
  FileReader reader_;
  // Linux keeps a writeback error in the file's inode, which it may evict once no descriptor is open. A sync would then
  // succeed although the data is lost.
  std::map<std::string, std::shared_ptr<const File>> unsynced_files_;
  Lifetime lifetime_;
  WorkerPool bulk_workers_{kMaxBulkWorkerCount};
  WorkerPool workers_{kMaxWorkerCount};
};

// Also creates the missing ancestors, and syncs each new name.
Result<> CreateDurableDirectory(const fs::path& path) {
  std::error_code error;
  if (fs::exists(path, error) || !path.has_relative_path()) return {};
  if (auto created = CreateDurableDirectory(path.parent_path()); !created) return created;
  fs::create_directory(path, error);
  return error ? MakeFileError("create", path, error) : SyncEntries(path.parent_path());
}

}  // namespace

Result<std::unique_ptr<Disk>> OpenSystemDisk(EventLoop& loop, IoThreads& threads, const std::string& directory) {
  std::error_code error;
  const fs::path path = fs::absolute(directory, error);
  if (error) return MakeFileError("open", directory, error);
  if (const auto created = CreateDurableDirectory(path); !created) return ForwardError(created);
  auto lock = File::Open(path, O_RDONLY | O_DIRECTORY);
  if (!lock) return ForwardError(lock);
  if (flock((*lock)->descriptor(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return MakeFileError("lock", path);
    return MakeError(ErrorCode::kFailedPrecondition, "the data directory \"{}\" is in use by another process",
                     directory);
  }
  return std::make_unique<SystemDisk>(loop, threads, path, std::move(*lock));
}

}  // namespace stripecast
