#pragma once

#include "base/task.h"
#include "headend/streams/stream_router.h"
#include "protocol/url_claims.pb.h"

namespace stripecast {

// Finds and revokes the streams of an account or a signed URL. It has no state: the nodes' stream records are the only
// source, so any head-end answers and a loss of etcd changes nothing. See docs/accounts.md. Not thread-safe.
class AccountDirectory {
 public:
  using RecordList = std::vector<proto::StreamRecord>;
  struct SearchResult {
    RecordList streams;
    Result<> completeness;
  };

  // `router` must outlive this object.
  AccountDirectory(StreamContext context, StreamRouter& router) : context_(context), router_(router) {}

  // Returns the matching streams, from the latest ticket to the earliest; only active ones unless
  // request.includes_archive is set. Fails unless a read quorum of every group answers.
  Task<RecordList> FindStreams(proto::FindStreams request);
  // Revokes the matching URLs and streams, and returns those streams. After a failure, it has done so in the groups
  // that are available.
  Task<RecordList> RevokeAccess(proto::FindStreams request);
  // Fails with kPermissionDenied if `link` was revoked.
  Task<> CheckLink(proto::LinkClaims link);

  // Returns the streams that the available groups report, in the order of FindStreams, and asks one group in each
  // `group_interval`. An active stream may have ended: a node that missed that is then the only one to report it.
  Task<SearchResult> SearchGroups(proto::FindStreams request, Duration group_interval = {});
  // Reads each of `records` again, also from the nodes' archives, and returns the active ones in the same order. One
  // that cannot be read is returned as it is, and makes the result incomplete.
  Task<SearchResult> ConfirmActiveStreams(RecordList records);
  Task<> RevokeStreams(RecordList records);

 private:
  Task<> ConfirmGroups();
  Task<proto::StreamRecord> SendOperation(GroupIndex group, proto::StreamOperation::Kind kind,
                                          const proto::StreamRecord& record);
  Task<> RevokeStream(proto::StreamRecord record);

  StreamContext context_;
  StreamRouter& router_;
};

inline bool IsStreamActive(const proto::StreamRecord& record) {
  return HasReservation(record, record.ticket().group());
}

}  // namespace stripecast
