#pragma once

#include <deque>
#include <optional>
#include <set>
#include <vector>

#include "base/task.h"
#include "base/token_bucket.h"
#include "headend/streams/peer_monitor.h"
#include "protocol/key_range.h"
#include "protocol/page_budget.h"

namespace stripecast {

// The owner's access to the stream records on the nodes of one group. Requests are sent in batches. A read
// sees every write that was requested before it. Destruction drops the pending completions. Not thread-safe.
class PositionQuorum {
 public:
  // This head-end must hold `group` under `claim_number`, in one term, for the lifetime of the object. Its recovery
  // read advances the start clock of `peers`, which must outlive it too.
  PositionQuorum(StreamContext context, PeerMonitor& peers, GroupIndex group, uint64_t claim_number);

  [[nodiscard]] const proto::OwnerFence& fence() const { return fence_; }

  // See PeerMonitor.
  uint64_t ReadStartClock() { return peers_.ReadStartClock(); }

  // Returns the merged record, which has no ticket if the stream is unknown.
  void ReadRecord(StreamId id, RecordCompletion done);
  // Returns a superset of the records that have a reservation: a node may have missed a release. After it, no earlier
  // owner can complete a write.
  void ReadReservedRecords(Completion<StreamRecordMap> done);

  // Returns `record` when a write quorum and a majority have it on disk. If `done` is empty, the nodes sync it with
  // their next commit.
  void WriteRecord(const proto::StreamRecord& record, RecordCompletion done = nullptr);

 private:
  struct PendingWrite;

  void ScheduleFlush();
  void FlushWrites();
  // Sends `write` to further nodes, up to `node_count` in total, and to one more after each failure.
  void SendWrite(const std::shared_ptr<PendingWrite>& write, size_t node_count);
  void FlushReads();
  void SendReadBatch();
  void CallReadQuorum(proto::ReadStreams request, Completion<StreamRecordMap> done);

  StreamContext context_;
  PeerMonitor& peers_;
  proto::OwnerFence fence_;
  TokenBucket immediate_batches_;
  std::unique_ptr<Timer> flush_timer_;
  proto::WriteStreams writes_;
  PageBudget write_budget_;  // Of `writes_`.
  std::vector<std::pair<proto::StreamRecord, RecordCompletion>> write_completions_;
  std::deque<std::pair<StreamId, RecordCompletion>> reads_;
  size_t pending_read_batch_count_ = 0;
  std::optional<TimePoint> recovery_warning_time_;  // A failed ReadReservedRecords is logged from then on.
  Lifetime lifetime_;
};

// The merged answers of a read quorum.
struct QuorumRead {
  StreamRecordMap records;
  bool is_current = false;  // A read quorum has caught up, so no acknowledged record is missing.
  // No read quorum has answered without the nodes that are catching up on a disk from a backup. In a search, each of
  // them adds a record that has may_be_stale and no id.
  bool relies_on_restored_disks = false;
  uint64_t max_start_epoch = 0;
  KeyCursor next_cursor = kEndCursor;  // See SearchGroupPage.
};

// Reads all pages of `request` from the nodes of `config`. It needs no owner.
Task<QuorumRead> SearchGroup(StreamContext context, const proto::GroupConfig& config, proto::FindStreams request);
// Reads only the page at `request.cursor`. The result has all records before its `next_cursor`, and no others.
Task<QuorumRead> SearchGroupPage(StreamContext context, const proto::GroupConfig& config, proto::FindStreams request);
// Reads all pages of `request`. If that has records, the nodes that answer are a shard write quorum. Otherwise it asks
// a shard read quorum of healthy nodes, and the others only if those do not suffice or take longer than `hedge_delay`.
void AccessGroupShards(StreamContext context, const GroupView& group, proto::AccessShards request, Duration hedge_delay,
                       Completion<QuorumRead> done);

// Sends `request`, whose response is Empty, to every node of `config`. Completes when `quorum` nodes have succeeded, by
// default a position write quorum.
void CallWriteQuorum(RpcClient& client, const proto::GroupConfig& config, const google::protobuf::MessageLite& request,
                     Duration timeout, Completion<> done, std::optional<uint32_t> quorum = {});

}  // namespace stripecast
