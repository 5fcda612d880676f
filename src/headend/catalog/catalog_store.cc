#include "headend/catalog/catalog_store.h"

#include <spdlog/spdlog.h>

#include "headend/catalog/title_edits.h"

namespace stripecast {
namespace {

constexpr Duration kPollInterval = 200ms;
constexpr Duration kUpdateTimeout = 5s;
constexpr Duration kMaxWriteDelay = 50ms;
// kNotFound ends a stream for good, so it waits for groups that a fault delays.
constexpr Duration kMaxRestoreDelay = 90s;
constexpr Duration kMaxClockSkew = 5min;
// Each record takes two mutations, and the state takes one.
constexpr size_t kMaxBatchSize = (kMaxTransactionOperations - 1) / 2;

}  // namespace

CatalogStore::CatalogStore(EventLoop& loop, KeyValueStore& store)
    : loop_(loop), store_(store), reader_(loop, store), timer_(loop.CreateTimer([this] { RunNextOperation(); })) {
  timer_->StartAfter({});
}

void CatalogStore::UpdateTitle(std::string name, TitleEdit edit, Completion<> done) {
  QueueUpdate(
      [this, name = std::move(name), edit = std::move(edit)]() -> Result<> {
        proto::TitleRecord new_title;
        const proto::TitleRecord* previous = batch_.titles.contains(name) ? &batch_.titles[name] : FindByName(name);
        if (previous == nullptr) {
          new_title.set_name(name);
          new_title.set_title_id(loop_.GenerateRandom());
          previous = &new_title;
        }
        Draft draft{*previous};
        if (auto edited = edit(draft); !edited || !FinishEdit(*previous, draft.title)) return edited;
        for (const Condition& condition : draft.conditions) batch_.conditions.emplace(condition.key, condition);
        batch_.byte_count += draft.title.ByteSizeLong();
        batch_.titles[name] = std::move(draft.title);
        return {};
      },
      std::move(done));
}

void CatalogStore::UpdateState(StateEdit edit, Completion<> done) {
  QueueUpdate(
      [this, edit = std::move(edit)]() -> Result<> {
        edit(batch_.state);
        return {};
      },
      std::move(done));
}

Result<> CatalogStore::CheckComplete() const { return CheckRestoreAge(kMaxRestoreDelay); }

Result<> CatalogStore::CheckRestoreAge(Duration min_age) const {
  if (state_.restored_group_ids().empty()) return MakeError(ErrorCode::kUnavailable, "no group has registered yet");
  if (!HasUnobservedRestore() && std::chrono::abs(loop_.GetWallTime() - restore_observation_time_) >= min_age)
    return {};
  return MakeError(ErrorCode::kUnavailable, "the catalog is being restored from the nodes");
}

// The age of a restore counts from when this head-end observes it, since another one's clock dated it.
bool CatalogStore::HasUnobservedRestore() const {
  const WallTime restore_time{Duration(state_.restore_time_unix_us())};
  return restore_time != observed_restore_time_ && std::chrono::abs(loop_.GetWallTime() - restore_time) < kMaxClockSkew;
}

void CatalogStore::Refresh(Completion<> done) {
  queued_refreshes_.push_back(std::move(done));
  ScheduleNextOperation();
}

void CatalogStore::QueueUpdate(std::function<Result<>()> add_to_batch, Completion<> done) {
  queued_updates_.push_back({std::move(add_to_batch), std::move(done), loop_.Now() + kUpdateTimeout});
  if (queued_updates_.size() == 1) ScheduleNextOperation();
}

void CatalogStore::ScheduleNextOperation(Duration write_delay) {
  if (is_busy_) return;
  if (!queued_refreshes_.empty()) return timer_->StartAfter({});
  timer_->StartAfter(queued_updates_.empty() ? kPollInterval : write_delay);
}

void CatalogStore::RunNextOperation() {
  if (HasUnobservedRestore()) restore_observation_time_ = loop_.GetWallTime();
  observed_restore_time_ = WallTime(Duration(state_.restore_time_unix_us()));
  is_busy_ = true;
  // A transaction that succeeds also proves that the copy is current.
  active_refreshes_ = std::exchange(queued_refreshes_, {});
  while (!queued_updates_.empty() && queued_updates_.front().deadline < loop_.Now()) {
    PostResult(
        loop_, std::move(queued_updates_.front().done),
        MakeError(ErrorCode::kUnavailable, "cannot update the catalog in etcd within {} s", ToSeconds(kUpdateTimeout)));
    queued_updates_.pop_front();
  }
  if (needs_read_ || queued_updates_.empty()) return reads_.AddTask(RunRead());
  CommitBatch();
}

Task<> CatalogStore::RunRead() {
  const Result<> result = co_await UpdateIndex();
  needs_read_ = !result;
  for (Completion<>& done : std::exchange(active_refreshes_, {})) done(result);
  is_busy_ = false;
  ScheduleNextOperation(result ? Duration() : kPollInterval);
  co_return {};
}

Task<> CatalogStore::UpdateIndex() {
  // The records of an interrupted load may be those of a catalog that was wiped since.
  if (state_value_.empty()) index_ = {};
  auto changes = co_await reader_.ReadChanges(state_.sequence());
  if (!changes) co_return ForwardError(changes);
  const bool is_other_catalog = changes->state.catalog_id() != state_.catalog_id();
  if (!state_value_.empty() && (is_other_catalog || changes->state.sequence() < state_.sequence())) {
    spdlog::warn("the catalog in etcd was wiped or restored from a backup; reloading it");
    if (is_other_catalog) restore_observation_time_ = loop_.GetWallTime();
    state_.Clear();
    state_value_.clear();
    is_loaded_ = false;
    co_return co_await UpdateIndex();
  }
  const Result<> applied = co_await reader_.ApplyChanges(*changes, index_);
  if (!applied) co_return applied;
  state_ = std::move(changes->state);
  state_value_ = std::move(changes->state_value);
  is_loaded_ = true;
  co_return {};
}

void CatalogStore::CommitBatch() {
  batch_.state = state_;
  while (!queued_updates_.empty() && batch_.updates.size() < kMaxBatchSize &&
         batch_.byte_count < kMaxTransactionBytes / 2) {
    Update& update = batch_.updates.emplace_back(std::move(queued_updates_.front()));
    queued_updates_.pop_front();
    update.result = update.add_to_batch();
  }

  Transaction transaction{
      {state_value_.empty() ? Condition{kCatalogStateKey, Revision{0}} : Condition{kCatalogStateKey, state_value_}}};
  for (const auto& [key, condition] : batch_.conditions) transaction.conditions.push_back(condition);
  uint64_t sequence = state_.sequence();
  for (const auto& [name, title] : batch_.titles) {
    if (const auto entry = index_.entries().find(name); entry != index_.entries().end()) {
      transaction.mutations.push_back({GetCatalogRecordKey(entry->second.sequence)});
    }
    transaction.mutations.push_back({GetCatalogRecordKey(++sequence), title.SerializeAsString()});
  }
  if (!batch_.titles.empty() || batch_.state.SerializeAsString() != state_value_) {
    if (state_value_.empty()) {
      batch_.state.set_catalog_id(loop_.GenerateRandom());
      // Records an observed wipe for the head-ends that start after it.
      if (restore_observation_time_ != WallTime())
        batch_.state.set_restore_time_unix_us(loop_.GetWallTime().time_since_epoch().count());
    }
    batch_.state.set_format_version(kCatalogFormatVersion);
    batch_.state.set_sequence(sequence + 1);
    transaction.mutations.push_back({kCatalogStateKey, batch_.state.SerializeAsString()});
  }
  store_.Commit(std::move(transaction),
                lifetime_.Bind([this, start_time = loop_.Now()](const Result<Revision>& result) {
                  FinishCommit(result, loop_.Now() - start_time);
                }));
}

void CatalogStore::FinishCommit(const Result<Revision>& revision, Duration latency) {
  Batch batch = std::exchange(batch_, {});
  needs_read_ = !revision;
  if (revision) {
    uint64_t sequence = state_.sequence();
    state_ = std::move(batch.state);
    state_value_ = state_.SerializeAsString();
    for (auto& [name, title] : batch.titles) index_.PutTitle(std::move(title), ++sequence);
    for (Update& update : batch.updates) update.done(update.result);
    for (Completion<>& done : active_refreshes_) done({});
  } else {
    std::ranges::move(active_refreshes_, std::back_inserter(queued_refreshes_));
    if (revision.error().code == ErrorCode::kFailedPrecondition) {
      std::move(batch.updates.rbegin(), batch.updates.rend(), std::front_inserter(queued_updates_));
    } else {
      for (Update& update : batch.updates) update.done(ForwardError(revision));
    }
  }
  active_refreshes_.clear();
  is_busy_ = false;
  // The random delay lets other head-ends read and commit between this one's transactions.
  const Duration max_delay = std::clamp<Duration>(2 * latency, 1ms, kMaxWriteDelay);
  ScheduleNextOperation(Duration(loop_.GenerateRandom() % max_delay.count()));
}

}  // namespace stripecast
