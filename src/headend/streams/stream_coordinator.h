#pragma once

#include <list>

#include "headend/accounts/stream_limiter.h"
#include "headend/streams/stream_locator.h"
#include "headend/streams/stream_transition.h"

namespace stripecast {

// Performs the operations on the stream records of one owned group, one at a time for each stream.
//
// An operation finds the record with StreamLocator. If the stream is in another group, the operation follows it
// there. Otherwise the coordinator runs the actions that DecideTransition returns. A stream that gets a reservation
// in another group leaves a pointer here. Destruction drops the pending completions. Not thread-safe.
class StreamCoordinator {
 public:
  // The referents must outlive this object.
  StreamCoordinator(StreamContext context, StreamRouter& router, StreamRegistry& registry, StreamLimiter& limiter,
                    PositionQuorum& quorum, GroupAdmission& admission, PositionCopier& copier);

  void ExecuteOperation(proto::StreamOperation operation, RecordCompletion done);

 private:
  struct PendingOperation {
    proto::StreamOperation operation;
    RecordCompletion done;
  };

  Task<proto::StreamRecord> AcceptReservation(proto::StreamOperation::Reserve reserve);
  Task<> ProcessQueue(StreamId id);
  Task<proto::StreamRecord> FollowPointer(GroupIndex group, proto::StreamOperation operation);
  Task<proto::StreamRecord> ApplyOperation(const proto::StreamOperation& operation, LocatedStream stream);
  Task<proto::StreamRecord> RunAction(StreamAction action, proto::StreamRecord record, bool may_change_renditions,
                                      std::optional<uint32_t> max_rendition);
  Task<proto::StreamRecord> RegisterGrant(proto::StreamRecord record);
  Task<proto::StreamRecord> RevokeStream(proto::StreamRecord record);
  Task<proto::StreamRecord> MoveStream(proto::StreamRecord record);
  // Performs StreamOperation.fence.
  Task<proto::StreamRecord> AcceptFence(proto::StreamRecord record);
  // Reserves any replica of the stream's title version; see Transition::may_change_renditions.
  Task<proto::StreamRecord> ReserveVersion(proto::StreamRecord record, bool may_change_renditions,
                                           std::optional<uint32_t> max_rendition);
  Task<proto::StreamRecord> ReserveReplica(proto::StreamRecord record, bool may_downgrade);
  // Succeeds once every later owner of this group will issue higher resume epochs than that of `ticket`.
  Task<> GuardEpoch(const proto::Ticket& ticket);
  Task<proto::StreamRecord> WriteRecord(const proto::StreamRecord& record);

  StreamContext context_;
  GroupIndex group_;
  StreamRouter& router_;
  StreamRegistry& registry_;
  StreamLimiter& limiter_;
  PositionQuorum& quorum_;
  GroupAdmission& admission_;
  PositionCopier& copier_;
  StreamLocator locator_{context_, router_, registry_, quorum_, admission_, copier_};
  std::map<StreamId, std::list<PendingOperation>> queues_;  // Each has a ProcessQueue in `tasks_`.
  TaskGroup tasks_;
};

}  // namespace stripecast
