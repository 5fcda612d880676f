#pragma once

#include "headend/accounts/revocation_set.h"
#include "headend/streams/position_quorum.h"

// Reads from the nodes of several groups. They need neither an owner nor etcd.
namespace stripecast {

struct SearchResult {
  std::vector<proto::StreamRecord> streams;  // From the latest start or resume to the earliest.
  Result<> completeness;                     // Fails if a stream may be missing or outdated.
};

// Fails with kUnavailable if `read` may lack a record of `group`, or shows a group that this head-end does not know.
Result<> CheckGroupRead(const ClusterView& cluster, GroupIndex group, const QuorumRead& read);

// Returns the streams that the available groups report, and asks one group in each `group_interval`. Without
// request.includes_archive, it returns only active ones. Such a stream may have ended: a node that missed that is then
// the only one to report it. Revocations of links and accounts are not applied.
Task<SearchResult> SearchGroups(StreamContext context, proto::FindStreams request, Duration group_interval = {});

// Returns the record with which a group states that it has the revocations from before its formation.
proto::StreamRecord MakeImportMark(const proto::GroupConfig& config, WallTime now);

// Returns whether `read` has the revocations that a group with `scheme` has stored. Nodes that have not caught up
// have copied from all peers but one. That suffices unless two of a revocation's three disks have lost it too, so only
// a group of three, or one with restored disks, stops opening links for one dead node.
bool HasStoredRevocations(ErasureScheme scheme, const QuorumRead& read);

// Returns whether the group of `config` has every acknowledged revocation. `read` must have asked for its import mark.
bool HasAllRevocations(const ClusterView& cluster, const proto::GroupConfig& config, const QuorumRead& read);

// Succeeds if a group was abandoned, and every present group answers that it had not copied the revocations by then.
Task<> ConfirmRevocationsAreLost(StreamContext context);

// Returns the revocations with `ids`, or all without `ids`, from the oldest available group that has all.
Task<StreamRecordMap> ReadRevocations(StreamContext context, std::vector<StreamId> ids);

}  // namespace stripecast
