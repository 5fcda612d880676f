#include "cli/backup/library_restore.h"

#include <spdlog/spdlog.h>

#include "base/quote.h"
#include "cli/backup/position_backup.h"
#include "cli/backup/revocation_backup.h"
#include "cli/backup/snapshot.h"
#include "cli/backup/title_settings.h"
#include "ingest/planner/ingest_plan.h"

namespace stripecast {
namespace {

// A JSON number holds it exactly, and it exceeds the versions of shard maps, which are import ids too.
uint64_t GenerateImportId(EventLoop& loop) { return (loop.GenerateRandom() >> 12) | (uint64_t{1} << 52); }

using OpenedTitle = std::pair<OpenedObject, IngestRequest>;

OpenedTitle OpenTitle(BackupStore& store, const std::string& key) {
  OpenedObject object = OpenTitleObject(store, key);
  const IngestSource source{.path = object.path, .is_backup = true};
  const PlannedTitle title = PlanTitle({&source, 1}, std::nullopt, TitleLayout::kDefault);
  if (!title.validity) ThrowError("{}: {}", object.path, title.validity.error().message);
  return {std::move(object), title.MakeRequest()};
}

std::unexpected<Error> MakeConflictError() {
  return MakeError(ErrorCode::kAlreadyExists, "the title exists with other content; replace it with --replace");
}

class LibraryRestore {
 public:
  LibraryRestore(const LibraryJob& job, const RestoreOptions& options) : job_(job), options_(options) {}

  RestoreReport Run() {
    objects_ = WaitForTask(
        session_, RunBlocking<ObjectSizes>(session_, [store = job_.store] { return store->ListAllObjects(); }));
    const Snapshot snapshot = SelectSnapshot();
    std::vector<const Snapshot::Title*> titles;
    for (const Snapshot::Title& title : snapshot.titles()) {
      if (options_.title_name.value_or(title.name()) == title.name()) titles.push_back(&title);
    }
    if (options_.title_name && titles.empty())
      ThrowError("snapshot {} has no title {}", report_.snapshot_number, QuoteText(*options_.title_name));

    // No revoked URL must open a restored title.
    if (snapshot.has_revocations()) {
      CheckObjectSize(objects_, snapshot.revocations());
      ReadVerifiedObject(*job_.store, snapshot.revocations().key());
      const OpenedObject object = job_.store->OpenObject(snapshot.revocations().key());
      report_.revocation_count = RestoreRevocations(session_, {{std::filesystem::path(object.path)}});
    } else {
      spdlog::warn("snapshot {} has no revocations, because the backup could not read them", report_.snapshot_number);
    }
    const std::set<std::string> title_names = RestoreTitles(titles);
    const uint64_t import_id = GenerateImportId(session_.GetRuntime().loop);
    for (const Snapshot::Object& object : snapshot.positions()) {
      TryStep(job_, "the positions", [&] {
        CheckObjectSize(objects_, object);
        report_.position_count +=
            RestorePositions(session_, ReadVerifiedObject(*job_.store, object.key()), title_names, import_id);
      });
    }
    return report_;
  }

 private:
  Snapshot SelectSnapshot() {
    const std::map<uint32_t, std::string> keys = FindSnapshotKeys(objects_);
    if (keys.empty()) ThrowError("there is no snapshot; check the location, or finish the first `stripecast backup`");
    report_.snapshot_number = options_.snapshot_number.value_or(keys.rbegin()->first);
    if (!keys.contains(report_.snapshot_number))
      ThrowError("there is no snapshot {}; `stripecast backup --list` shows them", report_.snapshot_number);
    Result<Snapshot> snapshot = CatchError([&] { return ReadSnapshot(*job_.store, keys.at(report_.snapshot_number)); });
    if (!snapshot) ThrowError("{}; choose another snapshot with --snapshot", snapshot.error().message);
    return std::move(*snapshot);
  }

