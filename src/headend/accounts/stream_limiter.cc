#include "headend/accounts/stream_limiter.h"

#include <algorithm>

namespace stripecast {
namespace {

// Spreads a round's requests, so that they delay no admission. A round of 125 groups takes 2.5 s.
constexpr Duration kGroupInterval = 20ms;
constexpr Duration kRetryDelay = 5s;

bool MayExceedLimit(const RecordList& streams) {
  return std::ranges::any_of(streams, [&](const proto::StreamRecord& record) {
    return record.ticket().max_streams() != 0 && record.ticket().max_streams() < streams.size();
  });
}

}  // namespace

StreamLimiter::StreamLimiter(StreamContext context, AccountDirectory& directory, const GroupClaims& claims)
    : context_(context), directory_(directory), full_check_timer_(context.loop.CreateTimer([this, &claims] {
        for (const auto& [index, group] : context_.cluster.GetGroups()) {
          if (claims.IsHeld(index)) followups_.AddTask(QueueAccountsOfGroup(group.config));
        }
      })) {}

void StreamLimiter::EnforceLimit(const proto::Ticket& ticket) {
  if (ticket.max_streams() == 0) return;
  queued_accounts_.insert(ticket.account());
  StartRounds();
}

void StreamLimiter::ScheduleFullCheck() {
  if (!full_check_timer_->IsRunning()) full_check_timer_->StartAfter(kRetryDelay);
}

Task<> StreamLimiter::QueueAccountsOfGroup(proto::GroupConfig config) {
  proto::FindStreams request;
  request.set_matches_limited_reservations(true);
  const auto read = co_await SearchGroup(context_, config, request);
  if (!read || !read->is_current) ScheduleFullCheck();
  if (!read) co_return {};
  for (const auto& [id, record] : read->records) queued_accounts_.insert(record.ticket().account());
  StartRounds();
  co_return {};
}

void StreamLimiter::StartRounds() {
  if (rounds_.running_count() == 0) rounds_.AddTask(RunRounds());
}

Task<> StreamLimiter::RunRounds() {
  while (!queued_accounts_.empty()) co_await RunRound(std::exchange(queued_accounts_, {}));
  co_return {};
}

Task<> StreamLimiter::RunRound(std::set<std::string> accounts) {
  proto::FindStreams request;
  for (const std::string& account : accounts) request.add_account_hashes(HashAccount(account));
  std::sort(request.mutable_account_hashes()->begin(), request.mutable_account_hashes()->end());
  auto found = co_await SearchGroups(context_, request, kGroupInterval);

  std::map<std::string, RecordList> streams_by_account;
  for (proto::StreamRecord& record : found->streams) {
    auto& streams = streams_by_account[record.ticket().account()];
    streams.push_back(std::move(record));
  }
  for (auto& [account, streams] : streams_by_account) {
    if (MayExceedLimit(streams)) followups_.AddTask(RevokeExcessStreams(account, std::move(streams)));
  }
  if (!found->completeness) ScheduleFullCheck();
  co_return {};
}

// A revocation is final, so it needs every stream that it counts to be confirmed.
Task<> StreamLimiter::RevokeExcessStreams(std::string account, RecordList streams) {
  RecordList ended_streams;
  if (std::ranges::any_of(streams, MayBeDuplicate)) {
    // The viewer of a delayed admission may have come and gone in another stream.
    proto::FindStreams request;
    request.set_account(account);
    request.set_includes_archive(true);
    request.set_omits_buckets(true);
    auto found = co_await SearchGroups(context_, request);
    std::ranges::copy_if(found->streams, std::back_inserter(ended_streams), std::not_fn(IsStreamActive));
  }
  auto confirmed = co_await directory_.ConfirmActiveStreams(std::move(streams));
  Result<> result = confirmed->completeness;
  std::ranges::move(ended_streams, std::back_inserter(confirmed->streams));
  if (result) result = co_await directory_.RevokeStreams(SelectExcessStreams(std::move(confirmed->streams)));
  if (!result) ScheduleFullCheck();
  co_return {};
}

}  // namespace stripecast
