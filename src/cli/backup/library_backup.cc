#include "cli/backup/library_backup.h"

#include <spdlog/spdlog.h>

#include "base/quote.h"
#include "cli/backup/position_backup.h"
#include "cli/backup/revocation_backup.h"
#include "cli/backup/title_settings.h"
#include "ingest/backup/title_backup.h"
#include "protocol/stream_record.h"
#include "protocol/title_identity.h"
#include "protocol/title_name.h"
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
  proto::TitleIdentity identity;
  uint64_t estimated_size = 0;
  uint64_t size = 0;
  std::unique_ptr<ObjectWriter> writer;
};

class LibraryBackup {
 public:
  LibraryBackup(const LibraryJob& job, const BackupOptions& options) : job_(job), options_(options) {}

  BackupReport Run() {
    WaitForTask(session_, RunBlocking(session_, [store = job_.store] { store->BeginWriting(); }));
    report_.initial_objects = objects_ = ListObjects();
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
    CheckForConcurrentRun();
    snapshot_.set_creation_unix_s(previous_.creation_unix_s());
    report_.is_unchanged = has_previous && snapshot_.SerializeAsString() == previous_.SerializeAsString();
    if (!report_.is_unchanged) {
      snapshot_.set_creation_unix_s(session_.GetRuntime().loop.GetWallTime().time_since_epoch() / 1s);
      AddSnapshot();
    }
    return std::move(report_);
  }

 private:
  ObjectSizes ListObjects() {
    return WaitForTask(session_,
                       RunBlocking<ObjectSizes>(session_, [store = job_.store] { return store->ListAllObjects(); }));
  }

  // A bucket has no lock. Throws if another run has deleted an object that the snapshot needs, or has added a snapshot,
  // after which it may delete one. `own_key` is that of this run's snapshot, once it is written.
  void CheckForConcurrentRun(const std::string& own_key = "") {
    ObjectSizes objects = ListObjects();
    for (const Snapshot::Object& object : ListNeededObjects(snapshot_)) {
      if (objects_.contains(object.key()) && !objects.contains(object.key()))
        ThrowError("{} was deleted during the backup, as by another run with --keep; repeat the command", object.key());
    }
    std::erase_if(objects, [&](const auto& entry) { return entry.first == own_key || objects_.contains(entry.first); });
    if (const auto keys = FindSnapshotKeys(objects); !keys.empty())
      ThrowError("another run has added snapshot {} during the backup; repeat the command", keys.rbegin()->first);
  }

  // Each run lists the objects after it has written its snapshot, and prunes only after that. Of two concurrent runs,
  // at least one therefore sees the other's snapshot, and withdraws its own, which that pruning may not have seen.
  void AddSnapshot() {
    const std::string key = WriteSnapshot(*job_.store, ++report_.snapshot_number, snapshot_);
    if (job_.store->IsLocked()) return;
    try {
      CheckForConcurrentRun(key);
    } catch (const std::exception&) {
      job_.store->DeleteObject(key);
      throw;
    }
  }

  // Returns whether there is a last snapshot and it is intact. Only that one shows which titles the backup must keep,
  // so an earlier one takes its place in `previous_` only with --drop-missing.
  bool ReadPreviousSnapshot() {
    const std::map<uint32_t, std::string> keys = FindSnapshotKeys(objects_);
    if (!keys.empty()) report_.snapshot_number = keys.rbegin()->first;
    for (const auto& [number, key] : keys | std::views::reverse) {
      try {
        previous_ = ReadSnapshot(*job_.store, key);
      } catch (const DamagedObjectError& error) {
        if (!options_.drops_missing_titles) {
          ThrowError("{}; it may list titles that the cluster lacks, so restore those first, and add --drop-missing",
                     error.what());
        }
        spdlog::warn("ignoring snapshot {}: {}", number, error.what());
        continue;
      }
      for (const Snapshot::Title& title : previous_.titles()) previous_titles_[title.name()] = &title;
      return number == report_.snapshot_number;
    }
    return false;
  }

