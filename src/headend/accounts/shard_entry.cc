#include "headend/accounts/shard_entry.h"

#include "headend/accounts/revocation_set.h"

namespace stripecast {
namespace {

// A node's archive has one file for each value of a key's first bits, so one read finds all of an account's streams.
constexpr int kBucketShift = 52;

uint64_t MixAccountHash(std::string_view account) { return MixHash(HashAccount(account), 0); }

uint64_t GetBucket(const proto::Ticket& ticket) {
  return (ticket.account().empty() ? ticket.stream_id() : MixAccountHash(ticket.account())) >> kBucketShift;
}

}  // namespace

ShardIndex GetAccountShard(std::string_view account) { return MixAccountHash(account) % kShardCount; }

uint64_t MakeLinkId(std::string_view account, uint64_t random) {
  return account.empty() ? random : random - GetLinkShard(random) + GetAccountShard(account);
}

ShardIndex ChooseStreamShard(const proto::Ticket& ticket, uint64_t random) {
  if (!ticket.account().empty()) return GetAccountShard(ticket.account());
  return ticket.link_id() != 0 ? GetLinkShard(ticket.link_id()) : random % kShardCount;
}

std::set<ShardIndex> ListShards(const proto::Ticket& ticket) {
  std::set<ShardIndex> shards;
  if (ticket.stream_id() != 0) shards.insert(GetStreamShard(StreamId{ticket.stream_id()}));
  if (!ticket.account().empty()) shards.insert(GetAccountShard(ticket.account()));
  for (const uint64_t link_id : {ticket.link_id(), ticket.first_link_id()}) {
    if (link_id != 0) shards.insert(GetLinkShard(link_id));
  }
  return shards;
}

proto::StreamRecord MakeShardEntry(proto::StreamRecord record, ShardIndex shard, bool is_final) {
  proto::Ticket& ticket = *record.mutable_ticket();
  proto::ShardEntry& entry = *record.mutable_shard_entry();
  entry.set_shard(shard);
  entry.set_stream_id(ticket.stream_id());
  if (is_final) entry.set_final_epoch(ticket.resume_epoch());
  ticket.set_stream_id(GetBucket(ticket) << kBucketShift | MixHash(ticket.stream_id(), shard) >> (64 - kBucketShift));
  record.clear_may_be_stale();
  record.clear_is_pointer();
  record.clear_limit_ballot();
  record.clear_final_copy_epoch();
  record.clear_has_revoked_copy();
  return record;
}

proto::StreamRecord RestoreStreamRecord(proto::StreamRecord entry) {
  entry.set_is_pointer(!IsFinalCopy(entry));
  entry.mutable_ticket()->set_stream_id(entry.shard_entry().stream_id());
  entry.clear_shard_entry();
  return entry;
}

StreamRecordMap RestoreStreamRecords(const StreamRecordMap& entries) {
  StreamRecordMap records;
  for (const auto& [key, entry] : entries) {
    if (IsShardCopy(entry))
      MergeStreamRecord(RestoreStreamRecord(entry), records[StreamId{entry.shard_entry().stream_id()}]);
  }
  return records;
}

proto::EntryQuery MakeAccountQuery(std::string_view account) {
  proto::EntryQuery query;
  query.set_account(std::string(account));
  query.set_bucket(MixAccountHash(account) >> kBucketShift);
  return query;
}

proto::EntryQuery MakeLinkQuery(uint64_t link_id, std::string_view account) {
  proto::EntryQuery query;
  query.set_link_id(link_id);
  if (!account.empty()) query.set_bucket(MakeAccountQuery(account).bucket());
  return query;
}

proto::EntryQuery MakeStreamQuery(const proto::Ticket& ticket) {
  proto::EntryQuery query;
  query.set_stream_id(ticket.stream_id());
  query.set_bucket(GetBucket(ticket));
  query.set_includes_archive(true);
  return query;
}

proto::StreamRecord MakeRevocation(uint64_t link_id, std::string_view account, int64_t revocation_unix_ms) {
  proto::StreamRecord revocation;
  revocation.set_is_revoked(true);
  revocation.set_link_revocation_unix_ms(revocation_unix_ms);
  proto::Ticket& ticket = *revocation.mutable_ticket();
  ticket.set_account(std::string(account));
  ticket.set_link_id(link_id);
  ticket.set_stream_id(std::to_underlying(GetRevocationId(link_id, account)));
  revocation.mutable_shard_entry()->set_shard(link_id != 0 ? GetLinkShard(link_id) : GetAccountShard(account));
  return revocation;
}

}  // namespace stripecast
