#include "headend/streams/stream_limiter.h"

#include <algorithm>

#include "io/loop_tasks.h"

namespace stripecast {
namespace {

// Spreads a round's requests, so that they delay no admission. A round of 125 groups takes 2.5 s.
constexpr Duration kGroupInterval = 20ms;
constexpr Duration kRetryDelay = 5s;
constexpr int kMaxAttemptCount = 12;

}  // namespace

void StreamLimiter::EnforceLimit(const proto::Ticket& ticket) {
  if (ticket.max_streams() == 0) return;
  queued_checks_[ticket.account()] = {ticket.max_streams()};
  StartRounds();
}

void StreamLimiter::StartRounds() {
  if (rounds_.running_count() == 0) rounds_.AddTask(RunRounds());
}

Task<> StreamLimiter::RunRounds() {
  while (!queued_checks_.empty()) co_await RunRound(std::exchange(queued_checks_, {}));
  co_return {};
}

Task<> StreamLimiter::RunRound(CheckMap checks) {
  proto::FindStreams request;
  for (const auto& [account, check] : checks) request.add_account_hashes(HashAccount(account));
  std::sort(request.mutable_account_hashes()->begin(), request.mutable_account_hashes()->end());
  auto found = co_await directory_.SearchGroups(request, kGroupInterval);

  std::map<std::string, AccountDirectory::RecordList> streams_by_account;
  for (proto::StreamRecord& record : found->streams) {
    auto& streams = streams_by_account[record.ticket().account()];
    streams.push_back(std::move(record));
  }
  for (auto& [account, streams] : streams_by_account) {
    const auto check = checks.find(account);
    if (check == checks.end() || streams.size() <= check->second.max_streams) continue;
    followups_.AddTask(RevokeExcessStreams(account, check->second, std::move(streams)));
  }
  if (!found->completeness) followups_.AddTask(RetryChecks(std::move(checks)));
  co_return {};
}

// A revocation is final, so it needs every stream that it counts to be confirmed.
Task<> StreamLimiter::RevokeExcessStreams(std::string account, Check check, AccountDirectory::RecordList streams) {
  auto confirmed = co_await directory_.ConfirmActiveStreams(std::move(streams));
  Result<> result = confirmed->completeness;
  if (result && confirmed->streams.size() > check.max_streams) {
    const auto first_excess = confirmed->streams.begin() + static_cast<ptrdiff_t>(check.max_streams);
    result = co_await directory_.RevokeStreams(AccountDirectory::RecordList(first_excess, confirmed->streams.end()));
  }
  if (result) co_return {};
  CheckMap checks;
  checks[account] = check;
  co_return co_await RetryChecks(std::move(checks));
}

Task<> StreamLimiter::RetryChecks(CheckMap checks) {
  co_await SleepFor(loop_, kRetryDelay);
  for (auto& [account, check] : checks) {
    if (++check.failure_count < kMaxAttemptCount) queued_checks_.try_emplace(account, check);
  }
  StartRounds();
  co_return {};
}

}  // namespace stripecast
