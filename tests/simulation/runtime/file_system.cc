#include "tests/simulation/runtime/file_system.h"

#include <algorithm>

namespace stripecast {
namespace {

constexpr size_t kSectorLength = 512;

std::string GetParent(const std::string& path) { return path.contains('/') ? path.substr(0, path.rfind('/')) : "."; }

Result<> MakeReadOnlyError(const std::string& path) {
  return MakeError(ErrorCode::kDataLoss, "cannot write \"{}\": Read-only file system", path);
}

void WriteAt(std::string& file, uint64_t offset, std::string_view data) {
  file.resize(std::max(file.size(), offset + data.size()));
  file.replace(offset, data.size(), data);
}

// Applies none, all or some sectors of a write. The file's size may cover sectors that were lost.
void ApplyTornWrite(std::string& file, uint64_t offset, std::string_view data, Random& random) {
  if (random.DrawBoolean()) return;
  if (random.DrawBoolean()) return WriteAt(file, offset, data);
  if (random.DrawBoolean()) WriteAt(file, offset + data.size(), {});
  while (!data.empty()) {
    const std::string_view sector = data.substr(0, kSectorLength - (offset % kSectorLength));
    if (random.DrawBoolean()) WriteAt(file, offset, sector);
    offset += sector.size();
    data.remove_prefix(sector.size());
  }
}

}  // namespace

Result<ByteSpan> SimulatedFileSystem::ReadFile(const std::string& path) const {
  const auto inode = FindInode(path);
  if (!inode) return ForwardError(inode);
  if (!(*inode)->is_readable) return MakeError(ErrorCode::kDataLoss, "cannot read \"{}\": I/O error", path);
  return AsBytes((*inode)->data);
}

Result<FileStatus> SimulatedFileSystem::GetFileStatus(const std::string& path) const {
  const auto inode = FindInode(path);
  if (!inode) return ForwardError(inode);
  return (*inode)->status;
}

Result<> SimulatedFileSystem::Write(const std::string& path, uint64_t offset, ByteSpan data, WallTime now) {
  if (is_read_only_) return MakeReadOnlyError(path);
  if (!names_.contains(path)) {
    if (auto created = ChangeNames(GetParent(path), {{path, std::make_shared<Inode>()}}); !created) return created;
    names_.at(path)->status = names_.at(path)->synced_status = {.birth_time = now, .change_time = now};
  }
  Inode& inode = *names_.at(path);
  if (offset == 0) inode.is_readable = true;
  const uint64_t max_size = std::max(offset, inode.data.size() + GetSpace().free_bytes);
  const std::string_view written = AsText(data).substr(0, max_size - offset);
  if (!written.empty()) {
    WriteAt(inode.data, offset, written);
    inode.unsynced_writes.emplace_back(offset, written);
    inode.status.change_time = now;
  }
  if (written.size() == data.size()) return {};
  return MakeError(ErrorCode::kResourceExhausted, "cannot write \"{}\": No space left on device", path);
}

Result<> SimulatedFileSystem::SyncFile(const std::string& path) {
  const auto inode = FindInode(path);
  if (!inode) return ForwardError(inode);
  for (const auto& [offset, data] : std::exchange((*inode)->unsynced_writes, {}))
    WriteAt((*inode)->synced_data, offset, data);
  (*inode)->synced_status = (*inode)->status;
  return {};
}

Result<> SimulatedFileSystem::Rename(const std::string& old_path, const std::string& new_path) {
  const auto inode = FindInode(old_path);
  if (!inode) return ForwardError(inode);
  return ChangeNames(GetParent(new_path), {{new_path, *inode}, {old_path, nullptr}});
}

Result<> SimulatedFileSystem::Remove(const std::string& path) {
  return names_.contains(path) ? ChangeNames(GetParent(path), {{path, nullptr}}) : Result<>();
}

Result<> SimulatedFileSystem::CreateDirectory(const std::string& path) {
  return names_.contains(path) ? Result<>() : ChangeNames(GetParent(path), {{path, std::make_shared<Inode>(true)}});
}

Result<> SimulatedFileSystem::SyncDirectory(const std::string& path) {
  if (const auto inode = FindInode(path); !inode) return ForwardError(inode);
  for (const NameMap& change : std::exchange(unsynced_changes_[path], {})) ApplyChange(change, synced_names_);
  return {};
}

Result<std::vector<FileInfo>> SimulatedFileSystem::ListDirectory(const std::string& path) const {
  if (const auto inode = FindInode(path); !inode) return ForwardError(inode);
  std::vector<FileInfo> files;
  for (const auto& [name, inode] : names_) {
    if (!inode->is_directory && GetParent(name) == path)
      files.push_back({name.substr(name.rfind('/') + 1), inode->data.size()});
  }
  return files;
}

DiskSpace SimulatedFileSystem::GetSpace() const {
  uint64_t used_bytes = 0;
  for (const auto& [name, inode] : names_) used_bytes += inode->data.size();
  return {capacity_, capacity_ - std::min(capacity_, used_bytes)};
}

void SimulatedFileSystem::CorruptByte(const std::string& path, uint64_t offset) {
  Inode& inode = *names_.at(path);
  inode.data.at(offset) ^= 1;
  was_corrupted_ = true;
  if (offset < inode.synced_data.size()) inode.synced_data[offset] ^= 1;
}

void SimulatedFileSystem::LoseUnsyncedData(Random& random) {
  for (auto& [directory, changes] : std::exchange(unsynced_changes_, {})) {
    changes.resize(random.DrawInteger(0, changes.size()));
    for (const NameMap& change : changes) ApplyChange(change, synced_names_);
  }
  std::erase_if(synced_names_, [this](const auto& entry) { return !synced_names_.contains(GetParent(entry.first)); });
  names_ = synced_names_;
  for (const auto& [name, inode] : names_) {
    for (const auto& [offset, data] : std::exchange(inode->unsynced_writes, {}))
      ApplyTornWrite(inode->synced_data, offset, data, random);
    inode->data = inode->synced_data;
    inode->status = inode->synced_status;
  }
}

SimulatedFileSystem SimulatedFileSystem::CreateSnapshot() const {
  SimulatedFileSystem snapshot;
  for (const auto& [name, inode] : names_)
    snapshot.names_[name] =
        std::make_shared<Inode>(inode->is_directory, inode->data, inode->data, inode->status, inode->status);
  snapshot.synced_names_ = snapshot.names_;
  return snapshot;
}

SimulatedFileSystem SimulatedFileSystem::CopyFiles(WallTime now) const {
  SimulatedFileSystem copy = CreateSnapshot();
  for (const auto& [name, inode] : copy.names_) {
    inode->status = inode->synced_status = {.birth_time = now, .change_time = now};
  }
  return copy;
}

Result<std::shared_ptr<SimulatedFileSystem::Inode>> SimulatedFileSystem::FindInode(const std::string& path) const {
  if (const auto entry = names_.find(path); entry != names_.end()) return entry->second;
  return MakeError(ErrorCode::kNotFound, "cannot open \"{}\": No such file or directory", path);
}

Result<> SimulatedFileSystem::ChangeNames(const std::string& directory, NameMap change) {
  if (is_read_only_) return MakeReadOnlyError(directory);
  if (const auto inode = FindInode(directory); !inode) return ForwardError(inode);
  ApplyChange(change, names_);
  unsynced_changes_[directory].push_back(std::move(change));
  return {};
}

void SimulatedFileSystem::ApplyChange(const NameMap& change, NameMap& names) {
  for (const auto& [name, inode] : change) {
    names.erase(name);
    if (inode) names.emplace(name, inode);
  }
}

}  // namespace stripecast
