#pragma once

#include "headend/accounts/revocation_set.h"
#include "headend/accounts/shard_client.h"
#include "headend/accounts/shard_witness.h"
#include "headend/streams/stream_router.h"

namespace stripecast {

// Keeps the copies of streams in their account shards, and reads them.
//
// Every grant is registered before it is answered, so a shard names the group of each stream's latest ticket, and a
// final copy is the stream's exact state. A registration and a revocation each write and then read, so one of two
// concurrent ones sees the other. Not thread-safe.
class StreamRegistry {
 public:
  // What its shards know about one stream.
  struct StreamCopy {
    proto::StreamRecord record;  // See RestoreStreamRecord. Empty if there is none.
    RevocationSet revocations;
    Result<> completeness;                        // Fails unless the answers have the requested consistency.
    bool has_all_writes = false;                  // They have kAllWrites, even if less was requested.
    std::optional<StreamRecordMap> link_streams;  // Only from ReadLink. See RestoreStreamRecords.
  };

  struct Registration {
    bool is_revoked = false;
    std::optional<proto::StreamRecord> later_copy;  // A concurrent grant has superseded this one.
    // That of an earlier ticket in another group, which may still serve it.
    std::optional<proto::StreamRecord> earlier_copy;
    bool is_replicated = false;     // See ShardTable::IsReplicated.
    bool may_exceed_limit = false;  // The account may have more active streams than a max_streams.
  };

  // The referents must outlive this object.
  StreamRegistry(StreamContext context, ShardClient& shards, ShardWitness& witness, StreamRouter& router);

  [[nodiscard]] StreamRouter& router() const { return router_; }

  // Reads the revocations that may cover `tickets`. Never fails.
  Task<ShardRead> ReadRevocations(const std::vector<proto::Ticket>& tickets);
  // Reads the copy of the stream with the id and account of `ticket`, and the revocations that may cover `ticket` or
  // `link_id`. With a stream id of 0, it reads only the latter. Fails if the answers lack even kAvailable.
  Task<StreamCopy> ReadStream(proto::Ticket ticket, uint64_t link_id, ShardConsistency consistency);
  // As ReadStream, for a `ticket` with a link and no stream id. The same requests read the link's copies in memory.
  Task<StreamCopy> ReadLink(proto::Ticket ticket);
  // As ReadStream, for the id of an idempotency key. With two members, it fails rather than miss the key's stream.
  Task<StreamCopy> ReadKeyStream(proto::Ticket ticket, uint64_t link_id);
  // Succeeds once no ReadKeyStream can miss `record`, which is registered.
  Task<> ConfirmKeyStream(proto::StreamRecord record);
  // As ReadStream, for a stream whose account is unknown.
  Task<StreamCopy> FindStream(StreamId id, uint64_t link_id, ShardConsistency consistency);

  // Stores the copy of `record` on its shards' disks.
  Task<Registration> RegisterStream(proto::StreamRecord record);
  // Stores it within a second, in one batch with others, and reconciles the stream if its shard contradicts it.
  // `record` is from the stream's group, and the copy is final if IsFinalState holds. `done`, which may be empty, gets
  // ShardTable::IsReplicated. A final copy is then on the holders' disks.
  void QueueCopy(const proto::StreamRecord& record, Callback<bool> done = nullptr);
  // Keeps the revocation of `record`, whose registration is not replicated, for the loss of the group that has it.
  Task<> WitnessRevocation(const proto::StreamRecord& record);
  // Returns the groups that store the copies of the stream with `ticket`.
  [[nodiscard]] std::vector<GroupIndex> ListHolders(const proto::Ticket& ticket) const;

  // Sends StreamOperation.reconcile to the group of `copy`.
  Task<proto::StreamRecord> ReconcileStream(const proto::StreamRecord& copy, const proto::StreamRecord& revocation);
  // Repeats that until it succeeds, or the group's own periodic copy would have the same effect.
  void QueueReconciliation(const proto::StreamRecord& copy, const proto::StreamRecord& revocation = {});

  // Sends `operation` to the home group of `id` if that is available, and otherwise to the first available holder of
  // its shard. Any group can perform it, and that choice only serializes concurrent ones.
  Task<proto::StreamRecord> SendOperation(StreamId id, proto::StreamOperation operation);
  // Fails while the shards may lack the streams that preceded them.
  Task<> ConfirmShardsAreBuilt();

 private:
  struct CopyBatch {
    StreamRecordMap entries;
    std::vector<std::pair<std::set<ShardIndex>, Callback<bool>>> callbacks;  // With the shards that each awaits.
  };

  Task<GroupIndex> ChooseCoordinator(StreamId id, const proto::StreamOperation& operation);
  Task<ShardRead> AccessShards(std::map<ShardIndex, proto::AccessShards> requests, ShardConsistency consistency);
  // Sends `request` to both of two members. One suffices only if the witness then marks the other as lagging.
  Task<ShardRead> AccessKeyShard(ShardIndex shard, proto::AccessShards request);
  void FlushCopies();
  Task<> WriteCopies(CopyBatch batch, proto::AccessShards::Durability durability);
  // Returns those of two members that are unavailable. With more members, no write depends on one alone.
  [[nodiscard]] HolderList ListUnavailableMembers() const;
  // Tells the witness about `lagging_groups_`, until that has succeeded for all of them.
  Task<> MarkLaggingGroups();
  Task<> RetryReconciliation(proto::StreamRecord copy, proto::StreamRecord revocation);

  StreamContext context_;
  ShardClient& shards_;
  ShardWitness& witness_;
  StreamRouter& router_;
  CopyBatch final_copies_;
  CopyBatch other_copies_;
  std::set<GroupIndex> lagging_groups_;  // They have missed a copy, and the witness does not know that yet.
  std::set<StreamId> witnessed_keys_;    // Of the copies that WitnessRevocation has stored.
  std::unique_ptr<Timer> flush_timer_;
  TaskGroup tasks_;
  TaskGroup lag_marks_;
};

// Returns whether no group serves a ticket of `record`, which is from the stream's own group.
bool IsFinalState(const ClusterView& cluster, const proto::StreamRecord& record);

// Returns whether the reports show enough nodes of `group` for `operation`. A group that can only be read still has the
// exact positions, so only a renewal does without it.
inline bool CanPerformOperation(const ClusterView& cluster, GroupIndex group, const proto::StreamOperation& operation) {
  return operation.has_renew() ? IsGroupWritable(cluster, group) : IsGroupAvailable(cluster, group);
}

// The owner of a group copies each of its active streams this often.
constexpr Duration kCopyInterval = 30s;

}  // namespace stripecast
