#pragma once

#include "tools/load/http/server_selector.h"
#include "tools/load/workload.h"

namespace stripecast {

// What a policy knows about the download of one file.
struct FetchState {
  FileLocation location;
  uint32_t timeout_count = 0;  // Of its earlier attempts.
};

struct FetchAttempt {
  ServerHandle server;
  TimePoint start_time;
  Duration idle_timeout{};
  bool requests_remainder = false;  // Uses `Range` instead of discarding the bytes of the earlier attempts.
};

// Decides where one player sends its requests, and what it does after a failure.
class FetchPolicy {
 public:
  virtual ~FetchPolicy() = default;
  virtual FetchAttempt PlanAttempt(const FetchState& state) = 0;
  virtual void RecordSuccess(const FetchAttempt& attempt) = 0;
  // Returns the delay before the next attempt.
  virtual Duration RecordFailure(const FetchState& state, const FetchAttempt& attempt, const Error& error) = 0;
};

// Returns the policy of `http_default` for that `kind`, and otherwise the loader's. `selector` must outlive it.
std::unique_ptr<FetchPolicy> CreateFetchPolicy(PlayerKind kind, const EventLoop& loop, ServerSelector& selector,
                                               Duration loader_idle_timeout = 1s);

}  // namespace stripecast
