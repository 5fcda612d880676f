#pragma once

#include <string>

namespace stripecast {

// The end of an attempt at an ingest or a webhook, as POST /v1/job-leases/ID/release takes it.
struct AttemptResult {
  static AttemptResult MakeSuccess() { return {"succeeded", ""}; }
  static AttemptResult MakeStop() { return {"stopped", ""}; }
  static AttemptResult MakeFailure(std::string error, bool is_temporary) {
    return {is_temporary ? "failed_temporarily" : "failed", std::move(error)};
  }

  std::string outcome;
  std::string error;
};

}  // namespace stripecast
