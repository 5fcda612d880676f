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

  // Marks `missing_groups` as lacking idempotency keys. Fails if one of `answering_groups` has that mark, so one of two
  // groups always has every key.
  Task<> MarkLaggingGroups(HolderList answering_groups, HolderList missing_groups);
  Task<RangeResult> ReadLagMarks();
  // Fails if one of `marks` has been written again since it was read.
  Task<> ClearLagMarks(RangeResult marks);

  // Keeps `revocation` until DeleteRevocation or its expiry, because the record of a covered stream lacks it.
  Task<> StoreRevocation(const proto::StreamRecord& revocation);
  Task<> DeleteRevocation(const proto::StreamRecord& revocation);
  Task<std::vector<proto::StreamRecord>> ReadRevocations();

 private:
  Task<> Commit(Transaction transaction);
  Task<> DeleteExpiredRevocations();

  EventLoop& loop_;
  KeyValueStore& store_;
  Task<> expiry_ = DeleteExpiredRevocations();
};

}  // namespace stripecast
