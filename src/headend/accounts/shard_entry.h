// Which account shards hold a stream or a revocation, and under which key: pure functions. All of it is part of the
// stored format; see docs/formats/positions.md.
#pragma once

#include <set>
#include <string_view>

#include "headend/streams/stream_id.h"
#include "protocol/stream_record.h"

namespace stripecast {

ShardIndex GetAccountShard(std::string_view account);
inline ShardIndex GetLinkShard(uint64_t link_id) { return link_id % kShardCount; }
// Returns a link id that is in the shard of `account`, unless that is empty.
uint64_t MakeLinkId(std::string_view account, uint64_t random);

// Returns the shard of the ticket's account, or else of its link, or else a random one.
ShardIndex ChooseStreamShard(const proto::Ticket& ticket, uint64_t random);
// Returns the shards of the ticket's stream id, account and links, each of which has a copy of the stream's record. It
// is one shard, unless an id is of an earlier release or the stream was resumed through another account's link.
std::set<ShardIndex> ListShards(const proto::Ticket& ticket);

// Returns the copy of `record` for `shard`. Its key differs from the stream's id, so a group can store both.
// `is_final` states that `record` was read from its group after the end of its reservation.
proto::StreamRecord MakeShardEntry(proto::StreamRecord record, ShardIndex shard, bool is_final = false);
// The inverse of MakeShardEntry. The result has is_pointer unless the copy is final.
proto::StreamRecord RestoreStreamRecord(proto::StreamRecord entry);
// Returns the restored and merged copies among `entries`, by stream id.
StreamRecordMap RestoreStreamRecords(const StreamRecordMap& entries);

proto::EntryQuery MakeAccountQuery(std::string_view account);
// Selects the copies in memory that have `link_id`. `account` is the link's, or empty if that is unknown.
proto::EntryQuery MakeLinkQuery(uint64_t link_id, std::string_view account);
// Selects the copy of the stream of `ticket`, which needs only its stream id and account.
proto::EntryQuery MakeStreamQuery(const proto::Ticket& ticket);

// Returns the record that revokes `link_id`, or else what was issued for `account` up to `revocation_unix_ms`.
proto::StreamRecord MakeRevocation(uint64_t link_id, std::string_view account, int64_t revocation_unix_ms);

}  // namespace stripecast
