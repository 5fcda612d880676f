#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>

#include "headend/accounts/stream_registry.h"

namespace stripecast {

// Copies the positions of one owned group's streams to their account shards: every kCopyInterval, and soon after a
// change that the owner notices. It also fences the groups that those streams have left (see move_origin.h). The copy
// after that and the end of the reservation is final, which it then notes in the group's record.
//
// It repeats each step until it succeeds. A later owner continues from the records alone: it copies every stream that
// has a reservation, or for which NeedsFinalCopy holds. Playback depends on none of it. Not thread-safe.
class PositionCopier {
 public:
  // The referents must outlive this object.
  PositionCopier(StreamContext context, StreamRegistry& registry, PositionQuorum& quorum);

  // Begins the periodic copies of a stream that has just been registered.
  void TrackStream(StreamId id);
  // Call it after a pause, a seek, a move into the group, or the recovery or end of a reservation.
  void ScheduleCopy(StreamId id) { due_ids_.insert(id); }

 private:
  void StartCopies();
  void QueueRetries();
  Task<> CopyStream(StreamId id);
  void FinishCopy(const proto::StreamRecord& record, bool is_final, bool is_replicated);
  Task<> EndOrigins(proto::StreamRecord record);
  // Repeats the stream's copy after a delay, or, if some of `groups` are unavailable, once one of those has returned.
  void ScheduleRetry(StreamId id, const std::vector<GroupIndex>& groups);

  StreamContext context_;
  StreamRegistry& registry_;
  PositionQuorum& quorum_;
  std::set<StreamId> due_ids_;
  std::deque<std::pair<TimePoint, StreamId>> schedule_;  // In ascending order of time.
  absl::flat_hash_set<StreamId> scheduled_ids_;
  std::set<StreamId> failed_ids_;
  std::set<StreamId> blocked_ids_;  // They wait for one of `awaited_groups_`.
  std::set<GroupIndex> awaited_groups_;
  std::set<StreamId> retry_ids_;  // After an outage they are many, so they follow all other copies.
  TimePoint retry_time_;
  std::set<StreamId> fencing_ids_;  // Each has an EndOrigins in `fences_`.
  std::unique_ptr<Timer> timer_;
  Lifetime lifetime_;
  TaskGroup copies_;
  TaskGroup fences_;
};

}  // namespace stripecast
