#include "cli/backup/library_restore.h"

#include <spdlog/spdlog.h>

#include "base/quote.h"
#include "cli/backup/position_backup.h"
#include "cli/backup/revocation_backup.h"
#include "cli/backup/snapshot.h"
#include "cli/backup/title_settings.h"
#include "ingest/planner/ingest_plan.h"
#include "protocol/title_name.h"

namespace stripecast {
namespace {

using OpenedTitle = std::pair<OpenedObject, IngestRequest>;

OpenedTitle OpenTitle(BackupStore& store, const std::string& key) {
  OpenedObject object = OpenTitleObject(store, key);
  const IngestSource source{.path = object.path, .is_backup = true};
  const PlannedTitle title = PlanTitle({&source, 1}, std::nullopt, TitleLayout::kDefault);
  if (!title.validity) ThrowError("{}: {}", object.path, title.validity.error().message);
  return {std::move(object), title.MakeRequest()};
}

// The key covers the name, which the cluster may have in another normalization.
bool HasSavedContent(proto::TitleInfo present, const Snapshot::Title& title) {
  present.set_name(title.name());
  return MakeTitleKey(present) == title.object().key();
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
      if (!options_.title_name || NormalizeTitleName(*options_.title_name) == NormalizeTitleName(title.name()))
        titles.push_back(&title);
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
    PositionSet positions;
    const auto has_title = [&](const PositionSet::Title& title, const proto::StreamRecord& /*record*/) {
      return title_names.contains(NormalizeTitleName(title.name()));
    };
    for (const Snapshot::Object& object : snapshot.positions()) {
      TryStep(job_, "the positions", [&] {
        CheckObjectSize(objects_, object);
        positions.AddBatch(ReadVerifiedObject(*job_.store, object.key()), has_title);
      });
    }
    TryStep(job_, "the positions", [&] { report_.position_count = positions.RestoreToCluster(session_); });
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

  // What the cluster had under the name of a saved title at the start.
  struct TitleState {
    PresentTitle present;
    bool is_intact = false;  // It has the saved content, without damage.
  };

  std::vector<TitleState> FetchTitleStates(const std::vector<const Snapshot::Title*>& titles) {
    // A title of an abandoned group is first damaged and then absent, so this order of the listings cannot miss both.
    const auto damaged_titles = FetchTitles(session_, &CatalogApi::ListDamagedTitles);
    const auto listed_titles = FetchTitles(session_, &CatalogApi::ListAllTitles);
    const auto prepared_titles = FetchTitles(session_, &CatalogApi::ListPreparedTitles);
    const TitleLookup lookup(listed_titles);
    std::vector<TitleState> states;
    for (const Snapshot::Title* title : titles) {
      TitleState& state = states.emplace_back();
      const proto::TitleInfo* listed = lookup.FindTitle(title->name());
      if (listed == nullptr) continue;
      const bool is_damaged = damaged_titles.contains(listed->name());
      state.present = {.is_intact = !is_damaged, .is_prepared = prepared_titles.contains(listed->name())};
      state.present.has_other_content = !HasSavedContent(*listed, *title);
      state.is_intact = !state.present.has_other_content && !is_damaged;
    }
    return states;
  }

  // Returns the normalized names of the titles that the cluster then has as the snapshot has them.
  std::set<std::string> RestoreTitles(const std::vector<const Snapshot::Title*>& titles) {
    const std::vector<TitleState> states = FetchTitleStates(titles);
    std::vector<uint64_t> sizes;
    for (size_t index = 0; index < titles.size(); ++index)
      sizes.push_back(states[index].is_intact ? 0 : titles[index]->object().size());
    const std::vector<Result<>> results = MoveTitles(job_, sizes, [&](size_t index, ProgressObserver on_progress) {
      return RestoreTitle(*titles[index], states[index], std::move(on_progress));
    });
    std::set<std::string> names;
    for (size_t index = 0; index < titles.size(); ++index) {
      if (results[index]) names.insert(NormalizeTitleName(titles[index]->name()));
      if (!results[index]) job_.on_failure(QuoteText(titles[index]->name()), results[index].error().message);
    }
    return names;
  }

  Task<> RestoreTitle(const Snapshot::Title& title, TitleState state, ProgressObserver on_progress) {
    const bool has_other_content = state.present.has_other_content;
    if (has_other_content && !options_.is_replacing) co_return MakeConflictError();
    const std::function<Task<>()> restore_window = [&] {
      return RestoreTitleSettings(session_.GetHeadends(), title, state.present, /*precedes_title=*/true,
                                  options_.is_replacing);
    };
    // Other content keeps its window during the upload, which may take long or fail.
    const std::function<Task<>()> prepare_publication = has_other_content ? restore_window : nullptr;
    Result<> result;
    if (!has_other_content) result = co_await restore_window();
    if (result && state.is_intact) {
      ++report_.unchanged_title_count;
    } else if (result) {
      result = co_await IngestObject(title, has_other_content, std::move(on_progress), prepare_publication);
    }
    if (!result) co_return result;
    co_return co_await RestoreTitleSettings(session_.GetHeadends(), title, state.present, /*precedes_title=*/false,
                                            options_.is_replacing);
  }

  Task<> IngestObject(const Snapshot::Title& title, bool is_replacing, ProgressObserver on_progress,
                      std::function<Task<>()> prepare_publication) {
    const Snapshot::Object& object = title.object();
    if (const Result<> checked = CatchError([&] { CheckObjectSize(objects_, object); }); !checked) co_return checked;
    const auto opening =
        RunBlocking<OpenedTitle>(session_, [store = job_.store, key = object.key()] { return OpenTitle(*store, key); });
    auto opened = co_await opening;
    if (!opened) co_return ForwardError(opened);
    IngestRequest& request = opened->second;
    request.replace = is_replacing;
    if (title.has_identity()) request.identity = title.identity();
    request.on_progress = std::move(on_progress);
    request.prepare_publication = std::move(prepare_publication);
    const auto saved = co_await CallAsync<IngestResult>(&TitleClient::IngestTitle, *client_, request);
    if (!saved && saved.error().code == ErrorCode::kInvalidArgument)
      co_return MakeError(ErrorCode::kInvalidArgument, "{}: {}", opened->first.path, saved.error().message);
    if (!saved) co_return ForwardError(saved);
    // Another client has saved the name since the listing.
    if (saved->was_already_saved && !HasSavedContent(saved->title, title)) co_return MakeConflictError();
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
  RestoreReport report_;
};

}  // namespace

RestoreReport RestoreLibrary(const LibraryJob& job, const RestoreOptions& options) {
  return LibraryRestore(job, options).Run();
}

}  // namespace stripecast
