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
  // Revokes the oldest active streams of the ticket's account beyond its max_streams, in the background.
  void EnforceStreamLimit(const proto::Ticket& ticket);

 private:
  struct SearchResult {
    RecordList streams;
    Result<> completeness;
  };

  // As FindStreams, but also returns the streams of the available groups if another has failed.
  Task<SearchResult> SearchGroups(proto::FindStreams request);
  Task<> ConfirmGroups();
  Task<proto::StreamRecord> SendOperation(GroupIndex group, proto::StreamOperation::Kind kind,
                                          const proto::StreamRecord& record);
  Task<> RevokeStream(proto::StreamRecord record);
  Task<> RevokeStreams(RecordList records);
  Task<> RevokeExcessStreams(proto::FindStreams request, size_t max_streams);

  StreamContext context_;
  StreamRouter& router_;
  TaskGroup enforcements_;
};

inline bool IsStreamActive(const proto::StreamRecord& record) {
  return HasReservation(record, record.ticket().group());
}

}  // namespace stripecast
