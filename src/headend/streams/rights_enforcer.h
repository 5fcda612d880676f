#pragma once

#include "headend/admission/group_admission.h"

namespace stripecast {

// Fails with kPermissionDenied if the title with `id` is outside its availability window.
Task<> ConfirmWindow(StreamContext context, TitleId id);

// Ends the streams of one owned group that the rights of their titles no longer permit.
//
// A ticket expires with the window that it was granted under, so this is needed only for a window that has been
// shortened since, and for a revocation. The former only releases the reservations, so that the streams can be resumed
// in a later window. Not thread-safe.
class RightsEnforcer {
 public:
  // `admission` must outlive this object. `execute` performs an operation in `group`.
  RightsEnforcer(StreamContext context, GroupIndex group, GroupAdmission& admission, StreamRouter::Executor execute)
      : context_(context), group_(group), admission_(admission), execute_(std::move(execute)) {}

  // Performs StreamOperation.enforced_title_id.
  void EnforceRights(TitleId id, RecordCompletion done);

 private:
  // Covers the ends of windows, and a revocation whose request has not reached this owner.
  Task<> RunRounds();
  Task<proto::StreamRecord> RefreshAndEndStreams(TitleId id);
  Task<> EndStreams(TitleId id);
  Task<> ReconcileStream(StreamId id);

  StreamContext context_;
  GroupIndex group_;
  GroupAdmission& admission_;
  StreamRouter::Executor execute_;
  std::map<TitleId, uint64_t> enforced_epochs_;  // The TitleRights.revocation_epoch that no reservation is under.
  TaskGroup requests_;
  Task<> rounds_ = RunRounds();
};

}  // namespace stripecast
