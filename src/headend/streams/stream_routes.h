#pragma once

#include "headend/headend_context.h"
#include "headend/streams/stream_router.h"
#include "protocol/stream_api.pb.h"

namespace stripecast {

// The HTTP routes for streams. Any head-end serves them: it sends the operation to the owner of the group concerned
// and signs the ticket of the resulting record.
class StreamRoutes {
 public:
  // `router` and `peers` must outlive this object.
  StreamRoutes(HeadendContext headend, StreamContext context, StreamRouter& router, PeerMonitor& peers);

 private:
  void HandleAdmission(const ApiCall& call);
  void AdmitStream(const ApiCall& call, const proto::AdmitRequest& request, proto::StreamRecord record);
  // Performs `kind` on the stream in the call's path.
  void SendForPath(const ApiCall& call, proto::StreamOperation::Kind kind, RecordCompletion done);

  // Returns a completion that passes a record to `done` through StreamRouter::SynchronizeGroups.
  RecordCompletion SynchronizeGroups(RecordCompletion done, bool is_start = false);
  RecordCompletion ReplyWithGrant(const ApiCall& call, prometheus::Counter& success_count);
  // With `needs_title`, it fails while the title's name may be missing from the catalog.
  RecordCompletion ReplyWithInfo(const ApiCall& call, bool needs_title);

  StreamContext context_;
  const KeyRing& keys_;
  StreamRouter& router_;
  PeerMonitor& peers_;
  prometheus::Counter& admission_count_;
  prometheus::Counter& resume_count_;
  prometheus::Counter& renewal_count_;
  prometheus::Registry& metrics_;
  Lifetime lifetime_;
};

// Returns the JSON form of the StreamInfo of `record`.
Json DescribeStream(const CatalogView& catalog, const proto::StreamRecord& record);

}  // namespace stripecast
