#pragma once

#include <set>

#include "auth/url_claims.pb.h"
#include "headend/accounts/account_streams.h"
#include "headend/accounts/stream_registry.h"

namespace stripecast {

// Lists and revokes the streams of an account or a signed URL. Their shard names the streams, and only those whose copy
// is not final are read from their groups. Any head-end answers, and a loss of etcd changes nothing.
// See docs/accounts.md. Not thread-safe.
class AccountDirectory {
 public:
  // The referents must outlive this object.
  AccountDirectory(StreamContext context, ShardClient& shards, ShardWitness& witness, StreamRegistry& registry)
      : context_(context), shards_(shards), witness_(witness), registry_(registry) {}

  struct StreamList {
    RecordList records;  // From the latest start to the earliest. One whose group is unavailable has may_be_stale.
    // The revocations of the account and of these signed URLs have been applied to `records`.
    std::set<uint64_t> checked_link_ids;
  };

  Task<RecordList> ListActiveStreams(std::string account);
  // The caller needs only a few of the streams, and passes those to ApplyRemainingRevocations.
  Task<StreamList> ListAllStreams(std::string account);
  // Sets is_revoked in each record of `streams` that a revocation covers.
  Task<RecordList> ApplyRemainingRevocations(StreamList streams);

  // Returns the time for a revocation of `account` that covers everything issued so far, and nothing issued after it.
  Task<int64_t> ChooseRevocationTime(std::string account);
  // Stores `revocation`, a result of MakeRevocation, ends the streams that it covers, and returns them. After a
  // failure, it has done so in the available groups, and the others follow when they return.
  Task<RecordList> RevokeAccess(proto::StreamRecord revocation);
  // Fails with kPermissionDenied if `link` was revoked.
  Task<> CheckLink(proto::LinkClaims link);
  // Returns LinkClaims.signed_unix_ms for a new `link`.
  Task<int64_t> ChooseSigningTime(proto::LinkClaims link);
  // Fails with kResourceExhausted if `link_id` has `max_count` active streams besides `stream_id`. `account` is the
  // link's, or empty if that is unknown. A `max_count` of 0 is no limit. Without `copies`, it reads the link's.
  Task<> CheckLinkLimit(uint64_t link_id, std::string account, uint32_t max_count, StreamId stream_id,
                        std::optional<StreamRecordMap> copies = {});
  // Merges the records of their groups into those of `records` that are not final, or else sets may_be_stale.
  Task<RecordList> CompleteCopies(StreamRecordMap records);

 private:
  Task<StreamList> ListStreams(std::string account, bool includes_archive);
  Task<> CompleteCopiesInTheirGroups(std::vector<proto::StreamRecord*> records);
  Task<> CompleteCopiesInGroup(GroupIndex group, std::vector<proto::StreamRecord*> records);
  // Returns the latest copy of a stream whose `copy` in the shard of `revocation` may be outdated. It is empty if
  // `revocation` does not cover it.
  Task<proto::StreamRecord> ReadCoveredCopy(proto::StreamRecord copy, proto::StreamRecord revocation);
  // Adds the streams, archived ones too, that `revocation` covers to `streams`, and then makes `timer` expire.
  Task<> AddRevokedStreams(proto::StreamRecord revocation, StreamRecordMap& streams, Timer& timer);
  // Writes `revocation` into the streams' own records, and then deletes the witness's copy if `is_witnessed`.
  Task<> MarkRevokedStreams(std::map<GroupIndex, RecordList> copies, proto::StreamRecord revocation, bool is_witnessed);
  // Does so for one group, one stream at a time. It waits while the group is unavailable.
  Task<> MarkStreamsInGroup(RecordList copies, proto::StreamRecord revocation);

  StreamContext context_;
  ShardClient& shards_;
  ShardWitness& witness_;
  StreamRegistry& registry_;
  TaskGroup tasks_;
};

}  // namespace stripecast
