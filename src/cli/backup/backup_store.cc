#include "cli/backup/backup_store.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/exceptions.h"
#include "cli/backup/s3_access.h"
#include "cli/backup/s3_store.h"
#include "cli/config/files.h"

namespace stripecast {
namespace {

namespace fs = std::filesystem;

class FileWriter final : public ObjectWriter {
 public:
  // A backup names accounts, so only its owner may read it.
  explicit FileWriter(const fs::path& path) : file_(path, kSecretFileMode) {}
  void Write(std::string_view data) override { file_.Write(data); }
  void Commit() override { file_.Commit(); }

 private:
  AtomicFile file_;
};

// Also makes the new entries durable.
void CreateDirectory(const fs::path& directory) {
  if (fs::is_directory(directory)) return;
  CreateDirectory(directory.parent_path());
  std::error_code error;
  fs::create_directory(directory, error);
  if (error) ThrowError("cannot create the directory {}: {}", directory.string(), error.message());
  if (fsync(FileDescriptor(directory.parent_path(), O_RDONLY).get()) != 0)
    ThrowSystemError("cannot create the directory {}", directory.string());
}

class DirectoryStore final : public BackupStore {
 public:
  explicit DirectoryStore(const fs::path& root) : root_(fs::absolute(root)) {}

  void BeginWriting() override {
    CreateDirectory(root_);
    lock_.emplace(root_);
    for (const std::string directory : kBackupDirectories) {
      for (const auto& [key, size] : ListObjects(directory)) {
        if (key.starts_with(directory + "/.stripecast-") && key.ends_with(".tmp")) DeleteObject(key);
      }
    }
  }

  [[nodiscard]] bool IsLocked() const override { return lock_.has_value(); }

  ObjectSizes ListObjects(const std::string& directory) override {
    ObjectSizes sizes;
    if (!fs::exists(root_ / directory)) return sizes;
    for (const fs::directory_entry& entry : fs::directory_iterator(root_ / directory)) {
      if (std::error_code ignored; entry.is_directory(ignored)) continue;
      std::error_code error;  // A temporary file may have been renamed since.
      const uint64_t size = entry.file_size(error);
      if (error && error != std::errc::no_such_file_or_directory)
        ThrowError("cannot read the size of {}: {}", entry.path().string(), error.message());
      if (!error) sizes[directory + "/" + entry.path().filename().string()] = size;
    }
    return sizes;
  }

  OpenedObject OpenObject(const std::string& key) override { return {root_ / key}; }

  std::unique_ptr<ObjectWriter> CreateObject(const std::string& key, uint64_t /*estimated_size*/) override {
    CreateDirectory((root_ / key).parent_path());
    return std::make_unique<FileWriter>(root_ / key);
  }

  void DeleteObject(const std::string& key) override { fs::remove(root_ / key); }

 private:
  fs::path root_;
  std::optional<DirectoryLock> lock_;
};

}  // namespace

ObjectSizes BackupStore::ListAllObjects() {
  ObjectSizes sizes;
  for (const char* directory : kBackupDirectories) sizes.merge(ListObjects(directory));
  return sizes;
}

std::string BackupStore::ReadObject(const std::string& key) {
  const OpenedObject object = OpenObject(key);
  const Result<InputFile> file = InputFile::Open(object.path);
  const Result<Buffer> bytes = file ? file->ReadRange(0, file->size()) : ForwardError(file);
  if (!bytes) ThrowError("{}: {}", object.path, bytes.error().message);
  return std::string(AsText(bytes->span()));
}

void BackupStore::WriteObject(const std::string& key, std::string_view data) {
  const std::unique_ptr<ObjectWriter> writer = CreateObject(key, data.size());
  writer->Write(data);
  writer->Commit();
}

std::shared_ptr<BackupStore> OpenBackupStore(const std::string& location, const std::string& s3_config_path) {
  if (location.starts_with(kS3Scheme)) return OpenS3Store(S3Location(location), LoadS3Options(s3_config_path));
  if (location.contains("://") || location.starts_with("s3:"))
    ThrowError("{} is neither a directory nor s3://BUCKET/PREFIX", location);
  return std::make_shared<DirectoryStore>(location);
}

}  // namespace stripecast
