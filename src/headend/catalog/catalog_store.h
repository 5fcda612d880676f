#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "headend/catalog/catalog_reader.h"
#include "headend/catalog/catalog_view.h"

namespace stripecast {

// Keeps a CatalogIndex equal to the catalog in etcd, and writes changes to it.
//
// Each record's key is a sequence number, and a change moves the record to the next one. One range read from the last
// known number therefore returns every change, with no watch and no log to trim. Each transaction is conditional on the
// state key, so an edit counts only if it saw the whole current catalog; otherwise it runs again.
//
// A catalog in etcd that lacks a state which this head-end or a node has seen was rolled back. It is replaced with an
// empty one of a later epoch, which CatalogRestorer fills from the nodes.
class CatalogStore final : public CatalogView {
 public:
  // What an edit may change. `title` is a copy of the record, or has only a name and a new id.
  struct Draft {
    proto::TitleRecord title;
    std::vector<Condition> conditions;
    std::optional<Mutation> mutation;  // Of a key outside the catalog. It is committed only with a change of `title`.
  };
  struct StateDraft {
    proto::CatalogState state;
    std::vector<Condition> conditions;
  };
  // May run several times. A failure discards the draft.
  using TitleEdit = std::function<Result<>(Draft&)>;
  using StateEdit = std::function<Result<>(StateDraft&)>;

  CatalogStore(EventLoop& loop, KeyValueStore& store);

  // Concurrent updates share a transaction. After kUnavailable, the outcome is unknown.
  void UpdateTitle(std::string name, TitleEdit edit, Completion<> done);
  // As above, for the record that a user means by `name`, in any Unicode normalization. With `prefers_exact_name`, an
  // exact match is taken even if it is deleted. Fails with kUnavailable while the record may be outdated. The draft has
  // the name's pending window.
  void UpdateNamedTitle(std::string name, bool prefers_exact_name, TitleEdit edit, Completion<> done);
  void UpdateState(StateEdit edit, Completion<> done);

  [[nodiscard]] const CatalogIndex& index() const { return index_; }
  [[nodiscard]] const proto::CatalogState& state() const { return state_; }
  // During an edit: the records that earlier edits of the same transaction changed, which index() lacks.
  [[nodiscard]] const std::map<std::string, proto::TitleRecord>& uncommitted_titles() const { return batch_.titles; }

  // Reports a node's stamp. The next read discards the catalog unless it includes `stamp`.
  void ObserveStamp(const proto::CatalogStamp& stamp);
  // Returns whether that read is pending.
  [[nodiscard]] bool HasUnexplainedStamp() const { return !unexplained_stamps_.empty(); }
  // A process that has just started may have read a restored snapshot. The catalog is not complete until the witnesses
  // have accepted its stamp, and until then a group counts as restored only if a read quorum of it has.
  // Listings and lookups need the same again after each gap between reads, but admissions do not. `gap_count` is the
  // read_gap_count() at which the stamp was sent.
  void MarkComparedWithWitnesses(uint64_t gap_count) { witness_gap_count_ = std::max(witness_gap_count_, {gap_count}); }
  // A first version is acknowledged by half of the witnesses, so only more than half can show that none is missing.
  void MarkComparedWithMajority(uint64_t gap_count) {
    majority_gap_count_ = std::max(majority_gap_count_, {gap_count});
  }
  [[nodiscard]] bool IsComparedWithMajority() const { return majority_gap_count_ == read_gap_count_; }
  // It takes effect when a read has explained the stamps that were observed before.
  void MarkComparedWithGroup(uint64_t group_id, uint64_t gap_count);
  // Returns whether that has happened at `min_gap_count` or later.
  [[nodiscard]] bool IsComparedWithGroup(uint64_t group_id, uint64_t min_gap_count = 0) const;
  // CheckComplete also requires `check_groups`, which compares the catalog with the cluster's records.
  void SetGroupCheck(std::function<Result<>()> check_groups) { check_groups_ = std::move(check_groups); }
  // Fails with kUnavailable if the catalog of `epoch` has been discarded.
  [[nodiscard]] Result<> CheckEpoch(uint64_t epoch) const;
  [[nodiscard]] bool HasMarkersOfGroup(uint64_t group_id) const {
    return std::ranges::count(state_.restored_group_ids(), group_id) != 0;
  }
  // When this process first read the catalog of the present epoch.
  [[nodiscard]] TimePoint load_time() const { return load_time_; }
  // That time, or when this process last saw the catalog change while it was incomplete.
  [[nodiscard]] TimePoint restore_progress_time() const { return std::max(load_time_, restore_progress_time_); }

