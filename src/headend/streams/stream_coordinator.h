#pragma once

#include <list>

#include "headend/streams/group_admission.h"

namespace stripecast {

// Performs the operations on the stream records of one owned group, one at a time for each stream.
//
// An operation reads the record from a quorum. If the stream has moved to another group, the operation follows that
// pointer. A stream that has lost its reservation is admitted anew on any replica, and leaves a pointer here if that
// replica is in another group. Destruction drops the pending completions. Not thread-safe.
class StreamCoordinator {
 public:
  // The referents must outlive this object.
  StreamCoordinator(StreamContext context, StreamRouter& router, PositionQuorum& quorum, GroupAdmission& admission);

  void ExecuteOperation(proto::StreamOperation operation, RecordCompletion done);

 private:
  struct PendingOperation {
    proto::StreamOperation operation;
    RecordCompletion done;
  };

  void StartOperation(StreamId id);
  // Removes the stream's current operation and starts its next one.
  PendingOperation PopOperation(StreamId id);
  void FollowPointer(const proto::StreamRecord& pointer, PendingOperation pending);
  void ApplyOperation(const proto::StreamOperation& operation, proto::StreamRecord record, RecordCompletion done);
  // Performs StreamOperation::SYNCHRONIZE. `record` is this group's copy.
  void SynchronizeStream(const proto::StreamRecord& source, proto::StreamRecord record, RecordCompletion done);
  void RevokeStream(proto::StreamRecord record, RecordCompletion done);
  // Calls IssueTicket, unless the title of a reserved stream is still being restored after a loss of etcd.
  void ContinueStream(proto::StreamRecord record, bool is_new_viewer, RecordCompletion done);
  // Uses the existing reservation, or else a new one.
  void IssueTicket(proto::StreamRecord record, bool is_new_viewer, RecordCompletion done);
  // Only a new viewer may get fewer renditions than `record` has.
  void ReserveStream(proto::StreamRecord record, bool is_new_viewer, RecordCompletion done);

  StreamContext context_;
  GroupIndex group_;
  StreamRouter& router_;
  PositionQuorum& quorum_;
  GroupAdmission& admission_;
  std::map<StreamId, std::list<PendingOperation>> queues_;
  Lifetime lifetime_;
};

}  // namespace stripecast
