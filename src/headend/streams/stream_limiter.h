#pragma once

#include <map>
#include <string>

#include "headend/streams/account_directory.h"

namespace stripecast {

// Revokes an account's oldest active streams beyond the max_streams of its latest admission.
//
// A search asks every node, so one round searches for all accounts that were admitted during the previous one. The
// number of requests is therefore independent of the rate of admissions. Not thread-safe.
class StreamLimiter {
 public:
  // `directory` must outlive this object.
  StreamLimiter(EventLoop& loop, AccountDirectory& directory) : loop_(loop), directory_(directory) {}

  // Call it once `ticket` is stored, so that the last search after several concurrent admissions finds them all.
  void EnforceLimit(const proto::Ticket& ticket);

 private:
  struct Check {
    size_t max_streams = 0;
    int failure_count = 0;
  };
  using CheckMap = std::map<std::string, Check>;  // By account.

  void StartRounds();
  Task<> RunRounds();
  Task<> RunRound(CheckMap checks);
  Task<> RevokeExcessStreams(std::string account, Check check, AccountDirectory::RecordList streams);
  Task<> RetryChecks(CheckMap checks);

  EventLoop& loop_;
  AccountDirectory& directory_;
  CheckMap queued_checks_;
  TaskGroup followups_;
  TaskGroup rounds_;
};

}  // namespace stripecast
