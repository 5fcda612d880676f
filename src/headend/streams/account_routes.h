#pragma once

#include "headend/api/json_api.h"
#include "headend/streams/account_directory.h"

namespace stripecast {

// The HTTP routes for accounts and for the revocation of signed URLs. Any head-end serves them.
class AccountRoutes {
 public:
  // `directory` must outlive this object.
  AccountRoutes(JsonApi& api, StreamContext context, AccountDirectory& directory);

 private:
  enum class Action : uint8_t { kListStreams, kListPositions, kRevoke };

  Task<Json> PerformAction(Action action, Result<proto::FindStreams> request);
  Task<Json> CheckLink(ApiCall call);

  StreamContext context_;
  AccountDirectory& directory_;
  TaskGroup calls_;
};

}  // namespace stripecast
