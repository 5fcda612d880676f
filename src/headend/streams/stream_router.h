#pragma once

#include <functional>
#include <optional>

#include "base/task.h"
#include "headend/streams/copy_requester.h"
#include "headend/streams/group_claims.h"
#include "headend/streams/peer_monitor.h"
#include "protocol/stream_operation.pb.h"

namespace stripecast {

// Sends stream operations to the owners of groups, and chooses among a title's replicas. Not thread-safe.
class StreamRouter {
 public:
  using Executor = std::function<void(proto::StreamOperation, RecordCompletion)>;
  // Runs before a ticket with a new resume epoch is sent to its group, which waits for its success.
  using EpochGuard = std::function<Task<>(const proto::Ticket&)>;

  // `execute_locally` gets the operations for groups that this head-end owns or has claimed. `peers` and `claims` must
  // outlive the router.
  StreamRouter(StreamContext context, const PeerMonitor& peers, const GroupClaims& claims, proto::Topology topology,
               Executor execute_locally);

  // Sends `operation` to `group`, or to its successor if it was removed.
  Task<proto::StreamRecord> SendOperation(GroupIndex group, proto::StreamOperation operation);

  // Reserves capacity for `record` on a replica of its title version and rendition, from the least loaded group on.
  // With `may_downgrade`, an adaptive stream gets the highest rendition that fits, from its own down; a short outage
  // of a higher one is an error.
  // If all refuse a crowd, it waits for a partial copy in another group.
  // Fails with kResourceExhausted if none has capacity, and with kNotFound if the version is not the current one.
  // `guard` may be empty only for a stream that has no id yet.
  Task<proto::StreamRecord> ReserveStream(proto::StreamRecord record, bool may_downgrade, EpochGuard guard);

  // As ReserveStream, on a replica in another of the least loaded groups that has all of the ticket's tracks or
  // renditions, apart from those of DropUnmovableTracks. Fails with kNotFound if the stream's group is lost and its
  // viewer plays a removed track, so that only a resume can use another copy. Any other failure but a revocation is
  // kUnavailable or kResourceExhausted, since the stream can stay in its group.
  Task<proto::StreamRecord> ReserveOtherGroup(proto::StreamRecord record, EpochGuard guard);

  // Refreshes the catalog. Fails with kUnavailable while titles or groups may be missing after a loss of etcd, so that
  // their absence proves nothing. It must precede kNotFound, which ends a stream.
  Task<> ConfirmCatalog();
  // Succeeds if ResolveGroup is right for `group`: at once if it is known, and otherwise as ConfirmCatalog does.
  Task<> ConfirmGroup(GroupIndex group);

 private:
  struct Candidates {
    std::vector<proto::Ticket> tickets;  // In the order in which to try them; at least one.
    bool is_partial = false;             // Only the least loaded groups were considered.
    std::vector<GroupIndex> groups;      // All that take streams of the title.
  };

  // A ticket for each group and rendition of a widely copied title takes milliseconds, which `may_be_partial` avoids.
  Task<Candidates> ListCandidates(proto::StreamRecord record, bool may_downgrade, bool may_be_partial);
  [[nodiscard]] double GetLoadScore(GroupIndex group) const;
  void SampleGroupHealth();
  // Returns true if `error` of `group` will probably last, so that a viewer is better off without its renditions.
  [[nodiscard]] bool IsLastingError(GroupIndex group, const Error& error) const;
  // Returns true if the catalog may lack replicas that it will soon have again, as after a loss of etcd.
  [[nodiscard]] bool IsCatalogBeingRestored() const;

  StreamContext context_;
  const PeerMonitor& peers_;
  const GroupClaims& claims_;
  proto::Topology topology_;
  Executor execute_locally_;
  CopyRequester copy_requester_{context_};
  std::map<GroupIndex, Duration> outage_durations_;    // Of the groups with several faulty slots.
  Duration incomplete_duration_{};                     // Of the catalog.
  std::map<GroupIndex, TimePoint> penalty_end_times_;  // Of the groups that have recently shed streams.
  std::unique_ptr<Timer> sample_timer_;
};

// Returns whether every replica that `ticket` names takes new streams.
bool AreReplicasServing(const CatalogView& catalog, const proto::Ticket& ticket);

// Returns whether a readable group other than `group` serves a part of `title`.
bool HasOtherReadableCopy(const ClusterView& cluster, const proto::TitleRecord& title, GroupIndex group);

// Returns whether `error` of ReserveStream is due to a version of the title that is later than that of `ticket`.
bool IsReplacedSince(const CatalogView& catalog, const proto::Ticket& ticket, const Error& error);
bool IsVersionReplaced(const CatalogView& catalog, const proto::Ticket& ticket);

// Returns the resume epoch that follows `epoch`. It follows the wall clock where it can, so that it also exceeds the
// epoch of an earlier write that reached too few nodes to be read.
uint64_t GetNextEpoch(uint64_t epoch, WallTime now);

}  // namespace stripecast
