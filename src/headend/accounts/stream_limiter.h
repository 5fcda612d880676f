#pragma once

#include <map>
#include <string>

#include "headend/accounts/account_streams.h"
#include "headend/accounts/shard_client.h"
#include "headend/streams/stream_router.h"

namespace stripecast {

// Revokes an account's active streams beyond the max_streams of the one that started last (see SelectExcessStreams).
// The account's shard names the streams, and their groups' records decide, so a late or repeated check is harmless. A
// check is repeated while a stream that is not yet in use would exceed the limit.
//
// Checks of one account may overlap on several head-ends. Each takes a ballot, and stores it in every stream that it
// reads. A stream refuses the revocation of a lower ballot, so the later check has seen all that the earlier one does.
// Not thread-safe.
class StreamLimiter {
 public:
  // The referents must outlive this object.
  StreamLimiter(StreamContext context, ShardClient& shards, StreamRouter& router, PeerMonitor& peers)
      : context_(context), shards_(shards), router_(router), peers_(peers) {}

  // Call it once the stream is registered, so that the last check after several concurrent admissions finds them all.
  void EnforceLimit(const std::string& account);
  // Checks the account of each limited stream in `group`, whose previous owner may have left checks unfinished. Its
  // rate is limited, and the latest starts come first. `group` must exist while the task does.
  Task<> CheckAccountsOfGroup(GroupIndex group);

 private:
  enum class CheckResult : uint8_t { kDone, kHasUnusedTicket, kSuperseded, kIncomplete };

  Task<> RepeatCheck(std::string account, uint64_t check_id);
  Task<CheckResult> CheckAccount(std::string account);
  // Sends `operation` to the group of each of `records`, and returns the results for the streams that exist.
  Task<RecordList> SendOperations(RecordList records, proto::StreamOperation operation);

  StreamContext context_;
  ShardClient& shards_;
  StreamRouter& router_;
  PeerMonitor& peers_;
  uint64_t last_check_id_ = 0;
  std::map<std::string, uint64_t> check_ids_;  // Only an account's latest check is repeated.
  TaskGroup checks_;
};

}  // namespace stripecast
