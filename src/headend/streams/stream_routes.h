#pragma once

#include "headend/accounts/account_directory.h"
#include "headend/headend_context.h"
#include "protocol/stream_api.pb.h"

namespace stripecast {

// The HTTP routes for streams. Any head-end serves them: it sends the operation to the owner of the group concerned
// and signs the ticket of the resulting record.
class StreamRoutes {
 public:
  // The referents must outlive this object.
  StreamRoutes(HeadendContext headend, StreamContext context, StreamRouter& router, StreamRegistry& registry,
               AccountDirectory& accounts, PeerMonitor& peers, ClusterView& cluster);

 private:
  Task<proto::StreamRecord> AdmitStream(ApiCall call);
  Task<proto::StreamRecord> ResumeStream(ApiCall call);
  Task<proto::StreamRecord> RenewStream(ApiCall call);
  Task<proto::StreamRecord> LookUpStream(ApiCall call);
  Task<proto::StreamRecord> RevokeStream(ApiCall call);
  // Reserves a new stream, or joins that of the request's idempotency key.
  Task<proto::StreamRecord> SendAdmission(const proto::AdmitRequest& request, proto::StreamOperation::Admit admit);
  // Performs `operation` on the stream in the call's path.
  Task<proto::StreamRecord> SendForPath(const ApiCall& call, proto::StreamOperation operation);

  Task<> ReplyWithGrant(ApiCall call, Task<proto::StreamRecord> task, prometheus::Counter& success_count,
                        bool is_start);
  Task<> ReplyWithInfo(ApiCall call, Task<proto::StreamRecord> task);

  StreamContext context_;
  const KeyRing& keys_;
  StreamRouter& router_;
  StreamRegistry& registry_;
  AccountDirectory& accounts_;
  PeerMonitor& peers_;
  ClusterView& cluster_;
  prometheus::Registry& metrics_;
  TaskGroup calls_;
};

// Returns the JSON form of the StreamInfo of `record`.
Json DescribeStream(const CatalogView& catalog, const proto::StreamRecord& record);

}  // namespace stripecast
