#pragma once

#include <list>

#include "base/task.h"
#include "headend/streams/hint_table.h"
#include "headend/streams/stream_context.h"
#include "metadata/key_value_store.h"

namespace stripecast {

// Hinted handoff of stream records for a group of three or four, which has no node for a spare copy.
//
// Nodes send each record that changes. The store keeps it until every slot is up and has it on disk, and writes it to
// etcd unless every slot has sent it. A write that one node has missed thus outlasts the loss of the disks that
// acknowledged it and of this process. A hint is a copy of what a node has stored, which a catch-up could have copied
// as well, so it needs no fence. The store also keeps each slot's last disk version in etcd, by which a node
// recognizes an old disk. Not thread-safe.
class HintStore {
 public:
  // This head-end must hold `group`, in one term, for the lifetime of the object. `store` must outlive it.
  HintStore(StreamContext context, KeyValueStore& store, GroupIndex group);

  void HandleExchange(const proto::ExchangeHints& request, const RpcResponder& responder);

 private:
  struct SlotProgress {
    uint64_t epoch = 0;
    uint64_t last_sequence = 0;
    TimePoint request_time;
    uint64_t disk_version = 0;
    bool has_caught_up = false;
  };

  struct UrgentRequest {
    std::vector<StreamId> ids;
    uint64_t sequence = 0;
    RpcResponder responder;
  };

  [[nodiscard]] const GroupView& GetGroup() const { return *context_.cluster.FindGroup(group_); }
  [[nodiscard]] bool IsDurable() const;
  void RecordProgress(const proto::ExchangeHints& request, uint64_t last_sequence);
  // Returns whether a write quorum of current nodes has run on without `slot`, whose disk version is then cleared.
  [[nodiscard]] bool HasFallenBehind(SlotIndex slot) const;
  void AnswerUrgentRequests();
  // Starts a read or a write of etcd within `delay`, or after the one that is in progress.
  void ScheduleUpdate(Duration delay);
  Task<> UpdateEtcd();
  Task<> LoadHints();
  Task<> CommitChanges();

  StreamContext context_;
  KeyValueStore& store_;
  GroupIndex group_;
  std::string key_prefix_;
  uint64_t store_id_;
  TimePoint start_time_ = context_.loop.Now();
  HintTable table_;
  std::map<SlotIndex, SlotProgress> slots_;
  std::list<UrgentRequest> urgent_requests_;

  std::optional<proto::DiskVersions> disk_versions_;  // As in etcd; nullopt until the first read.
  std::optional<Revision> revision_;                  // Of their key; nullopt if etcd must be read again.
  bool has_failed_ = false;                           // In the last update.
  TimePoint commit_time_;
  std::optional<TimePoint> update_start_time_;  // Set during an update.
  TimePoint next_update_time_ = TimePoint::max();
  std::unique_ptr<Timer> timer_;
  TaskGroup updates_;
};

// Deletes the keys that the HintStores of removed groups have left in etcd. It never ends.
Task<> DeleteHintsOfRemovedGroups(StreamContext context, KeyValueStore& store);

}  // namespace stripecast
