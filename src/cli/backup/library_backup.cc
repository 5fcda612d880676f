#include "cli/backup/library_backup.h"

#include <spdlog/spdlog.h>

#include "base/quote.h"
#include "cli/backup/position_backup.h"
#include "cli/backup/revocation_backup.h"
#include "cli/backup/title_settings.h"
#include "ingest/backup/title_backup.h"
#include "protocol/title_tracks.h"

namespace stripecast {
namespace {

uint64_t CountDataBytes(const proto::TitleInfo& title) {
  uint64_t size = 0;
  for (const uint32_t part : ListCurrentParts(title)) size += GetStorageInfo(title, part).data_bytes();
  return size;
}

// Reads every unit, and throws if one differs from its checksum.
void VerifyTitleObject(BackupStore& store, const std::string& key, size_t part_count) {
  const OpenedObject object = OpenTitleObject(store, key);
  for (size_t position = 0; position < part_count; ++position) {
    const std::unique_ptr<UnitSource> source = GetValueOrThrow(OpenBackupPart(object.path, position));
    while (GetValueOrThrow(source->ReadUnit())) {
    }
  }
}

// The object of one export. It is created by the first write, since the title may have changed since it was listed.
struct TitleUpload {
  void Write(ByteSpan bytes) {
    if (!writer) writer = store->CreateObject(key, estimated_size);
    writer->Write(AsText(bytes));
    size += bytes.size();
  }

  std::shared_ptr<BackupStore> store;
  std::string key;
  uint64_t estimated_size = 0;
  uint64_t size = 0;
  std::unique_ptr<ObjectWriter> writer;
};

class LibraryBackup {
 public:
  LibraryBackup(const LibraryJob& job, bool is_verifying) : job_(job), is_verifying_(is_verifying) {}

  BackupReport Run() {
    const auto list_objects = [store = job_.store] {
      store->BeginWriting();
      return store->ListAllObjects();
    };
    objects_ = WaitForTask(session_, RunBlocking<ObjectSizes>(session_, list_objects));
    const bool has_previous = ReadPreviousSnapshot();
    BackUpTitles();
    // These follow the long step, and the revocations come last, so that they cover all that the snapshot has.
    if (!TryStep(job_, "the positions", [this] { BackUpPositions(); })) {
      *snapshot_.mutable_positions() = previous_.positions();
      snapshot_.set_position_count(previous_.position_count());
    }
    if (!TryStep(job_, "the revocations", [this] { BackUpRevocations(); }) && previous_.has_revocations()) {
      *snapshot_.mutable_revocations() = previous_.revocations();
      snapshot_.set_revocation_count(previous_.revocation_count());
    }
    snapshot_.set_creation_unix_s(previous_.creation_unix_s());
    report_.is_unchanged = has_previous && snapshot_.SerializeAsString() == previous_.SerializeAsString();
    if (!report_.is_unchanged) {
      snapshot_.set_creation_unix_s(session_.GetRuntime().loop.GetWallTime().time_since_epoch() / 1s);
      WriteSnapshot(*job_.store, ++report_.snapshot_number, snapshot_);
    }
    return std::move(report_);
  }

 private:
  // Returns whether the last snapshot is intact. Otherwise, an earlier one may take its place in `previous_`.
  bool ReadPreviousSnapshot() {
    const std::map<uint32_t, std::string> keys = FindSnapshotKeys(objects_);
    if (!keys.empty()) report_.snapshot_number = keys.rbegin()->first;
    for (const auto& [number, key] : keys | std::views::reverse) {
      const Result<Snapshot> snapshot = CatchError([&, &key = key] { return ReadSnapshot(*job_.store, key); });
      if (snapshot) {
        previous_ = *snapshot;
        for (const Snapshot::Title& title : previous_.titles()) previous_titles_[title.name()] = &title;
        return number == report_.snapshot_number;
      }
      spdlog::warn("ignoring snapshot {}: {}", number, snapshot.error().message);
    }
    return false;
  }

  void BackUpTitles() {
    const auto titles = FetchTitles(session_, &CatalogApi::ListAllTitles);
    if (titles.empty() && !previous_.titles().empty()) {
      ThrowError("the cluster has no title, but the backup has {}; restore it first, or choose another location",
                 previous_.titles_size());
    }
    const auto prepared_titles = FetchTitles(session_, &CatalogApi::ListPreparedTitles);
    std::vector<Snapshot::Title> entries;
    std::vector<uint64_t> sizes;
    for (const auto& [name, title] : titles) {
      entries.emplace_back().set_name(name);
      sizes.push_back(!is_verifying_ && objects_.contains(MakeTitleKey(title)) ? 0 : CountDataBytes(title));
    }
    const std::vector<Result<>> results = MoveTitles(job_, sizes, [&](size_t index, ProgressObserver on_progress) {
      const std::string& name = entries[index].name();
      return BackUpTitle(titles.at(name), prepared_titles.contains(name), entries[index], std::move(on_progress));
    });
    const bool has_failure = std::ranges::any_of(results, [](const Result<>& result) { return !result; });
    const auto remaining_titles = has_failure ? FetchTitles(session_, &CatalogApi::ListAllTitles) : decltype(titles)();
    for (size_t index = 0; index < entries.size(); ++index) {
      const std::string name = entries[index].name();
      if (results[index]) {
        *snapshot_.add_titles() = std::move(entries[index]);
      } else if (remaining_titles.contains(name)) {  // Otherwise it was deleted during the run.
        job_.on_failure(QuoteText(name), results[index].error().message);
        if (previous_titles_.contains(name)) *snapshot_.add_titles() = *previous_titles_[name];
      }
    }
  }

