#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "io/runtime.h"
#include "protocol/api_error.h"

namespace stripecast {

struct ApiRequest {
  std::string method = "GET";
  std::string target;      // The percent-encoded path and query; see EncodeUrlComponent.
  Json body;               // Null sends no body.
  Duration timeout = 15s;  // For all attempts together.
  // Takes a command number before the first attempt, so that a delayed attempt cannot undo a later command. `target`
  // must have no query.
  bool is_command = false;
  // Adds the field "age_ms" to the body of each attempt: the time since the first.
  bool sends_age = false;
  // An attempt without a response after this time, which then doubles, is joined by one on the next head-end. After
  // packet loss, one connection can be silent for many seconds while its head-end answers probes on another.
  std::optional<Duration> attempt_timeout;
  // May be empty. Once it returns true, the call fails with kUnavailable and closes the connections of its attempts.
  std::function<bool()> is_aborted;
};

// Calls the HTTP API on whichever head-end answers. Share one client among all callers on a loop. A burst of calls is
// spread over all head-ends.
//
// A call moves to the next head-end at once after a connection error, and within about a second if its head-end stops
// answering health probes; a slow call on a live head-end is left to finish, unless it has an `attempt_timeout`.
// kUnavailable and kTimeout responses are retried too, so every request must be idempotent. Destruction drops the
// pending completions.
class HeadendClient {
 public:
  static std::unique_ptr<HeadendClient> Create(Runtime runtime, std::vector<std::string> urls, std::string token);
  virtual ~HeadendClient() = default;

  // Completes with the response body or the API's error; with kUnavailable and the last cause after `request.timeout`.
  // `done` may take a Result<Json> if it has no use for the retry delay.
  virtual void Call(ApiRequest request, Callback<ApiResult> done) = 0;

  // Returns a random idempotency token, for the body of a request that is not idempotent without one.
  virtual uint64_t GenerateRequestId() = 0;

  [[nodiscard]] virtual TimePoint GetMonotonicTime() const = 0;

  // Applies to later attempts, for key rotation.
  virtual void SetToken(std::string token) = 0;
};

}  // namespace stripecast