  [[nodiscard]] bool IsLoaded() const override { return is_loaded_; }
  [[nodiscard]] bool IsGroupRestored(uint64_t group_id) const override {
    return (witness_gap_count_ || IsComparedWithGroup(group_id)) && usable_group_ids_.contains(group_id);
  }
  [[nodiscard]] const proto::TitleRecord* FindByName(std::string_view name) const override {
    return index_.FindByName(name);
  }
  [[nodiscard]] const proto::TitleRecord* FindById(TitleId id) const override { return index_.FindById(id); }
  [[nodiscard]] const proto::TitleRecord* FindByReplica(ReplicaId id) const override {
    return index_.FindByReplica(id);
  }
  [[nodiscard]] FeedRates GetFeedRates(GroupIndex source_group) const override {
    return index_.GetGroupContents(source_group).feed_rates;
  }
  [[nodiscard]] Result<> CheckComplete() const override;
  [[nodiscard]] Result<> CheckAllTitlesAreKnown() const override;
  [[nodiscard]] Result<> CheckTitleIsCurrent(const proto::TitleRecord& title) const override;
  void Refresh(Completion<> done) override;
  void SettleUpdates(Completion<> done) override;

  // Rises after a pause of this process or an outage of etcd, in which etcd may have gained and lost a change unseen.
  [[nodiscard]] uint64_t read_gap_count() const { return read_gap_count_; }

 private:
  struct Update {
    std::function<Result<>()> add_to_batch;
    Completion<> done;
    TimePoint deadline;
    Result<> result;
  };
  struct Batch {
    std::vector<Update> updates;
    std::map<std::string, proto::TitleRecord> titles;
    std::map<std::string, Condition> conditions;
    std::map<std::string, Mutation> other_mutations;
    proto::CatalogState state;
    size_t byte_count = 0;
    size_t mutation_count = 0;
  };

  [[nodiscard]] std::string ResolveName(const std::string& name, bool prefers_exact_name) const;
  Result<> AddEditToBatch(const std::string& name, const TitleEdit& edit);
  void QueueUpdate(std::function<Result<>()> add_to_batch, Completion<> done);
  void ScheduleNextOperation(Duration write_delay = {});
  void RunNextOperation();
  // Fails the callers that wait for an operation which etcd does not answer.
  void FailWaitingCalls();
  void RecordCurrentCopy();
  Task<> RunRead();
  void DiscardIndex();
  void FreeDiscardedRecords();
  Task<> UpdateIndex();
  // Replaces the catalog that `changes` was read from with an empty one that includes each of `stamps`.
  Task<Revision> StartEpoch(const CatalogChanges& changes, std::span<const proto::CatalogStamp> stamps);
  void SetState(proto::CatalogState state, std::string state_value);
  // Completes `state` as that of a transaction that ends at `sequence`, and returns its write.
  Mutation MakeStateMutation(proto::CatalogState& state, uint64_t sequence) const;
  void CommitBatch();
  // Called after a commit, while `state_` still lists the writers that have committed since this one's previous commit.
  void YieldToOtherWriters(Duration delay_per_writer);
  void FinishCommit(const Result<Revision>& revision, Duration latency);

  EventLoop& loop_;
  KeyValueStore& store_;
  CatalogReader reader_;
  CatalogIndex index_;
  std::vector<CatalogIndex::EntryMap> discarded_entries_;
  proto::CatalogState state_;
  // The stored form of `state_`; empty if the key does not exist.
  std::string state_value_;
  bool is_loaded_ = false;
  TimePoint load_time_;
  TimePoint restore_progress_time_;
  std::set<uint64_t> usable_group_ids_;  // Of the groups that are restored and not removed.
  uint64_t writer_id_;
  std::vector<proto::CatalogStamp> unexplained_stamps_;  // Observed, and not included in that of `state_`.
  // The gap count of the last comparison of each kind.
  std::optional<uint64_t> witness_gap_count_;
  std::optional<uint64_t> majority_gap_count_;
  std::map<uint64_t, uint64_t> gap_counts_by_group_id_;
  std::map<uint64_t, uint64_t> pending_gap_counts_;  // They take effect once the next read has succeeded.
  std::function<Result<>()> check_groups_ = [] { return Result<>(); };
  bool needs_read_ = true;
  // One read or transaction runs at a time.
  bool is_busy_ = false;
  TimePoint operation_start_time_;
  TimePoint current_time_;  // The start of the last operation that succeeded.
  TimePoint last_commit_time_;
  TimePoint next_write_time_;
  uint64_t read_gap_count_ = 0;
  std::vector<Completion<>> queued_refreshes_;
  std::vector<Completion<>> active_refreshes_;
  std::deque<Update> queued_updates_;
  Batch batch_;
  std::unique_ptr<Timer> timer_;
  std::unique_ptr<Timer> stall_timer_ = loop_.CreateTimer([this] { FailWaitingCalls(); });
  std::unique_ptr<Timer> freeing_timer_ = loop_.CreateTimer([this] { FreeDiscardedRecords(); });
  TaskGroup reads_;
  Lifetime lifetime_;
};

}  // namespace stripecast
