#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>

#include "headend/accounts/stream_registry.h"

namespace stripecast {

// Copies the positions of one owned group's streams to their account shards: every kCopyInterval, and soon after a
// change that the owner notices. The copy after the end of a reservation is final. Playback depends on none of it.
// Not thread-safe.
class PositionCopier {
 public:
  // `registry` and `quorum` must outlive this object.
  PositionCopier(StreamContext context, StreamRegistry& registry, PositionQuorum& quorum);

  // Begins the periodic copies of a stream that has just been registered.
  void TrackStream(StreamId id);
  // Call it after a pause, a seek, or the recovery or end of a reservation.
  void ScheduleCopy(StreamId id) { due_ids_.insert(id); }

 private:
  void StartCopies();
  Task<> CopyStream(StreamId id);

  StreamContext context_;
  StreamRegistry& registry_;
  PositionQuorum& quorum_;
  std::set<StreamId> due_ids_;
  std::deque<std::pair<TimePoint, StreamId>> schedule_;  // In ascending order of time.
  absl::flat_hash_set<StreamId> scheduled_ids_;
  std::unique_ptr<Timer> timer_;
  TaskGroup copies_;
};

}  // namespace stripecast
