#include "headend/accounts/shard_witness.h"

#include <fmt/ranges.h>

#include "io/loop_tasks.h"

namespace stripecast {
namespace {

constexpr const char* kLagPrefix = "shards/lagging/";
constexpr const char* kCompletenessKey = "has-shard-lag-marks";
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
  if (!answering_groups.empty()) transaction.conditions.push_back({kCompletenessKey, std::string("1")});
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

Task<bool> ShardWitness::HasKey(const std::string& key) {
  const RangeRequest request{.start_key = key, .end_key = key + '\0'};
  const auto range = co_await CallAsync<RangeResult>(&KeyValueStore::ReadRange, store_, request);
  if (!range) co_return ForwardError(range);
  co_return !range->entries.empty();
}

Task<ShardWitness::LagMarks> ShardWitness::ReadLagMarks() {
  const RangeRequest request = MakePrefixRange(kLagPrefix);
  auto marks = co_await CallAsync<RangeResult>(&KeyValueStore::ReadAllPages, store_, request);
  if (!marks) co_return ForwardError(marks);
  const auto is_complete = co_await HasKey(kCompletenessKey);
  if (!is_complete) co_return ForwardError(is_complete);
  co_return LagMarks{std::move(*marks), *is_complete};
}

Task<bool> ShardWitness::HasLagMark(GroupIndex group) { return HasKey(GetLagKey(group)); }

Task<> ShardWitness::ClearLagMarks(LagMarks marks) {
  Transaction transaction;
  // Without the key, no group stores an idempotency key alone, so the copy has covered all of them.
  if (!marks.is_complete) transaction.mutations.push_back({kCompletenessKey, "1"});
  for (const KeyValue& mark : marks.marks.entries) {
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
