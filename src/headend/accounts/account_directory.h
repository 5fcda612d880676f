#pragma once

#include "auth/url_claims.pb.h"
#include "headend/accounts/account_streams.h"
#include "headend/accounts/stream_search.h"
#include "headend/streams/stream_router.h"

namespace stripecast {

// Finds and revokes the streams of an account or a signed URL. The nodes' stream records are the only source, so any
// head-end answers and a loss of etcd changes nothing. See docs/accounts.md. Not thread-safe.
class AccountDirectory {
 public:
  // `router` must outlive this object.
  AccountDirectory(StreamContext context, StreamRouter& router) : context_(context), router_(router) {}

  // Returns the matching streams, from the latest start to the earliest; only active ones unless
  // request.includes_archive is set. Fails unless a read quorum of every group answers.
  Task<RecordList> FindStreams(proto::FindStreams request);
  // Returns the time for a revocation of `account` that covers everything issued so far, and nothing issued after it.
  Task<int64_t> ChooseRevocationTime(std::string account);
  // Revokes request.link_id, or what was issued for request.account up to `revocation_unix_ms`, and returns those
  // streams. After a failure, it has done so in the available groups, and keeps trying the others.
  Task<RecordList> RevokeAccess(proto::FindStreams request, int64_t revocation_unix_ms);
  // Fails with kPermissionDenied if `link` was revoked.
  Task<> CheckLink(proto::LinkClaims link);
  // Returns LinkClaims.signed_unix_ms for a new link of `account`, which may be empty.
  Task<int64_t> ChooseSigningTime(std::string account);

  // Has the owners read each of `records` again, also from the nodes' archives, and returns the active ones. One that
  // cannot be read is returned as it is, and makes the result incomplete. See StreamRecord.limit_ballot.
  Task<SearchResult> ConfirmActiveStreams(RecordList records, uint64_t limit_ballot = 0);
  Task<> RevokeStreams(RecordList records, uint64_t limit_ballot);

 private:
  Task<> ConfirmGroups();
  Task<RevocationSet> ReadRevocationSet(std::vector<StreamId> ids);
  Task<> RevokeStream(proto::StreamRecord record, uint64_t limit_ballot);
  // Stores `revocation` in `group` and ends the reservations there that it covers. Returns those streams.
  Task<RecordList> RevokeInGroup(GroupIndex group, proto::StreamRecord revocation);
  // Adds the streams, archived ones too, that `revocation` covers to `streams`, and then makes `timer` expire.
  Task<> AddRevokedStreams(proto::StreamRecord revocation, StreamRecordMap& streams, Timer& timer);
  Task<> RetryRevocations(GroupIndex group);

  StreamContext context_;
  StreamRouter& router_;
  std::map<GroupIndex, StreamRecordMap> unstored_revocations_;  // Each group here has a task in `retries_`.
  TaskGroup retries_;
};

}  // namespace stripecast
