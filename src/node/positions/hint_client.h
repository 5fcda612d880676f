#pragma once

#include <optional>
#include <set>

#include "base/task.h"
#include "node/positions/claim_acceptor.h"
#include "node/positions/disk_version.h"
#include "node/positions/position_store.h"
#include "protocol/position_hints.pb.h"

namespace stripecast {

// In a group of three or four, sends each record that changes on this node to the HintStore of the group's owner, and
// stores the hints that this node may lack. A record stays in the log until its hint is protected, so that the next
// owner gets it even after a restart of this node. Not thread-safe.
class HintClient {
 public:
  // The referents must outlive this object. `on_settled` runs after each exchange that leaves IsSettled() true.
  HintClient(NodeContext context, const Membership& membership, const ClaimAcceptor& claims, PositionStore& store,
             Callback<> on_settled);

  // Requests all hints again. Call it whenever the node begins to catch up, or loses its slot.
  void Restart();
  // Returns true if the node has had all hints of the present owner since Restart.
  [[nodiscard]] bool IsSettled() const;
  [[nodiscard]] DiskVersion& disk_version() { return disk_version_; }
  [[nodiscard]] const DiskVersion& disk_version() const { return disk_version_; }

  // Includes the record of `id`, which is in memory, in the next exchange. With `is_urgent`, it is also sent at once.
  void AddRecord(StreamId id, bool is_urgent);
  // Syncs the log. Unless the owner has stopped answering, it also waits briefly until the urgent records that were
  // added in this callback are protected.
  void SyncRecords(Completion<> done);

 private:
  struct UnprotectedRecord {
    PositionLog::EntryHandle entry;
    std::optional<uint64_t> received_sequence;  // Set if the store has the present state of `entry`.
  };

  void QueueRecord(StreamId id);
  void QueueAllRecords();
  Task<> SyncAndAwaitOwner(Completion<> done);
  void ReleaseProtectedRecords(const std::set<StreamId>& sent_ids, const proto::HintPage& page);
  [[nodiscard]] bool IsEnabled() const;
  // Returns a request with the records of `ids`.
  [[nodiscard]] proto::ExchangeHints MakeRequest(const std::set<StreamId>& ids) const;
  void SendUrgentRecords();
  void StartExchange();
  void StorePage(const std::string& address, const proto::HintPage& page);
  void FinishExchange(const std::string& address, bool has_succeeded, bool has_more);

  NodeContext context_;
  const Membership& membership_;
  const ClaimAcceptor& claims_;
  PositionStore& store_;
  Callback<> on_settled_;

  DiskVersion disk_version_;
  std::map<StreamId, UnprotectedRecord> unprotected_records_;
  std::set<StreamId> unsent_ids_;
  std::set<StreamId> urgent_ids_;
  std::vector<Callback<>> urgent_waiters_;
  bool is_owner_responsive_ = false;
  uint64_t store_id_ = 0;
  uint64_t last_sequence_ = 0;
  std::optional<std::string> settled_address_;
  std::unique_ptr<Timer> timer_;
  Lifetime lifetime_;
  Lifetime exchange_lifetime_;
  TaskGroup syncs_;
};

}  // namespace stripecast
