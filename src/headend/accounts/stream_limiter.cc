#include "headend/accounts/stream_limiter.h"

#include <algorithm>

#include "headend/accounts/shard_entry.h"
#include "headend/streams/rights_enforcer.h"
#include "io/loop_tasks.h"

namespace stripecast {
namespace {

constexpr Duration kRetryDelay = 5s;
constexpr Duration kRecheckDelay = 200ms;
constexpr Duration kAccountInterval = 50ms;
// While the same groups stay unavailable, a check would have the same result.
constexpr Duration kOutageRetryDelay = 5min;

std::vector<GroupIndex> ListUnavailableGroups(const ClusterView& cluster) {
  std::vector<GroupIndex> groups;
  for (const auto& [index, group] : cluster.GetGroups()) {
    if (!IsGroupAvailable(cluster, index)) groups.push_back(index);
  }
  return groups;
}

}  // namespace

void StreamLimiter::EnforceLimit(const std::string& account) {
  checks_.AddTask(RepeatCheck(account, check_ids_[account] = ++last_check_id_));
}

Task<> StreamLimiter::CheckAccountsOfGroup(GroupIndex group) {
  proto::FindStreams request;
  request.set_matches_limited_reservations(true);
  Result<QuorumRead> read = QuorumRead();
  while (!read || !read->is_current) {
    co_await SleepFor(context_.loop, kRetryDelay);
    read = co_await SearchGroup(context_, context_.cluster.FindGroup(group)->config, request);
  }
  RecordList records;
  for (auto& [id, record] : std::exchange(read->records, {})) records.push_back(std::move(record));
  SortByLatestStart(records);
  for (const proto::StreamRecord& record : records) {
    EnforceLimit(record.ticket().account());
    co_await SleepFor(context_.loop, kAccountInterval);
  }
  co_return {};
}

Task<> StreamLimiter::RepeatCheck(std::string account, uint64_t check_id) {
  const auto is_latest = [&] { return check_ids_.contains(account) && check_ids_.at(account) == check_id; };
  // Only a paused stream outlasts this without a connection, and it continues with another grant, which starts a check.
  const TimePoint deadline = context_.loop.Now() + (2 * context_.options.reconnect_grace) + kRetryDelay;
  while (is_latest()) {
    const std::vector<GroupIndex> unavailable_groups = ListUnavailableGroups(context_.cluster);
    const auto result = co_await CheckAccount(account);
    const TimePoint now = context_.loop.Now();
    if (*result == CheckResult::kSuperseded || (*result == CheckResult::kHasUnusedTicket && now < deadline)) {
      co_await SleepFor(context_.loop, kRecheckDelay);
    } else if (*result == CheckResult::kDone ||
               (*result == CheckResult::kHasUnusedTicket && unavailable_groups.empty())) {
      break;
    } else {
      do {
        co_await SleepFor(context_.loop, kRetryDelay);
      } while (is_latest() && !unavailable_groups.empty() && context_.loop.Now() < now + kOutageRetryDelay &&
               unavailable_groups == ListUnavailableGroups(context_.cluster));
    }
  }
  if (is_latest()) check_ids_.erase(account);
  co_return {};
}

Task<RecordList> StreamLimiter::SendOperations(RecordList records, proto::StreamOperation operation) {
  std::vector<Task<proto::StreamRecord>> calls;
  for (const proto::StreamRecord& record : records) {
    operation.set_stream_id(record.ticket().stream_id());
    calls.push_back(router_.SendOperation(record.ticket().group(), operation));
  }
  Result<RecordList> results = RecordList();
  for (const Task<proto::StreamRecord>& call : calls) {
    auto record = co_await call;
    if (record && results) results->push_back(std::move(*record));
    if (!record && record.error().code != ErrorCode::kNotFound) results = ForwardError(record);
  }
  co_return results;
}

Task<StreamLimiter::CheckResult> StreamLimiter::CheckAccount(std::string account) {
  // 1. List the streams that may be active in available groups.
  proto::AccessShards request;
  *request.mutable_query() = MakeAccountQuery(account);
  const auto read = co_await shards_.AccessShard(GetAccountShard(account), request, ShardConsistency::kAvailable);
  bool is_complete = read->consistency >= ShardConsistency::kAllWrites;
  RecordList copies;
  for (auto& [id, copy] : RestoreStreamRecords(read->records)) {
    ReleaseIfGroupIsRemoved(context_.cluster, copy);
    if (IsStreamActive(copy)) copies.push_back(std::move(copy));
  }
  if (MayExceedLimit(copies)) {
    is_complete &= std::erase_if(copies, [this](const proto::StreamRecord& copy) {
                     return !IsGroupAvailable(context_.cluster, copy.ticket().group());
                   }) == 0;
  }
  const CheckResult end_result = is_complete ? CheckResult::kDone : CheckResult::kIncomplete;
  if (!MayExceedLimit(copies)) co_return end_result;

  // 2. A revocation is final, so every stream that it counts must be confirmed.
  const uint64_t ballot = peers_.ReadStartClock();
  proto::StreamOperation operation;
  operation.mutable_look_up()->set_limit_ballot(ballot);
  auto streams = co_await SendOperations(std::move(copies), operation);
  if (!streams) co_return CheckResult::kIncomplete;
  std::erase_if(*streams, [this](const proto::StreamRecord& record) {
    return !IsStreamActive(record) || HasAccessEnded(context_, record);
  });
  for (const proto::StreamRecord& record : *streams) peers_.ObserveStartEpoch(record.limit_ballot());
  operation.mutable_revoke()->set_limit_ballot(ballot);
  const auto revoked = co_await SendOperations(SelectExcessStreams(*streams), operation);
  if (!revoked)
    co_return revoked.error().code == ErrorCode::kSupersededRequest ? CheckResult::kSuperseded
                                                                    : CheckResult::kIncomplete;
  const bool awaits_use = MayExceedLimit(*streams) && !std::ranges::all_of(*streams, IsTicketUsed);
  co_return awaits_use ? CheckResult::kHasUnusedTicket : end_result;
}

}  // namespace stripecast
