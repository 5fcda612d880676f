#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "headend/catalog/catalog_reader.h"
#include "headend/catalog/catalog_view.h"

namespace stripecast {

// Keeps a CatalogIndex equal to the catalog in etcd, and writes changes to it.
//
// Each record's key is a sequence number, and a change moves the record to the next one. One range read from the last
// known number therefore returns every change, with no watch and no log to trim. Each transaction is conditional on the
// state key, so an edit counts only if it saw the whole current catalog; otherwise it runs again.
class CatalogStore final : public CatalogView {
 public:
  // What an edit may change. `title` is a copy of the record, or has only a name and a new id.
  struct Draft {
    proto::TitleRecord title;
    std::vector<Condition> conditions;
  };
  // May run several times. A failure discards the draft.
  using TitleEdit = std::function<Result<>(Draft&)>;
  using StateEdit = std::function<void(proto::CatalogState&)>;

  CatalogStore(EventLoop& loop, KeyValueStore& store);

  // Concurrent updates share a transaction. After kUnavailable, the outcome is unknown.
  void UpdateTitle(std::string name, TitleEdit edit, Completion<> done);
  void UpdateState(StateEdit edit, Completion<> done);

  [[nodiscard]] const CatalogIndex& index() const { return index_; }
  [[nodiscard]] const proto::CatalogState& state() const { return state_; }
  // During an edit: the records that earlier edits of the same transaction changed, which index() lacks.
  [[nodiscard]] const std::map<std::string, proto::TitleRecord>& uncommitted_titles() const { return batch_.titles; }

  [[nodiscard]] bool IsLoaded() const override { return is_loaded_; }
  [[nodiscard]] bool IsGroupRestored(uint64_t group_id) const override {
    return std::ranges::count(state_.restored_group_ids(), group_id) != 0;
  }
  [[nodiscard]] const proto::TitleRecord* FindByName(std::string_view name) const override {
    return index_.FindByName(name);
  }
  [[nodiscard]] const proto::TitleRecord* FindById(TitleId id) const override { return index_.FindById(id); }
  [[nodiscard]] const proto::TitleRecord* FindByReplica(ReplicaId id) const override {
    return index_.FindByReplica(id);
  }
  [[nodiscard]] Result<> CheckComplete() const override;
  // Fails with kUnavailable within `min_age` of a wipe of etcd or a restore from the nodes.
  [[nodiscard]] Result<> CheckRestoreAge(Duration min_age) const;
  void Refresh(Completion<> done) override;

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
    proto::CatalogState state;
    size_t byte_count = 0;
  };

  void QueueUpdate(std::function<Result<>()> add_to_batch, Completion<> done);
  void ScheduleNextOperation(Duration write_delay = {});
  [[nodiscard]] bool HasUnobservedRestore() const;
  void RunNextOperation();
  Task<> RunRead();
  Task<> UpdateIndex();
  void CommitBatch();
  void FinishCommit(const Result<Revision>& revision, Duration latency);

  EventLoop& loop_;
  KeyValueStore& store_;
  CatalogReader reader_;
  CatalogIndex index_;
  proto::CatalogState state_;
  // The stored form of `state_`; empty if the key does not exist.
  std::string state_value_;
  bool is_loaded_ = false;
  WallTime observed_restore_time_;
  WallTime restore_observation_time_;
  bool needs_read_ = true;
  // One read or transaction runs at a time.
  bool is_busy_ = false;
  std::vector<Completion<>> queued_refreshes_;
  std::vector<Completion<>> active_refreshes_;
  std::deque<Update> queued_updates_;
  Batch batch_;
  std::unique_ptr<Timer> timer_;
  TaskGroup reads_;
  Lifetime lifetime_;
};

}  // namespace stripecast
