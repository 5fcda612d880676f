#include "io/disk/disk.h"

#include <filesystem>

namespace stripecast {

void Disk::WriteAndSync(const std::string& path, uint64_t offset, Buffer data, Completion<> done) {
  Write(path, offset, std::move(data), [this, path, done = std::move(done)](Result<> written) mutable {
    written ? SyncFile(path, std::move(done)) : done(std::move(written));
  });
}

void ReplaceFile(Disk& disk, const std::string& path, Buffer data, Completion<> done) {
  const std::string temporary_path = path + ".tmp";
  disk.Remove(temporary_path, [=, &disk, data = std::move(data), done = std::move(done)](Result<> removed) mutable {
    if (!removed) return done(std::move(removed));
    disk.WriteAndSync(temporary_path, 0, data, [=, &disk, done = std::move(done)](Result<> synced) mutable {
      if (!synced) return done(std::move(synced));
      disk.Rename(temporary_path, path, [=, &disk, done = std::move(done)](Result<> renamed) mutable {
        if (!renamed) return done(std::move(renamed));
        const std::string directory = std::filesystem::path(path).parent_path();
        disk.SyncDirectory(directory.empty() ? "." : directory, std::move(done));
      });
    });
  });
}

}  // namespace stripecast
