#include "headend/catalog/catalog_store.h"

#include <spdlog/spdlog.h>

#include "headend/catalog/pending_windows.h"
#include "headend/catalog/title_edits.h"
#include "protocol/catalog_stamp.h"
#include "protocol/title_name.h"

namespace stripecast {
namespace {

constexpr Duration kPollInterval = 200ms;
constexpr Duration kUpdateTimeout = 5s;
// Longer than one read from a dead member of etcd, and far shorter than a client's timeout.
constexpr Duration kStallTimeout = 3s;
constexpr Duration kStalledCallTimeout = 500ms;
// Less than the time after which another head-end acknowledges a change that this one has not read.
constexpr Duration kMaxReadInterval = 800ms;
constexpr Duration kMaxWriteDelay = 50ms;
constexpr int kMinContendingWriterCount = 4;  // Fewer other writers are served by the random delay alone.
// The state takes one mutation, a new record one, and a changed record two.
constexpr size_t kMaxRecordMutationCount = kMaxTransactionOperations - 1;
// Freeing 100,000 records at once would block the event loop for longer than other head-ends wait for this one.
constexpr int kMaxFreedRecordCount = 500;

Condition MakeStateCondition(const std::string& state_value) {
  return state_value.empty() ? Condition{kCatalogStateKey, Revision{0}} : Condition{kCatalogStateKey, state_value};
}

void RaiseValue(uint64_t& value, uint64_t minimum) { value = std::max(value, minimum); }

}  // namespace

CatalogStore::CatalogStore(EventLoop& loop, KeyValueStore& store)
    : loop_(loop),
      store_(store),
      reader_(loop, store),
      writer_id_(loop.GenerateRandom()),
      timer_(loop.CreateTimer([this] { RunNextOperation(); })) {
  timer_->StartAfter({});
}

void CatalogStore::UpdateTitle(std::string name, TitleEdit edit, Completion<> done) {
  QueueUpdate([this, name = std::move(name), edit = std::move(edit)] { return AddEditToBatch(name, edit); },
              std::move(done));
}

void CatalogStore::UpdateNamedTitle(std::string name, bool prefers_exact_name, TitleEdit edit, Completion<> done) {
  const TitleEdit checked_edit = [this, edit = std::move(edit)](Draft& draft) {
    Result<> known = CheckComplete();
    if (known) known = CheckCurrentVersionIsKnown(draft.title);
    if (!known) return known;
    ApplyPendingWindow(state_.stamp(), draft.title);
    return edit(draft);
  };
  QueueUpdate([this, name = std::move(name), prefers_exact_name,
               checked_edit] { return AddEditToBatch(ResolveName(name, prefers_exact_name), checked_edit); },
              std::move(done));
}

std::string CatalogStore::ResolveName(const std::string& name, bool prefers_exact_name) const {
  if (prefers_exact_name && index_.FindByExactName(name) != nullptr) return name;
  if (const proto::TitleRecord* title = index_.FindByName(name)) return title->name();
  const std::string normalized_name = NormalizeTitleName(name);
  for (const auto& [uncommitted_name, title] : batch_.titles) {
    if (NormalizeTitleName(uncommitted_name) == normalized_name) return uncommitted_name;
  }
  return name;
}

Result<> CatalogStore::AddEditToBatch(const std::string& name, const TitleEdit& edit) {
  proto::TitleRecord new_title;
  const proto::TitleRecord* previous =
      batch_.titles.contains(name) ? &batch_.titles[name] : index_.FindByExactName(name);
  if (previous == nullptr) {
    new_title.set_name(name);
    new_title.set_title_id(loop_.GenerateRandom());
    previous = &new_title;
  }
  Draft draft{*previous};
  if (auto edited = edit(draft); !edited || !FinishEdit(*previous, draft.title, state_.stamp().epoch())) return edited;
  for (const Condition& condition : draft.conditions) batch_.conditions.emplace(condition.key, condition);
  if (draft.mutation) {
    batch_.byte_count += draft.mutation->value.value_or("").size();
    ++batch_.mutation_count;
    batch_.other_mutations[draft.mutation->key] = *draft.mutation;
  }
  batch_.byte_count += draft.title.ByteSizeLong();
  if (!batch_.titles.contains(name)) batch_.mutation_count += previous == &new_title ? 1 : 2;
  batch_.titles[name] = std::move(draft.title);
  return {};
}

void CatalogStore::UpdateState(StateEdit edit, Completion<> done) {
  QueueUpdate(
      [this, edit = std::move(edit)]() -> Result<> {
        StateDraft draft{batch_.state};
        if (auto edited = edit(draft); !edited) return edited;
        for (const Condition& condition : draft.conditions) batch_.conditions.emplace(condition.key, condition);
        batch_.state = std::move(draft.state);
        return {};
      },
      std::move(done));
}

Result<> CatalogStore::CheckComplete() const {
  if (auto restored = check_groups_(); !restored) return restored;
  if (state_.is_complete() && witness_gap_count_) return {};
  return MakeError(ErrorCode::kUnavailable,
                   "the catalog is being compared with the nodes, which needs a majority of each group");
}

Result<> CatalogStore::CheckAllTitlesAreKnown() const {
  if (auto complete = CheckComplete(); !complete || IsComparedWithMajority()) return complete;
  return MakeError(
      ErrorCode::kUnavailable,
      "etcd may lack titles, because at most half of the nodes of the lowest groups have answered since this "
      "head-end started or its reads of etcd were interrupted; see `stripecast status`, and start those that are down");
}

// Each acknowledged change of a title has left its stamp on a write quorum of every group that served the title.
Result<> CatalogStore::CheckTitleIsCurrent(const proto::TitleRecord& title) const {
  const auto is_in_compared_group = [this](const proto::ReplicaRecord& replica) {
    const proto::GroupEntry* entry = FindGroupEntry(state_.stamp(), replica.info().group());
    return IsServing(replica) && entry != nullptr && IsComparedWithGroup(entry->group_id(), read_gap_count_);
  };
  if (witness_gap_count_ == read_gap_count_ || std::ranges::any_of(title.replicas(), is_in_compared_group)) return {};
  return MakeError(
      ErrorCode::kUnavailable,
      "etcd may lack a change of \"{}\", because neither its groups nor a majority of the nodes of the lowest groups "
      "have answered since this head-end started or its reads of etcd were interrupted; see `stripecast status`",
      title.name());
}

void CatalogStore::MarkComparedWithGroup(uint64_t group_id, uint64_t gap_count) {
  RaiseValue((HasUnexplainedStamp() ? pending_gap_counts_ : gap_counts_by_group_id_)[group_id], gap_count);
}

bool CatalogStore::IsComparedWithGroup(uint64_t group_id, uint64_t min_gap_count) const {
  const auto entry = gap_counts_by_group_id_.find(group_id);
  return entry != gap_counts_by_group_id_.end() && entry->second >= min_gap_count;
}

Result<> CatalogStore::CheckEpoch(uint64_t epoch) const {
  if (is_loaded_ && state_.stamp().epoch() == epoch) return {};
  return MakeError(ErrorCode::kUnavailable, "etcd was rolled back, so the catalog is being restored from the nodes");
}

void CatalogStore::ObserveStamp(const proto::CatalogStamp& stamp) {
  const auto includes_stamp = [&stamp](const proto::CatalogStamp& other) { return IncludesStamp(other, stamp); };
  if (includes_stamp(state_.stamp()) || std::ranges::any_of(unexplained_stamps_, includes_stamp)) return;
  std::erase_if(unexplained_stamps_, std::bind_front(IncludesStamp, std::cref(stamp)));
  unexplained_stamps_.push_back(stamp);
}

void CatalogStore::Refresh(Completion<> done) {
  queued_refreshes_.push_back(std::move(done));
  ScheduleNextOperation();
}

// Every transaction is conditional on the state key, so one that rewrites it invalidates those still in transit.
void CatalogStore::SettleUpdates(Completion<> done) {
  const auto change_state = [](StateDraft& draft) {
    draft.state.set_sequence(draft.state.sequence() + 1);
    return Result<>();
  };
  UpdateState(change_state, std::move(done));
}

void CatalogStore::QueueUpdate(std::function<Result<>()> add_to_batch, Completion<> done) {
  queued_updates_.push_back({std::move(add_to_batch), std::move(done), loop_.Now() + kUpdateTimeout});
  if (queued_updates_.size() == 1) ScheduleNextOperation();
}

void CatalogStore::ScheduleNextOperation(Duration write_delay) {
  if (is_busy_) return;
  if (!queued_refreshes_.empty()) return timer_->StartAfter({});
  write_delay = std::clamp<Duration>(next_write_time_ - loop_.Now(), write_delay, kPollInterval);
  timer_->StartAfter(queued_updates_.empty() ? kPollInterval : write_delay);
}

void CatalogStore::FailWaitingCalls() {
  if (!is_busy_) return;
  stall_timer_->StartAfter(kStalledCallTimeout);
  const auto error = MakeError(ErrorCode::kUnavailable, "etcd has not answered for {} s", ToSeconds(kStallTimeout));
  for (auto* refreshes : {&active_refreshes_, &queued_refreshes_}) {
    for (Completion<>& done : std::exchange(*refreshes, {})) done(error);
  }
  for (Update& update : std::exchange(queued_updates_, {})) update.done(error);
}

void CatalogStore::RunNextOperation() {
  is_busy_ = true;
  operation_start_time_ = loop_.Now();
  stall_timer_->StartAfter(kStallTimeout);
  // A transaction that succeeds also proves that the copy is current.
  active_refreshes_ = std::exchange(queued_refreshes_, {});
  while (!queued_updates_.empty() && queued_updates_.front().deadline < loop_.Now()) {
    PostResult(
        loop_, std::move(queued_updates_.front().done),
        MakeError(ErrorCode::kUnavailable, "cannot update the catalog in etcd within {} s", ToSeconds(kUpdateTimeout)));
    queued_updates_.pop_front();
  }
  const bool can_write = !queued_updates_.empty() && loop_.Now() >= next_write_time_;
  if (needs_read_ || HasUnexplainedStamp() || !can_write) return reads_.AddTask(RunRead());
  CommitBatch();
}

void CatalogStore::RecordCurrentCopy() {
  if (loop_.Now() - std::exchange(current_time_, operation_start_time_) > kMaxReadInterval) ++read_gap_count_;
}

Task<> CatalogStore::RunRead() {
  const auto gap_counts = std::exchange(pending_gap_counts_, {});
  const Result<> result = co_await UpdateIndex();
  for (const auto& [group_id, gap_count] : gap_counts) {
    RaiseValue((result ? gap_counts_by_group_id_ : pending_gap_counts_)[group_id], gap_count);
  }
  needs_read_ = !result;
  if (result) RecordCurrentCopy();
  for (Completion<>& done : std::exchange(active_refreshes_, {})) done(result);
  is_busy_ = false;
  ScheduleNextOperation(result ? Duration() : kPollInterval);
  co_return {};
}

void CatalogStore::DiscardIndex() {
  discarded_entries_.push_back(std::exchange(index_, {}).ReleaseEntries());
  freeing_timer_->StartAfter({});
}

void CatalogStore::FreeDiscardedRecords() {
  CatalogIndex::EntryMap& entries = discarded_entries_.back();
  entries.erase(entries.begin(), std::ranges::next(entries.begin(), kMaxFreedRecordCount, entries.end()));
  if (entries.empty()) discarded_entries_.pop_back();
  if (!discarded_entries_.empty()) freeing_timer_->StartAfter(1ms);
}

Task<> CatalogStore::UpdateIndex() {
  // The records of an interrupted load may be those of a catalog that was replaced since.
  if (state_value_.empty()) DiscardIndex();
  // Only a stamp that existed before the read can prove a rollback.
  std::vector<proto::CatalogStamp> lost_stamps = unexplained_stamps_;
  lost_stamps.push_back(state_.stamp());
  auto changes = co_await reader_.ReadChanges(state_.sequence());
  if (!changes) co_return ForwardError(changes);
  std::erase_if(lost_stamps, std::bind_front(IncludesStamp, std::cref(changes->state.stamp())));

  const bool is_replaced =
      changes->state.catalog_id() != state_.catalog_id() || changes->state.sequence() < state_.sequence();
  if (!lost_stamps.empty() || (is_replaced && !state_value_.empty())) {
    SetState({}, "");
    DiscardIndex();
    is_loaded_ = false;
    for (const proto::CatalogStamp& stamp : lost_stamps) ObserveStamp(stamp);
    if (!lost_stamps.empty()) {
      const auto started = co_await StartEpoch(*changes, lost_stamps);
      if (!started && started.error().code != ErrorCode::kFailedPrecondition) co_return ForwardError(started);
    }
    co_return co_await UpdateIndex();
  }
  const Result<> applied = co_await reader_.ApplyChanges(*changes, index_);
  if (!applied) co_return applied;
  SetState(std::move(changes->state), std::move(changes->state_value));
  if (!std::exchange(is_loaded_, true)) load_time_ = loop_.Now();
  co_return {};
}

Task<Revision> CatalogStore::StartEpoch(const CatalogChanges& changes, std::span<const proto::CatalogStamp> stamps) {
  proto::CatalogState state;
  state.set_catalog_id(loop_.GenerateRandom());
  proto::CatalogStamp& new_stamp = *state.mutable_stamp();
  new_stamp.set_epoch(changes.state.stamp().epoch() + 1);
  MergeStampContents(new_stamp, changes.state.stamp());
  for (const proto::CatalogStamp& stamp : stamps) {
    new_stamp.set_epoch(std::max(new_stamp.epoch(), stamp.epoch() + 1));
    MergeStampContents(new_stamp, stamp);
  }
  spdlog::warn("etcd was wiped or restored from a snapshot; restoring the catalog from the nodes in epoch {}",
               new_stamp.epoch());
  writer_id_ = loop_.GenerateRandom();
  Transaction transaction{
      {MakeStateCondition(changes.state_value)},
      {{.key = GetCatalogRecordKey(0), .end_key = kCatalogStateKey}, MakeStateMutation(state, /*sequence=*/1)}};
  writer_id_ = loop_.GenerateRandom();  // This process never holds the state above, so it would not notice its loss.
  return CallAsync<Revision>(&KeyValueStore::Commit, store_, std::move(transaction));
}

void CatalogStore::SetState(proto::CatalogState state, std::string state_value) {
  if (!state.is_complete() && state.sequence() != state_.sequence()) restore_progress_time_ = loop_.Now();
  state_ = std::move(state);
  state_value_ = std::move(state_value);
  std::erase_if(unexplained_stamps_, std::bind_front(IncludesStamp, std::cref(state_.stamp())));
  usable_group_ids_ = {state_.restored_group_ids().begin(), state_.restored_group_ids().end()};
  for (const proto::GroupEntry& entry : state_.stamp().groups()) {
    if (entry.is_removed()) usable_group_ids_.erase(entry.group_id());
  }
}

Mutation CatalogStore::MakeStateMutation(proto::CatalogState& state, uint64_t sequence) const {
  state.set_format_version(kCatalogFormatVersion);
  state.set_sequence(sequence);
  AdvanceStamp(*state.mutable_stamp(), writer_id_, sequence);
  return {kCatalogStateKey, state.SerializeAsString()};
}

void CatalogStore::CommitBatch() {
  batch_.state = state_;
  while (!queued_updates_.empty() && batch_.updates.size() < kMaxRecordMutationCount &&
         batch_.mutation_count + 3 <= kMaxRecordMutationCount &&
         batch_.conditions.size() < kMaxTransactionOperations / 2 && batch_.byte_count < kMaxTransactionBytes / 2) {
    Update& update = batch_.updates.emplace_back(std::move(queued_updates_.front()));
    queued_updates_.pop_front();
    update.result = update.add_to_batch();
  }

  Transaction transaction{{MakeStateCondition(state_value_)}};
  for (const auto& [key, condition] : batch_.conditions) transaction.conditions.push_back(condition);
  for (const auto& [key, mutation] : batch_.other_mutations) transaction.mutations.push_back(mutation);
  uint64_t sequence = state_.sequence();
  for (const auto& [name, title] : batch_.titles) {
    if (const auto entry = index_.entries().find(name); entry != index_.entries().end()) {
      transaction.mutations.push_back({GetCatalogRecordKey(entry->second.sequence)});
    }
    transaction.mutations.push_back({GetCatalogRecordKey(++sequence), title.SerializeAsString()});
  }
  if (!batch_.titles.empty() || batch_.state.SerializeAsString() != state_value_) {
    if (state_value_.empty()) batch_.state.set_catalog_id(loop_.GenerateRandom());
    transaction.mutations.push_back(MakeStateMutation(batch_.state, sequence + 1));
  }
  store_.Commit(std::move(transaction),
                lifetime_.Bind([this, start_time = loop_.Now()](const Result<Revision>& result) {
                  FinishCommit(result, loop_.Now() - start_time);
                }));
}

// A transaction fails if another commits between its read and its write. Without a pause that grows with their number,
// many writers leave no interval that is long enough for one with a higher latency.
void CatalogStore::YieldToOtherWriters(Duration delay_per_writer) {
  if (loop_.Now() - std::exchange(last_commit_time_, loop_.Now()) > kUpdateTimeout) return;
  const auto& writers = state_.stamp().writers();
  const auto previous = std::ranges::find(writers, writer_id_, &proto::CatalogStamp::Writer::writer_id);
  const auto later_writer_count = writers.end() - previous - 1;
  if (later_writer_count < kMinContendingWriterCount) return;
  next_write_time_ = loop_.Now() + later_writer_count * delay_per_writer;
}

void CatalogStore::FinishCommit(const Result<Revision>& revision, Duration latency) {
  Batch batch = std::exchange(batch_, {});
  needs_read_ = !revision;
  const Duration max_delay = std::clamp<Duration>(2 * latency, 1ms, kMaxWriteDelay);
  if (revision) {
    RecordCurrentCopy();
    // A backlog, as in a restore, is limited by the rate of full transactions.
    if (queued_updates_.size() < kMaxRecordMutationCount / 2) YieldToOtherWriters(3 * max_delay);
    uint64_t sequence = state_.sequence();
    SetState(batch.state, batch.state.SerializeAsString());
    for (auto& [name, title] : batch.titles) index_.PutTitle(std::move(title), ++sequence);
    for (Update& update : batch.updates) update.done(update.result);
    for (Completion<>& done : active_refreshes_) done({});
  } else {
    std::ranges::move(active_refreshes_, std::back_inserter(queued_refreshes_));
    if (revision.error().code == ErrorCode::kFailedPrecondition) {
      std::move(batch.updates.rbegin(), batch.updates.rend(), std::front_inserter(queued_updates_));
    } else {
      writer_id_ = loop_.GenerateRandom();
      for (Update& update : batch.updates) update.done(ForwardError(revision));
    }
  }
  active_refreshes_.clear();
  is_busy_ = false;
  // The random delay lets other head-ends read and commit between this one's transactions.
  ScheduleNextOperation(Duration(loop_.GenerateRandom() % max_delay.count()));
}

}  // namespace stripecast
