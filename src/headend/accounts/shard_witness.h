#pragma once

#include "base/task.h"
#include "headend/accounts/shard_table.h"
#include "io/event_loop.h"
#include "metadata/key_value_store.h"
#include "protocol/stream_record.h"

namespace stripecast {

// Records in etcd what a group has missed while it was unavailable. A returned group's own disks cannot show that, and
// the groups that have the records may be unavailable or abandoned by then. See docs/formats/positions.md.
// Not thread-safe.
class ShardWitness {
 public:
  // The referents must outlive this object.
  ShardWitness(EventLoop& loop, KeyValueStore& store) : loop_(loop), store_(store) {}

  struct LagMarks {
    RangeResult marks;
    // False after a wipe of etcd, which may have had further marks, and until the first ClearLagMarks.
    bool is_complete = false;
  };

  // Marks `missing_groups` as lacking writes. Fails if one of `answering_groups` may have that mark, so if every write
  // of an idempotency key names the groups that have stored it, one of two groups always has every key.
  Task<> MarkLaggingGroups(HolderList answering_groups, HolderList missing_groups);
  Task<LagMarks> ReadLagMarks();
  Task<bool> HasLagMark(GroupIndex group);
  // Call it once each group has the records that the other had when `marks` was read. Fails if one of them has been
  // written again since.
  Task<> ClearLagMarks(LagMarks marks);

  // Keeps `revocation` until DeleteRevocation or its expiry, because the record of a covered stream lacks it.
  // It may also be the shard's copy of a revoked stream, which one of two members lacks.
  Task<> StoreRevocation(const proto::StreamRecord& revocation);
  Task<> DeleteRevocation(const proto::StreamRecord& revocation);
  Task<std::vector<proto::StreamRecord>> ReadRevocations();

 private:
  Task<> Commit(Transaction transaction);
  Task<bool> HasKey(const std::string& key);
  Task<> DeleteExpiredRevocations();

  EventLoop& loop_;
  KeyValueStore& store_;
  Task<> expiry_ = DeleteExpiredRevocations();
};

}  // namespace stripecast
