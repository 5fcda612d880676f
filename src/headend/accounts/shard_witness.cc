#include "headend/accounts/shard_witness.h"

#include <fmt/ranges.h>

#include "io/loop_tasks.h"

namespace stripecast {
namespace {

constexpr const char* kLagPrefix = "shards/lagging/";
constexpr const char* kRevocationPrefix = "shards/revocations/";
constexpr Duration kExpiryCheckInterval = 6h;

std::string GetLagKey(GroupIndex group) { return fmt::format("{}{}", kLagPrefix, group); }

std::string GetRevocationKey(const proto::StreamRecord& revocation) {
  return fmt::format("{}{}/{}", kRevocationPrefix, FormatId(GetStreamId(revocation)),
                     revocation.link_revocation_unix_ms());
}

}  // namespace

Task<> ShardWitness::Commit(Transaction transaction) {
  const auto revision = co_await CallAsync<Revision>(&KeyValueStore::Commit, store_, std::move(transaction));
  co_return revision ? Result<>() : ForwardError(revision);
}

Task<> ShardWitness::MarkLaggingGroups(HolderList answering_groups, HolderList missing_groups) {
  Transaction transaction;
  for (const GroupIndex group : answering_groups) transaction.conditions.push_back({GetLagKey(group), Revision{0}});
  for (const GroupIndex group : missing_groups) transaction.mutations.push_back({GetLagKey(group), "1"});
  const Result<> committed = co_await Commit(std::move(transaction));
  if (committed) co_return {};
  const bool is_lagging = committed.error().code == ErrorCode::kFailedPrecondition;
  co_return MakeError(ErrorCode::kUnavailable,
                      "cannot use an idempotency_key: group {} is unavailable, and {}; start that group, or admit "
                      "without a key",
                      fmt::join(missing_groups, " and "),
                      is_lagging ? "may have keys that the other group has missed"
                                 : "etcd cannot record that: " + committed.error().message);
}

Task<RangeResult> ShardWitness::ReadLagMarks() {
  return CallAsync<RangeResult>(&KeyValueStore::ReadAllPages, store_, MakePrefixRange(kLagPrefix));
}

Task<> ShardWitness::ClearLagMarks(RangeResult marks) {
  Transaction transaction;
  for (const KeyValue& mark : marks.entries) {
    transaction.conditions.push_back({mark.key, mark.revision});
    transaction.mutations.push_back({mark.key, std::nullopt});
  }
  return Commit(std::move(transaction));
}

Task<> ShardWitness::StoreRevocation(const proto::StreamRecord& revocation) {
  return Commit({.mutations = {{GetRevocationKey(revocation), revocation.SerializeAsString()}}});
}

Task<> ShardWitness::DeleteRevocation(const proto::StreamRecord& revocation) {
  return Commit({.mutations = {{GetRevocationKey(revocation), std::nullopt}}});
}

Task<std::vector<proto::StreamRecord>> ShardWitness::ReadRevocations() {
  const RangeRequest request = MakePrefixRange(kRevocationPrefix);
  const auto range = co_await CallAsync<RangeResult>(&KeyValueStore::ReadAllPages, store_, request);
  if (!range) co_return ForwardError(range);
  std::vector<proto::StreamRecord> revocations;
  for (const KeyValue& entry : range->entries) {
    if (!revocations.emplace_back().ParseFromString(entry.value)) revocations.pop_back();
  }
  co_return revocations;
}

Task<> ShardWitness::DeleteExpiredRevocations() {
  while (true) {
    co_await SleepFor(loop_, kExpiryCheckInterval);
    const auto revocations = co_await ReadRevocations();
    if (!revocations) continue;
    for (const proto::StreamRecord& revocation : *revocations) {
      if (loop_.GetWallTime() - GetUpdateTime(revocation) > kRevocationRetention) co_await DeleteRevocation(revocation);
    }
  }
}

}  // namespace stripecast