  // Returns the names of the titles that the cluster then has as the snapshot has them.
  std::set<std::string> RestoreTitles(const std::vector<const Snapshot::Title*>& titles) {
    for (const auto& [name, title] : FetchTitles(session_, &CatalogApi::ListAllTitles))
      saved_keys_[name] = MakeTitleKey(title);
    damaged_titles_ = FetchTitles(session_, &CatalogApi::ListDamagedTitles);
    std::vector<uint64_t> sizes;
    for (const Snapshot::Title* title : titles) sizes.push_back(IsIntact(*title) ? 0 : title->object().size());
    const std::vector<Result<>> results = MoveTitles(job_, sizes, [&](size_t index, ProgressObserver on_progress) {
      return RestoreTitle(*titles[index], std::move(on_progress));
    });
    std::set<std::string> names;
    for (size_t index = 0; index < titles.size(); ++index) {
      if (results[index]) names.insert(titles[index]->name());
      if (!results[index]) job_.on_failure(QuoteText(titles[index]->name()), results[index].error().message);
    }
    return names;
  }

  [[nodiscard]] bool IsIntact(const Snapshot::Title& title) const {
    const auto saved = saved_keys_.find(title.name());
    return saved != saved_keys_.end() && saved->second == title.object().key() &&
           !damaged_titles_.contains(title.name());
  }

  Task<> RestoreTitle(const Snapshot::Title& title, ProgressObserver on_progress) {
    const auto saved = saved_keys_.find(title.name());
    const bool has_other_content = saved != saved_keys_.end() && saved->second != title.object().key();
    if (has_other_content && !options_.is_replacing) co_return MakeConflictError();
    Result<> result =
        co_await RestoreTitleSettings(session_.GetHeadends(), title, /*precedes_title=*/true, options_.is_replacing);
    if (result && IsIntact(title)) {
      ++report_.unchanged_title_count;
    } else if (result) {
      result = co_await IngestObject(title.object(), has_other_content, std::move(on_progress));
    }
    if (!result) co_return result;
    co_return co_await RestoreTitleSettings(session_.GetHeadends(), title, /*precedes_title=*/false,
                                            options_.is_replacing);
  }

  Task<> IngestObject(const Snapshot::Object& object, bool is_replacing, ProgressObserver on_progress) {
    if (const Result<> checked = CatchError([&] { CheckObjectSize(objects_, object); }); !checked) co_return checked;
    const auto opening =
        RunBlocking<OpenedTitle>(session_, [store = job_.store, key = object.key()] { return OpenTitle(*store, key); });
    auto opened = co_await opening;
    if (!opened) co_return ForwardError(opened);
    IngestRequest& request = opened->second;
    request.replace = is_replacing;
    request.on_progress = std::move(on_progress);
    const auto saved = co_await CallAsync<IngestResult>(&TitleClient::IngestTitle, *client_, request);
    if (!saved && saved.error().code == ErrorCode::kInvalidArgument)
      co_return MakeError(ErrorCode::kInvalidArgument, "{}: {}", opened->first.path, saved.error().message);
    if (!saved) co_return ForwardError(saved);
    // Another client has saved the name since the listing.
    if (saved->was_already_saved && MakeTitleKey(saved->title) != object.key()) co_return MakeConflictError();
    ++report_.restored_title_count;
    report_.restored_bytes += object.size();
    co_return {};
  }

  const LibraryJob& job_;
  ClientSession& session_ = job_.session;
  const RestoreOptions& options_;
  std::unique_ptr<TitleClient> client_ =
      TitleClient::Create(session_.GetRuntime(), session_.GetHeadends(), session_.GetToken());
  ObjectSizes objects_;
  std::map<std::string, std::string> saved_keys_;  // MakeTitleKey of the cluster's titles, by name.
  std::map<std::string, proto::TitleInfo> damaged_titles_;
  RestoreReport report_;
};

}  // namespace

RestoreReport RestoreLibrary(const LibraryJob& job, const RestoreOptions& options) {
  return LibraryRestore(job, options).Run();
}

}  // namespace stripecast
