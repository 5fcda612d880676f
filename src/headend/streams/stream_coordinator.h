#pragma once

#include <list>

#include "headend/accounts/group_revocations.h"
#include "headend/admission/group_admission.h"

namespace stripecast {

// Performs the operations on the stream records of one owned group, one at a time for each stream.
//
// An operation reads the record from a quorum. If the stream has moved to another group, the operation follows that
// pointer. A stream that has lost its reservation is admitted anew on any replica, and leaves a pointer here if that
// replica is in another group. Destruction drops the pending completions. Not thread-safe.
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

  // Performs StreamOperation::RESERVE.
  void AcceptReservation(proto::StreamOperation operation, RecordCompletion done);
  void StartOperation(StreamId id);
  // Continues the stream's current operation with this group's copy of its record.
  void DispatchOperation(StreamId id, proto::StreamRecord record, bool has_searched = false);
  // Finds a stream whose record or pointer was lost with an abandoned group, and sends its current operation there.
  // An admission that finds none continues with `local_record`.
  Task<> SearchOtherGroups(StreamId id, proto::StreamRecord local_record);
  // Returns a completion that ends the stream's current operation.
  RecordCompletion MakeOperationCompletion(StreamId id);
  // Returns a completion that revokes a granted stream instead, if its link or account was revoked during its write.
  RecordCompletion RejectIfRevoked(RecordCompletion done);
  void RevokeAndReject(proto::StreamRecord record, RecordCompletion done);
  // Ends the recovered reservations that a revocation covers, since an earlier owner may have stored only that.
  Task<> EndRevokedReservations();
  // Removes the stream's current operation and starts its next one.
  PendingOperation PopOperation(StreamId id);
  void FollowPointer(const proto::StreamRecord& pointer, PendingOperation pending);
  void ApplyOperation(const proto::StreamOperation& operation, proto::StreamRecord record, RecordCompletion done);
  // Performs a resume, a renewal or a repeated admission of the existing stream `record`.
  void GrantStream(const proto::StreamOperation& operation, proto::StreamRecord record, RecordCompletion done);
  // Performs StreamOperation::SYNCHRONIZE. `record` is this group's copy.
  void SynchronizeStream(const proto::StreamRecord& source, proto::StreamRecord record, RecordCompletion done);
  void RevokeStream(proto::StreamRecord record, RecordCompletion done);
  // Calls IssueTicket, unless the title of a reserved stream is still being restored after a loss of etcd.
  void ContinueStream(proto::StreamRecord record, bool is_new_viewer, RecordCompletion done);
  // Uses the existing reservation, or else a new one.
  void IssueTicket(proto::StreamRecord record, bool is_new_viewer, RecordCompletion done);
  // Ends the stream's reservations only once it has new ones. If it gets none, the same viewer keeps them.
  void ReplaceReservation(proto::StreamRecord record, bool is_new_viewer, RecordCompletion done);
  void ReleaseGroups(const std::set<GroupIndex>& groups, const proto::Ticket& ticket);
  // Calls ReserveStream, for a new viewer with the title's current version.
  void ReserveVersion(proto::StreamRecord record, bool is_new_viewer, RecordCompletion done);
  // Only a new viewer may get fewer renditions than `record` has.
  void ReserveStream(proto::StreamRecord record, bool is_new_viewer, RecordCompletion done);
  // Lets `ticket` go to its group only if every later owner of this group will issue higher resume epochs.
  void GuardEpoch(const proto::Ticket& ticket, Completion<> done);

  StreamContext context_;
  GroupIndex group_;
  StreamRouter& router_;
  PositionQuorum& quorum_;
  GroupAdmission& admission_;
  GroupRevocations& revocations_;
  std::map<StreamId, std::list<PendingOperation>> queues_;
  Lifetime lifetime_;
  TaskGroup tasks_;
};

}  // namespace stripecast
