#pragma once

#include <map>
#include <string>

#include "headend/accounts/account_directory.h"

namespace stripecast {

// Revokes an account's active streams beyond the max_streams of the one that started last (see SelectExcessStreams).
// The stored records decide, so a late or repeated check is harmless. A check is repeated while a stream that is not
// yet in use would exceed the limit.
//
// Checks of one account may overlap on several head-ends. Each takes a ballot, and stores it in every stream that it
// reads. A stream refuses the revocation of a lower ballot, so the later check has seen all that the earlier one does.
//
// A search asks every node, so one round searches for all accounts that were admitted during the previous one. The
// number of requests is therefore independent of the rate of admissions. Not thread-safe.
class StreamLimiter {
 public:
  // The referents must outlive this object.
  StreamLimiter(StreamContext context, AccountDirectory& directory, PeerMonitor& peers, const GroupClaims& claims);

  // Call it once `record` is stored, so that the last search after several concurrent admissions finds them all.
  void EnforceLimit(const proto::StreamRecord& record);
  // Soon checks every account that has a limited stream in an owned or claimed group, and repeats that until it
  // succeeds.
  void ScheduleFullCheck();

 private:
  // By account, the time until which its check is repeated for an unused ticket.
  using RecheckDeadlines = std::map<std::string, TimePoint>;

  // Without `deadline`, the repetitions last as long as a new ticket's reservation waits for its viewer.
  void QueueAccount(const std::string& account, std::optional<TimePoint> deadline = std::nullopt);
  Task<> RunRounds();
  Task<> RunRound(RecheckDeadlines accounts);
  Task<> RevokeExcessStreams(std::string account, RecordList streams, TimePoint deadline);
  Task<> QueueAccountsOfGroup(proto::GroupConfig config);

  StreamContext context_;
  AccountDirectory& directory_;
  PeerMonitor& peers_;
  RecheckDeadlines queued_accounts_;
  std::unique_ptr<Timer> full_check_timer_;
  TaskGroup followups_;
  TaskGroup rounds_;
};

}  // namespace stripecast