  void BackUpTitles() {
    const auto titles = FetchTitles(session_, &CatalogApi::ListAllTitles);
    if (titles.empty() && !previous_.titles().empty()) {
      ThrowError("the cluster has no title, but the backup has {}; restore it first, or choose another location",
                 previous_.titles_size());
    }
    const TitleLookup lookup(titles);
    for (const auto& [name, title] : previous_titles_) {
      if (lookup.FindTitle(name) == nullptr) KeepUnlessDeleted(*title);
    }
    const auto prepared_titles = FetchTitles(session_, &CatalogApi::ListPreparedTitles);
    std::vector<Snapshot::Title> entries;
    std::vector<uint64_t> sizes;
    for (const auto& [name, title] : titles) {
      entries.emplace_back().set_name(name);
      sizes.push_back(!options_.is_verifying && objects_.contains(MakeTitleKey(title)) ? 0 : CountDataBytes(title));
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
      } else if (remaining_titles.contains(name)) {
        job_.on_failure(QuoteText(name), results[index].error().message);
        if (previous_titles_.contains(name))
          *snapshot_.add_titles() = entries[index].has_object() ? entries[index] : *previous_titles_[name];
      } else if (previous_titles_.contains(name)) {
        KeepUnlessDeleted(*previous_titles_[name]);
      }
    }
    std::sort(snapshot_.mutable_titles()->begin(), snapshot_.mutable_titles()->end(),
              [](const Snapshot::Title& left, const Snapshot::Title& right) { return left.name() < right.name(); });
  }

  [[nodiscard]] proto::TitleIdentity ReadIdentity(const Snapshot::Title& title) const {
    if (title.has_identity()) return title.identity();
    const OpenedObject object = job_.store->OpenObject(title.object().key());
    return GetTitleIdentity(GetValueOrThrow(ReadBackupTitle(object.path)));
  }

  // The cluster does not list `title`, so the backup may have its only copy.
  void KeepUnlessDeleted(const Snapshot::Title& title) {
    if (options_.drops_missing_titles) return;
    const std::string subject = QuoteText(title.name());
    std::optional<TitleAbsence> absence;
    TryStep(job_, subject, [&] {
      absence = WaitForTask(session_, FetchTitleAbsence(session_.GetHeadends(), title.name(), ReadIdentity(title)));
    });
    if (absence == TitleAbsence::kDeleted) return;
    // The positions are restored last, so a snapshot of such a cluster would lack them too.
    if (absence == TitleAbsence::kNeverSaved) {
      ThrowError("the backup has {}, which this cluster has never had; finish its restore first, or add --drop-missing",
                 subject);
    }
    if (absence == TitleAbsence::kLost)
      job_.on_failure(subject, "it was lost with its group; run `stripecast restore`, or add --drop-missing");
    *snapshot_.add_titles() = title;
  }

  Task<> BackUpTitle(const proto::TitleInfo& title, bool is_prepared, Snapshot::Title& entry,
                     ProgressObserver on_progress) {
    const Result<> read = co_await ReadTitleSettings(session_.GetHeadends(), is_prepared, entry);
    if (!read) co_return read;
    // If the copy fails, the snapshot has the previous one with the present settings.
    if (const auto previous = previous_titles_.find(title.name()); previous != previous_titles_.end()) {
      *entry.mutable_object() = previous->second->object();
      if (previous->second->has_identity()) *entry.mutable_identity() = previous->second->identity();
    }
    const std::string key = MakeTitleKey(title);
    if (objects_.contains(key)) {
      const Result<> checked = co_await CheckTitleObject(title, key);
      if (checked) {
        entry.mutable_object()->set_key(key);
        entry.mutable_object()->set_size(objects_[key]);
        *entry.mutable_identity() = GetTitleIdentity(title);
        co_return {};
      }
      spdlog::warn("copying {} again: {}", QuoteText(title.name()), checked.error().message);
    }
    co_return co_await CopyTitle(entry, std::move(on_progress));
  }

  Task<> CheckTitleObject(const proto::TitleInfo& title, const std::string& key) {
    if (const auto previous = previous_titles_.find(title.name());
        previous != previous_titles_.end() && previous->second->object().key() == key) {
      const Result<> checked = CatchError([&] { CheckObjectSize(objects_, previous->second->object()); });
      if (!checked || !options_.is_verifying) co_return checked;
    }
    // No snapshot may have the size of this object, so its records must show that it is whole.
    const size_t part_count = options_.is_verifying ? ListCurrentParts(title).size() : 0;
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
      upload->identity = GetTitleIdentity(title);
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
    *entry.mutable_identity() = upload->identity;
    objects_[upload->key] = upload->size;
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
      if (options_.is_verifying) ReadVerifiedObject(*job_.store, object.key());
    });
    if (is_stored) return object;
    job_.store->WriteObject(object.key(), bytes);
    objects_[object.key()] = bytes.size();
    report_.copied_bytes += bytes.size();
    return object;
  }

  // Passes the bytes of an object of the previous snapshot to `add_contents`, which keeps what the cluster has lost.
  // An error of the store fails the step, whose previous objects the snapshot then keeps. A damaged object never
  // becomes readable, so it only fails this run.
  void ReadPreviousObject(const Snapshot::Object& object, const std::string& subject,
                          const std::function<void(const std::string&)>& add_contents) {
    try {
      CheckObjectSize(objects_, object);
      add_contents(ReadVerifiedObject(*job_.store, object.key()));
    } catch (const DamagedObjectError& error) {
      job_.on_failure(subject + " of the previous snapshot", error.what());
    }
  }

  // Returns false if `record` is known to belong to another film than the snapshot has under the name of `title`. A
  // name gets another film by a deletion and an ingest, which may happen between the reads of titles and positions.
  static bool IsOfFilm(const proto::TitleIdentity& film, const PositionSet::Title& title,
                       const proto::StreamRecord& record) {
    if (film.title_id() != title.title_id()) return true;
    return record.ticket().title_version() >= film.first_version() && title.first_version() <= film.version();
  }

  // A cluster that has lost groups, or whose restore has not finished, lacks streams that nobody has ended for good.
  // The snapshot therefore keeps each stream of the previous one until it expires or its film leaves the snapshot.
  void BackUpPositions() {
    std::map<std::string, const proto::TitleIdentity*> films;  // By normalized name.
    for (const Snapshot::Title& title : snapshot_.titles()) films[NormalizeTitleName(title.name())] = &title.identity();
    PositionSet positions;
    positions.ReadFromCluster(session_, [&](const PositionSet::Title& title, const proto::StreamRecord& record) {
      const auto film = films.find(NormalizeTitleName(title.name()));
      return film == films.end() || IsOfFilm(*film->second, title, record);
    });
    std::set<std::string> unchanged_keys;
    positions.WriteBatches(
        [&](const std::string& batch) { unchanged_keys.insert(MakeContentKey("positions", batch)); });

    const WallTime now = session_.GetRuntime().loop.GetWallTime();
    size_t missing_count = 0;
    const auto is_missing = [&](const PositionSet::Title& title, const proto::StreamRecord& record) {
      if (positions.HasPosition(record) || now - GetUpdateTime(record) > kPositionRetention) return false;
      const auto film = films.find(NormalizeTitleName(title.name()));
      const bool is_kept = film != films.end() && IsOfFilm(*film->second, title, record);
      missing_count += is_kept ? 1 : 0;
      return is_kept;
    };
    for (const Snapshot::Object& object : previous_.positions()) {
      if (unchanged_keys.contains(object.key())) continue;
      ReadPreviousObject(object, "the positions",
                         [&](const std::string& batch) { positions.AddBatch(batch, is_missing); });
    }
    if (missing_count > 0)
      spdlog::warn("the snapshot keeps {} positions that the cluster lacks; `stripecast restore` stores them",
                   missing_count);
    positions.WriteBatches(
        [this](const std::string& batch) { *snapshot_.add_positions() = StoreBytes("positions", batch); });
    snapshot_.set_position_count(positions.size());
  }

  // As with the positions, the snapshot keeps those of the previous one that the cluster has lost.
  void BackUpRevocations() {
    proto::RevocationList list = GetValueOrThrow(FetchRevocations(session_));
    const Snapshot::Object& previous = previous_.revocations();
    if (previous_.has_revocations() &&
        previous.key() !=
            MakeContentKey("revocations", WriteBackupHeader(proto::TitleInfo(), list), kBackupExtension)) {
      ReadPreviousObject(previous, "the revocations", [&](const std::string& /*bytes*/) {
        const OpenedObject object = job_.store->OpenObject(previous.key());
        MergeRevocations(GetValueOrThrow(ReadBackupRevocations(object.path)), session_.GetRuntime().loop.GetWallTime(),
                         list);
      });
    }
    Snapshot::Object object = StoreBytes("revocations", WriteBackupHeader(proto::TitleInfo(), list), kBackupExtension);
    *snapshot_.mutable_revocations() = std::move(object);
    snapshot_.set_revocation_count(list.revocations_size());
  }

  const LibraryJob& job_;
  ClientSession& session_ = job_.session;
  const BackupOptions& options_;
  std::unique_ptr<TitleClient> client_ =
      TitleClient::Create(session_.GetRuntime(), session_.GetHeadends(), session_.GetToken());
  ObjectSizes objects_;  // The initial ones, and those that this run has written.
  Snapshot previous_;
  std::map<std::string, const Snapshot::Title*> previous_titles_;  // By name.
  BackupReport report_;
  Snapshot& snapshot_ = report_.snapshot;
};

}  // namespace

BackupReport BackUpLibrary(const LibraryJob& job, const BackupOptions& options) {
  return LibraryBackup(job, options).Run();
}

}  // namespace stripecast
