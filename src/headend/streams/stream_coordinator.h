#pragma once

#include <list>

#include "headend/accounts/group_revocations.h"
#include "headend/admission/group_admission.h"
#include "headend/streams/stream_transition.h"

namespace stripecast {

// Performs the operations on the stream records of one owned group, one at a time for each stream.
//
// An operation reads the record from a quorum. If the stream has moved to another group, the operation follows that
// pointer. Otherwise the coordinator runs the actions that DecideTransition returns. A stream that gets a reservation
// in another group leaves a pointer here. Destruction drops the pending completions. Not thread-safe.
class StreamCoordinator {
 public:
  // The referents must outlive this object.
  StreamCoordinator(StreamContext context, StreamRouter& router, PositionQuorum& quorum, GroupAdmission& admission,
                    GroupRevocations& revocations);

  void ExecuteOperation(proto::StreamOperation operation, RecordCompletion done);

 private:
  struct PendingOperation {
    proto::StreamOperation operation;
    RecordCompletion done;
  };

  Task<proto::StreamRecord> AcceptReservation(proto::StreamOperation::Reserve reserve);
  Task<> ProcessQueue(StreamId id);
  // Returns this group's copy of the stream's record, or a record that points to another group.
  Task<proto::StreamRecord> LocateRecord(const proto::StreamOperation& operation);
  [[nodiscard]] bool IsElsewhere(const proto::StreamRecord& record) const;
  Task<proto::StreamRecord> FollowPointer(GroupIndex group, proto::StreamOperation operation);
  Task<proto::StreamRecord> ApplyOperation(const proto::StreamOperation& operation, proto::StreamRecord record);
  Task<proto::StreamRecord> RunAction(StreamAction action, proto::StreamRecord record, bool may_change_renditions);
  // Reserves any replica of the stream's title version; see Transition::may_change_renditions.
  Task<proto::StreamRecord> ReserveVersion(proto::StreamRecord record, bool may_change_renditions);
  Task<proto::StreamRecord> ReserveReplica(proto::StreamRecord record, bool may_downgrade);
  // Succeeds once every later owner of this group will issue higher resume epochs than that of `ticket`.
  Task<> GuardEpoch(const proto::Ticket& ticket);
  Task<proto::StreamRecord> WriteRecord(const proto::StreamRecord& record);
  // Ends the recovered reservations that a revocation covers, since an earlier owner may have stored only that.
  Task<> EndRevokedReservations();

  StreamContext context_;
  GroupIndex group_;
  StreamRouter& router_;
  PositionQuorum& quorum_;
  GroupAdmission& admission_;
  GroupRevocations& revocations_;
  std::map<StreamId, std::list<PendingOperation>> queues_;  // Each has a ProcessQueue in `tasks_`.
  TaskGroup tasks_;
};

}  // namespace stripecast
