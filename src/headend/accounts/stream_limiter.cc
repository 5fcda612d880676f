#include "headend/accounts/stream_limiter.h"

#include <algorithm>

#include "io/loop_tasks.h"

namespace stripecast {
namespace {

// Spreads a round's requests, so that they delay no admission. A round of 125 groups takes 2.5 s.
constexpr Duration kGroupInterval = 20ms;
constexpr Duration kRetryDelay = 5s;
constexpr Duration kRecheckDelay = 200ms;

bool MayExceedLimit(const RecordList& streams) {
  return std::ranges::any_of(streams, [&](const proto::StreamRecord& record) {
    return record.viewer().max_streams() != 0 && record.viewer().max_streams() < streams.size();
  });
}

}  // namespace

StreamLimiter::StreamLimiter(StreamContext context, AccountDirectory& directory, PeerMonitor& peers,
                             const GroupClaims& claims)
    : context_(context),
      directory_(directory),
      peers_(peers),
      full_check_timer_(context.loop.CreateTimer([this, &claims] {
        for (const auto& [index, group] : context_.cluster.GetGroups()) {
          if (claims.IsHeld(index)) followups_.AddTask(QueueAccountsOfGroup(group.config));
        }
      })) {}

void StreamLimiter::EnforceLimit(const proto::StreamRecord& record) {
  if (record.viewer().max_streams() != 0) QueueAccount(record.ticket().account());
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
  for (const auto& [id, record] : read->records) QueueAccount(record.ticket().account());
  co_return {};
}

void StreamLimiter::QueueAccount(const std::string& account, std::optional<TimePoint> deadline) {
  // Only a paused stream outlasts this without a connection, and it continues with another grant, which starts a check.
  const TimePoint new_deadline = context_.loop.Now() + (2 * context_.options.reconnect_grace) + kRetryDelay;
  queued_accounts_[account] = std::max(queued_accounts_[account], deadline.value_or(new_deadline));
  if (rounds_.running_count() == 0) rounds_.AddTask(RunRounds());
}

Task<> StreamLimiter::RunRounds() {
  while (!queued_accounts_.empty()) co_await RunRound(std::exchange(queued_accounts_, {}));
  co_return {};
}

Task<> StreamLimiter::RunRound(RecheckDeadlines accounts) {
  proto::FindStreams request;
  for (const auto& [account, deadline] : accounts) request.add_account_hashes(HashAccount(account));
  std::sort(request.mutable_account_hashes()->begin(), request.mutable_account_hashes()->end());
  auto found = co_await SearchGroups(context_, request, kGroupInterval);

  std::map<std::string, RecordList> streams_by_account;
  for (proto::StreamRecord& record : found->streams) {
    auto& streams = streams_by_account[record.ticket().account()];
    streams.push_back(std::move(record));
  }
  for (auto& [account, streams] : streams_by_account) {
    if (MayExceedLimit(streams))
      followups_.AddTask(RevokeExcessStreams(account, std::move(streams), accounts[account]));
  }
  if (!found->completeness) ScheduleFullCheck();
  co_return {};
}

// A revocation is final, so it needs every stream that it counts to be confirmed.
Task<> StreamLimiter::RevokeExcessStreams(std::string account, RecordList streams, TimePoint deadline) {
  const uint64_t ballot = peers_.ReadStartClock();
  const auto confirmed = co_await directory_.ConfirmActiveStreams(std::move(streams), ballot);
  for (const proto::StreamRecord& record : confirmed->streams) peers_.ObserveStartEpoch(record.limit_ballot());
  Result<> result = confirmed->completeness;
  if (result) result = co_await directory_.RevokeStreams(SelectExcessStreams(confirmed->streams), ballot);
  if (!result && result.error().code != ErrorCode::kSupersededRequest) {
    ScheduleFullCheck();
  } else if (!result || (context_.loop.Now() < deadline && !std::ranges::all_of(confirmed->streams, IsTicketUsed))) {
    co_await SleepFor(context_.loop, kRecheckDelay);
    QueueAccount(account, deadline);
  }
  co_return {};
}

}  // namespace stripecast
