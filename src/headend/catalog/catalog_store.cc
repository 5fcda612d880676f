#include "headend/catalog/catalog_store.h"

#include <spdlog/spdlog.h>

#include "headend/catalog/title_edits.h"

namespace stripecast {
namespace {

constexpr uint32_t kFormatVersion = 1;
constexpr std::string_view kRecordPrefix = "catalog/records/";
// It sorts after every record, so the last page of a read ends with it.
constexpr const char* kStateKey = "catalog/state";
constexpr uint32_t kPageSize = 2000;
constexpr Duration kPollInterval = 200ms;
constexpr Duration kUpdateTimeout = 5s;
constexpr Duration kMaxWriteDelay = 50ms;
// kNotFound ends a stream for good, so it waits for groups that a fault delays.
constexpr Duration kMaxRestoreDelay = 90s;
constexpr Duration kMaxClockSkew = 5min;
// Each record takes two mutations, and the state takes one.
constexpr size_t kMaxBatchSize = (kMaxTransactionOperations - 1) / 2;

enum class Sequence : uint64_t {};

std::string GetRecordKey(uint64_t sequence) { return std::string(kRecordPrefix) + FormatId(Sequence{sequence}); }

}  // namespace

CatalogStore::CatalogStore(EventLoop& loop, KeyValueStore& store)
    : loop_(loop), store_(store), timer_(loop.CreateTimer([this] { RunNextOperation(); })) {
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
  if (needs_read_ || queued_updates_.empty()) return ReadPage(state_.sequence() + 1);
  CommitBatch();
}

void CatalogStore::ReadPage(uint64_t first_sequence) {
  store_.ReadRange({GetRecordKey(first_sequence), MakePrefixRange(kStateKey).end_key, kPageSize},
                   lifetime_.Bind([this](const Result<RangeResult>& page) {
                     if (!page) return FinishRead(ForwardError(page));
                     ApplyPage(*page);
                   }));
}

void CatalogStore::ApplyPage(const RangeResult& page) {
  const auto fail = [this](const std::string& key) {
    spdlog::error("the etcd key {} is malformed or has a format version above {}", key, kFormatVersion);
    FinishRead(MakeError(ErrorCode::kInternal, "cannot read the catalog: the etcd key {} has an unknown format", key));
  };
  std::span records(page.entries);
  std::string state_value;
  proto::CatalogState state;
  if (!records.empty() && records.back().key == kStateKey) {
    state_value = records.back().value;
    records = records.first(records.size() - 1);
    if (!state.ParseFromString(state_value) || state.format_version() > kFormatVersion) return fail(kStateKey);
  }
  if (!page.has_more && !state_value_.empty() &&
      (state.catalog_id() != state_.catalog_id() || state.sequence() < state_.sequence())) {
    spdlog::warn("the catalog in etcd was wiped or restored from a backup; reloading it");
    if (state.catalog_id() != state_.catalog_id()) restore_observation_time_ = loop_.GetWallTime();
    index_ = {};
    state_.Clear();
    state_value_.clear();
    is_loaded_ = false;
    return ReadPage(0);
  }

  uint64_t last_sequence = 0;
  for (const KeyValue& record : records) {
    const auto sequence = ParseId<Sequence>(record.key.substr(record.key.rfind('/') + 1));
    proto::TitleRecord title;
    if (!sequence || !title.ParseFromString(record.value)) return fail(record.key);
    last_sequence = std::to_underlying(*sequence);
    ApplyTitle(std::move(title), last_sequence);
  }
  if (page.has_more) return ReadPage(last_sequence + 1);
  state_ = std::move(state);
  state_value_ = std::move(state_value);
  is_loaded_ = true;
  FinishRead({});
}

void CatalogStore::FinishRead(const Result<>& result) {
  needs_read_ = !result;
  for (Completion<>& done : std::exchange(active_refreshes_, {})) done(result);
  is_busy_ = false;
  ScheduleNextOperation(result ? Duration() : kPollInterval);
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
      {state_value_.empty() ? Condition{kStateKey, Revision{0}} : Condition{kStateKey, state_value_}}};
  for (const auto& [key, condition] : batch_.conditions) transaction.conditions.push_back(condition);
  uint64_t sequence = state_.sequence();
  for (const auto& [name, title] : batch_.titles) {
    if (const auto entry = index_.entries().find(name); entry != index_.entries().end()) {
      transaction.mutations.push_back({GetRecordKey(entry->second.sequence)});
    }
    transaction.mutations.push_back({GetRecordKey(++sequence), title.SerializeAsString()});
  }
  if (!batch_.titles.empty() || batch_.state.SerializeAsString() != state_value_) {
    if (state_value_.empty()) {
      batch_.state.set_catalog_id(loop_.GenerateRandom());
      // Records an observed wipe for the head-ends that start after it.
      if (restore_observation_time_ != WallTime())
        batch_.state.set_restore_time_unix_us(loop_.GetWallTime().time_since_epoch().count());
    }
    batch_.state.set_format_version(kFormatVersion);
    batch_.state.set_sequence(sequence + 1);
    transaction.mutations.push_back({kStateKey, batch_.state.SerializeAsString()});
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
    for (auto& [name, title] : batch.titles) ApplyTitle(std::move(title), ++sequence);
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

void CatalogStore::ApplyTitle(proto::TitleRecord title, uint64_t sequence) {
  const proto::TitleRecord& stored = index_.PutTitle(std::move(title), sequence);
  for (auto& observer : observers_) observer(stored);
}

}  // namespace stripecast