  Task<> BackUpTitle(const proto::TitleInfo& title, bool is_prepared, Snapshot::Title& entry,
                     ProgressObserver on_progress) {
    const Result<> read = co_await ReadTitleSettings(session_.GetHeadends(), is_prepared, entry);
    if (!read) co_return read;
    const std::string key = MakeTitleKey(title);
    if (objects_.contains(key)) {
      const Result<> checked = co_await CheckTitleObject(title, key);
      entry.mutable_object()->set_key(key);
      entry.mutable_object()->set_size(objects_[key]);
      if (checked) co_return {};
      spdlog::warn("copying {} again: {}", QuoteText(title.name()), checked.error().message);
    }
    co_return co_await CopyTitle(entry, std::move(on_progress));
  }

  Task<> CheckTitleObject(const proto::TitleInfo& title, const std::string& key) {
    if (const auto previous = previous_titles_.find(title.name());
        previous != previous_titles_.end() && previous->second->object().key() == key) {
      const Result<> checked = CatchError([&] { CheckObjectSize(objects_, previous->second->object()); });
      if (!checked || !is_verifying_) co_return checked;
    }
    // No snapshot may have the size of this object, so its records must show that it is whole.
    const size_t part_count = is_verifying_ ? ListCurrentParts(title).size() : 0;
    const auto verification =
        RunBlocking(session_, [store = job_.store, key, part_count] { VerifyTitleObject(*store, key, part_count); });
    co_return co_await verification;
  }

  Task<> CopyTitle(Snapshot::Title& entry, ProgressObserver on_progress) {
    const auto upload = std::make_shared<TitleUpload>();
    upload->store = job_.store;
    ExportRequest request{.name = entry.name(), .scope = ExportScope::kStoredParts};
    request.on_progress = std::move(on_progress);
    request.sink = [upload](ByteSpan bytes) { return CatchError([&] { upload->Write(bytes); }); };
    request.on_manifest = [upload](const proto::TitleInfo& title, uint32_t /*part*/, const Manifest& manifest) {
      if (!upload->key.empty()) return WritePartHeader(manifest);
      upload->key = MakeTitleKey(title);
      upload->estimated_size = CountDataBytes(title);
      return WriteBackupHeader(title, proto::RevocationList()) + WritePartHeader(manifest);
    };
    const auto exported = co_await CallAsync<proto::TitleInfo>(&TitleClient::ExportTitle, *client_, std::move(request));
    if (!exported) co_return ForwardError(exported);
    const auto commit = RunBlocking(session_, [upload] { upload->writer->Commit(); });
    const Result<> committed = co_await commit;
    if (!committed) co_return committed;
    entry.mutable_object()->set_key(upload->key);
    entry.mutable_object()->set_size(upload->size);
    ++report_.copied_title_count;
    report_.copied_bytes += upload->size;
    co_return {};
  }

  // Writes `bytes` unless the store has them.
  Snapshot::Object StoreBytes(std::string_view directory, const std::string& bytes, std::string_view extension = "") {
    Snapshot::Object object;
    object.set_key(MakeContentKey(directory, bytes, extension));
    object.set_size(bytes.size());
    const Result<> is_stored = CatchError([&] {
      CheckObjectSize(objects_, object);
      if (is_verifying_) ReadVerifiedObject(*job_.store, object.key());
    });
    if (is_stored) return object;
    job_.store->WriteObject(object.key(), bytes);
    report_.copied_bytes += bytes.size();
    return object;
  }

  void BackUpPositions() {
    snapshot_.set_position_count(ExportPositions(
        session_, [this](const std::string& batch) { *snapshot_.add_positions() = StoreBytes("positions", batch); }));
  }

  void BackUpRevocations() {
    const proto::RevocationList list = GetValueOrThrow(FetchRevocations(session_));
    Snapshot::Object object = StoreBytes("revocations", WriteBackupHeader(proto::TitleInfo(), list), kBackupExtension);
    *snapshot_.mutable_revocations() = std::move(object);
    snapshot_.set_revocation_count(list.revocations_size());
  }

  const LibraryJob& job_;
  ClientSession& session_ = job_.session;
  bool is_verifying_;
  std::unique_ptr<TitleClient> client_ =
      TitleClient::Create(session_.GetRuntime(), session_.GetHeadends(), session_.GetToken());
  ObjectSizes objects_;
  Snapshot previous_;
  std::map<std::string, const Snapshot::Title*> previous_titles_;  // By name.
  BackupReport report_;
  Snapshot& snapshot_ = report_.snapshot;
};

}  // namespace

BackupReport BackUpLibrary(const LibraryJob& job, bool is_verifying) { return LibraryBackup(job, is_verifying).Run(); }

}  // namespace stripecast
