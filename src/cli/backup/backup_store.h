#pragma once

#include <map>
#include <memory>
#include <string>

#include "media/demux/input_file.h"

namespace stripecast {

constexpr const char* kBackupDirectories[] = {"snapshots", "titles", "positions", "revocations"};

// Writes one object, which appears whole at Commit() or not at all. Not thread-safe.
class ObjectWriter {
 public:
  virtual ~ObjectWriter() = default;
  virtual void Write(std::string_view data) = 0;
  // Returns when the object is durable.
  virtual void Commit() = 0;
};

// An object that InputFile can open by `path` for the lifetime of this value.
struct OpenedObject {
  std::string path;
  std::shared_ptr<VirtualFile> remote_file;  // Null in a directory.
};

using ObjectSizes = std::map<std::string, uint64_t>;  // By key.

// The directory or S3 prefix that holds a library's backup. A key is "DIRECTORY/NAME". Every method blocks, and throws
// an error that names the object. Thread-safe.
class BackupStore {
 public:
  virtual ~BackupStore() = default;

  // Call it before the first write. In a directory, it waits for any other writer to exit, and then removes the partial
  // files of those that were killed.
  virtual void BeginWriting() {}
  // Returns whether BeginWriting has excluded other writers. A bucket has no lock.
  [[nodiscard]] virtual bool IsLocked() const { return false; }
  // Returns the objects in `directory`, which need not exist.
  virtual ObjectSizes ListObjects(const std::string& directory) = 0;
  virtual OpenedObject OpenObject(const std::string& key) = 0;
  // `estimated_size` sets the size of the parts of an upload.
  virtual std::unique_ptr<ObjectWriter> CreateObject(const std::string& key, uint64_t estimated_size) = 0;
  virtual void DeleteObject(const std::string& key) = 0;

  // Returns the objects of all kBackupDirectories.
  ObjectSizes ListAllObjects();
  std::string ReadObject(const std::string& key);
  void WriteObject(const std::string& key, std::string_view data);
};

// `location` is a directory or s3://BUCKET/PREFIX. See LoadS3Options for `s3_config_path`.
std::shared_ptr<BackupStore> OpenBackupStore(const std::string& location, const std::string& s3_config_path);

}  // namespace stripecast
