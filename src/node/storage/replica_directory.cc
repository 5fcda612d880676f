#include "node/storage/replica_directory.h"

#include <algorithm>

#include "base/task_completion.h"

namespace stripecast {
namespace {

constexpr uint64_t kMaxReserveBytes = uint64_t{1} << 30;
constexpr uint64_t kSmallDiskReserveDivisor = 10;

bool IsFlag(const ReplicaFile& file) {
  return file.kind == FileKind::kDamageFlag || file.kind == FileKind::kUnverifiedFlag;
}

}  // namespace

Result<> ClassifyWriteResult(Result<> result) {
  if (!result && result.error().code != ErrorCode::kResourceExhausted) result.error().code = ErrorCode::kInternal;
  return result;
}

Task<> ReplicaDirectory::CreateDirectory() {
  auto prepared = co_await CallAsync(&Disk::CreateDirectory, disk_, kReplicaDirectory);
  // The previous process may have ended between a rename and its sync.
  if (prepared) prepared = co_await CallAsync(&Disk::SyncDirectory, disk_, ".");
  if (prepared) prepared = co_await CallAsync(&Disk::SyncDirectory, disk_, kReplicaDirectory);
  co_return prepared;
}

Task<> ReplicaDirectory::LoadIndex() {
  auto created = co_await CreateDirectory();
  if (!created) co_return created;
  const auto entries = co_await CallAsync<std::vector<FileInfo>>(&Disk::ListDirectory, disk_, kReplicaDirectory);
  if (!entries) co_return ForwardError(entries);
  for (const FileInfo& entry : *entries) {
    if (const auto file = ReplicaFile::ParseName(entry.name)) SetFileSize(*file, entry.size);
  }
  co_return co_await RefreshSpace();
}

std::vector<ReplicaFile> ReplicaDirectory::ListFiles(ReplicaId id) const {
  std::vector<ReplicaFile> files;
  for (auto entry = file_sizes_.lower_bound({{id}}); entry != file_sizes_.end() && entry->first.key.id == id; ++entry) {
    files.push_back(entry->first);
  }
  return files;
}

Task<> ReplicaDirectory::RefreshSpace() {
  const auto space = co_await CallAsync<DiskSpace>(&Disk::GetSpace, disk_);
  if (!space) co_return ForwardError(space);
  space_ = *space;
  space_.free_bytes -= std::min({space_.free_bytes, kMaxReserveBytes, space_.total_bytes / kSmallDiskReserveDivisor});
  co_return {};
}

Task<> ReplicaDirectory::WriteFile(ReplicaFile file, uint64_t offset, Buffer data) {
  return ShieldFromCancellation(RunWrite(file, offset, std::move(data)));
}

Task<> ReplicaDirectory::RunWrite(ReplicaFile file, uint64_t offset, Buffer data) {
  const uint64_t old_size = file_sizes_[file];
  const uint64_t growth = std::max(old_size, offset + data.size()) - old_size;
  if (growth > space_.free_bytes) {
    co_return MakeError(ErrorCode::kResourceExhausted,
                        "the disk is full: {} bytes are needed and {} are free; delete titles or add a group", growth,
                        space_.free_bytes);
  }
  space_.free_bytes -= growth;
  SetFileSize(file, old_size + growth);
  const auto written = co_await CallAsync(&Disk::Write, disk_, file.GetPath(), offset, std::move(data));
  if (!HasFile(file)) co_await RemoveFile(file);  // The write may have undone a concurrent removal.
  co_return ClassifyWriteResult(written);
}

Task<> ReplicaDirectory::RepairFile(ReplicaFile file, uint64_t offset, Buffer data) {
  return ShieldFromCancellation(RunRepair(file, offset, std::move(data)));
}

Task<> ReplicaDirectory::RunRepair(ReplicaFile file, uint64_t offset, Buffer data) {
  const auto written = co_await CallAsync(&Disk::Write, disk_, file.GetPath(), offset, data);
  if (!written) co_return ClassifyWriteResult(written);
  if (!HasFile(file)) co_return co_await RemoveFile(file);  // The write has undone a concurrent removal.
  SetFileSize(file, std::max(file_sizes_[file], offset + data.size()));
  co_return co_await SyncFileAndName(file);
}

Task<> ReplicaDirectory::ShieldFromCancellation(Task<> operation) {
  return CallAsync(
      [&](Completion<> done) { operations_.AddTask(ReportCompletion(std::move(operation), std::move(done))); });
}

Task<> ReplicaDirectory::SyncFileAndName(ReplicaFile file) {
  auto synced = co_await CallAsync(&Disk::SyncFile, disk_, file.GetPath());
  if (synced) synced = co_await CallAsync(&Disk::SyncDirectory, disk_, kReplicaDirectory);
  co_return ClassifyWriteResult(synced);
}

Task<> ReplicaDirectory::CreateEmptyFile(ReplicaFile file) {
  auto created = co_await WriteFile(file, 0, Buffer());
  if (created) created = co_await SyncFileAndName(file);
  co_return created;
}

Task<> ReplicaDirectory::ReplaceFile(ReplicaFile file, Buffer data) {
  return ShieldFromCancellation(RunReplacement(file, std::move(data)));
}

Task<> ReplicaDirectory::RunReplacement(ReplicaFile file, Buffer data) {
  auto replaced = co_await CallAsync(stripecast::ReplaceFile, disk_, file.GetPath(), data);
  if (replaced) {
    SetFileSize(file, data.size());
  } else {  // Garbage collection sees only the files in the index.
    const ReplicaFile temporary_file{file.key, FileKind::kTemporaryManifest};
    co_await RemoveFile(temporary_file);
    if (!HasFile(file)) co_await RemoveFile(file);
  }
  co_return ClassifyWriteResult(replaced);
}

Task<> ReplicaDirectory::RenameFile(ReplicaFile old_file, ReplicaFile new_file) {
  return ShieldFromCancellation(RunRename(old_file, new_file));
}

Task<> ReplicaDirectory::RunRename(ReplicaFile old_file, ReplicaFile new_file) {
  const auto renamed = co_await CallAsync(&Disk::Rename, disk_, old_file.GetPath(), new_file.GetPath());
  if (!renamed) co_return ClassifyWriteResult(renamed);
  const auto synced = co_await CallAsync(&Disk::SyncDirectory, disk_, kReplicaDirectory);
  SetFileSize(new_file, EraseFromIndex(old_file));
  if (!synced) co_await RemoveFile(new_file);
  co_return ClassifyWriteResult(synced);
}

Task<> ReplicaDirectory::RemoveFile(ReplicaFile file) {
  EraseFromIndex(file);
  return CallAsync(&Disk::Remove, disk_, file.GetPath());
}

void ReplicaDirectory::SetFileSize(const ReplicaFile& file, uint64_t size) {
  if (IsFlag(file)) flags_.insert(file);
  stored_bytes_ += size - std::exchange(file_sizes_[file], size);
}

uint64_t ReplicaDirectory::EraseFromIndex(const ReplicaFile& file) {
  flags_.erase(file);
  const auto entry = file_sizes_.extract(file);
  const uint64_t size = entry ? entry.mapped() : 0;
  stored_bytes_ -= size;
  return size;
}

}  // namespace stripecast
