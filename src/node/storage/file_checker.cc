#include "node/storage/file_checker.h"

#include <spdlog/spdlog.h>

#include "io/loop_tasks.h"
#include "node/membership/membership_files.h"

namespace stripecast {
namespace {

constexpr size_t kMaxConcurrentManifestCount = 4;
constexpr Duration kMinCheckInterval = 5s;
// Keeps the listings below about 1% of a core.
constexpr Duration kCheckIntervalPerFile = 1ms;
constexpr Duration kRetryDelay = 1s;

using FileSizes = std::vector<std::pair<ReplicaFile, uint64_t>>;

Task<FileChecker::ShortFiles> FindShortFiles(EventLoop& loop, FileSizes expected, std::vector<FileInfo> entries) {
  return ComputeOnWorker(
      loop, [expected = std::move(expected), entries = std::move(entries)]() -> Result<FileChecker::ShortFiles> {
        FileChecker::ShortFiles files;
        for (const auto& [file, size] : expected) {
          const std::string name = file.GetPath().substr(std::strlen(kReplicaDirectory) + 1);
          const auto entry = std::ranges::lower_bound(entries, name, {}, &FileInfo::name);
          if (entry == entries.end() || entry->name != name) {
            files.emplace(file, std::nullopt);
          } else if (entry->size < size) {
            files.emplace(file, entry->size);
          }
        }
        return files;
      });
}

}  // namespace

FileChecker::FileChecker(const StorageContext& context)
    : context_(context), manifest_limit_(context.loop, kMaxConcurrentManifestCount) {
  tasks_.AddTask(CheckPeriodically());
}

Task<> FileChecker::CheckPeriodically() {
  std::vector<ReplicaKey> keys;
  for (const auto& [file, size] : context_.directory.file_sizes()) {
    if (file.kind == FileKind::kManifest && context_.store.CheckKey(file.key)) keys.push_back(file.key);
  }
  TaskGroup checks;
  for (const ReplicaKey key : keys) {
    auto permit = co_await manifest_limit_.Acquire();
    checks.AddTask(CheckLengths(key, std::move(*permit)));
  }
  co_await checks.WaitForResult();
  has_checked_manifests_ = true;
  while (true) {
    const Duration interval = kMinCheckInterval + (kCheckIntervalPerFile * std::ssize(context_.directory.file_sizes()));
    co_await SleepFor(context_.loop, interval);
    const auto checked = co_await CheckDirectory();
    if (!checked) spdlog::debug("cannot check the replica files: {}", checked.error().message);
  }
}

Task<> FileChecker::CheckLengths(ReplicaKey key, [[maybe_unused]] Permit permit) {
  auto manifest = co_await context_.store.ReadManifest(key);
  while (!manifest && manifest.error().code == ErrorCode::kUnavailable) {
    co_await SleepFor(context_.loop, kRetryDelay);
    manifest = co_await context_.store.ReadManifest(key);
  }
  Result<ReplicaHandle> layout = nullptr;
  if (manifest) layout = co_await context_.store.ComputeLayout(key, *manifest);
  bool is_intact = manifest && layout;
  const auto& sizes = context_.directory.file_sizes();
  for (uint32_t layer = 0; is_intact && layer < (*layout)->layer_lengths.size(); ++layer) {
    const auto entry = sizes.find(GetLayerFile(key, layer));
    is_intact = entry == sizes.end() || entry->second >= (*layout)->layer_lengths[layer];
  }
  if (!is_intact) context_.store.ReportDamage(key.id, std::nullopt);
  co_return {};
}

Task<> FileChecker::CheckDirectory() {
  FileSizes expected;
  std::ranges::copy_if(context_.directory.file_sizes(), std::back_inserter(expected), [](const auto& entry) {
    return entry.first.kind == FileKind::kLayer || entry.first.kind == FileKind::kManifest;
  });
  Disk& disk = context_.node.disk;
  auto entries = co_await CallAsync<std::vector<FileInfo>>(&Disk::ListDirectory, disk, kReplicaDirectory);
  if (!entries && entries.error().code == ErrorCode::kNotFound) {
    // The directory is also absent from the file system below a disk that was unmounted.
    auto created =
        co_await CallAsync(CheckIdentity, disk, context_.node.keys.cluster_id, context_.membership.GetNodeId());
    if (created) created = co_await context_.directory.CreateDirectory();
    if (!created) co_return created;
    spdlog::error("the directory \"{}\" has disappeared; its files will be recreated", kReplicaDirectory);
    entries = std::vector<FileInfo>();
  }
  if (!entries && !IndicatesDamage(entries.error())) co_return ForwardError(entries);
  const auto comparison =
      FindShortFiles(context_.loop, std::move(expected), std::move(entries).value_or(std::vector<FileInfo>()));
  const auto files = co_await comparison;
  for (const auto& entry : *files) {
    const ReplicaFile& file = entry.first;
    // A file whose last pieces are lost stays short, and is reported only once.
    const bool is_known =
        short_files_.contains(entry) && context_.directory.HasFile({file.key, FileKind::kUnverifiedFlag});
    if (!is_known && context_.directory.HasFile(file) && context_.store.CheckKey(file.key)) {
      context_.store.ReportDamage(file.key.id, std::nullopt);
    }
  }
  short_files_ = *files;
  co_return {};
}

}  // namespace stripecast
