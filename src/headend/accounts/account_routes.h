#pragma once

#include "headend/accounts/account_directory.h"
#include "headend/headend_context.h"

namespace stripecast {

// The HTTP routes for accounts and signed URLs. Any head-end serves them.
class AccountRoutes {
 public:
  // `router` and `directory` must outlive this object.
  AccountRoutes(HeadendContext headend, StreamContext context, StreamRouter& router, AccountDirectory& directory);

 private:
  Task<Json> ListStreams(ApiCall call);
  Task<Json> ListPositions(ApiCall call);
  Task<Json> GetRevocationTime(ApiCall call);
  Task<Json> RevokeAccount(ApiCall call);
  Task<Json> RevokeLink(ApiCall call);
  Task<Json> SignLink(ApiCall call);
  Task<Json> CheckLink(ApiCall call);
  [[nodiscard]] Result<Json> DescribeStreams(const Result<RecordList>& records) const;
  // Also fails if a title may be missing from the catalog, as after a loss of etcd during the request.
  [[nodiscard]] Result<Json> DescribeList(const Result<RecordList>& records) const;

  StreamContext context_;
  const KeyRing& keys_;
  StreamRouter& router_;
  AccountDirectory& directory_;
  TaskGroup calls_;
};

}  // namespace stripecast
