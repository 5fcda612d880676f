#pragma once

#include <deque>

#include "headend/admission/group_admission.h"

namespace stripecast {

// Fails with kPermissionDenied if the title with `id` is outside its availability window.
Task<> ConfirmWindow(StreamContext context, TitleId id);

// Returns whether a revocation of all streams of its title covers the stream of `record`.
bool IsUnderTitleRevocation(const CatalogView& catalog, const proto::StreamRecord& record);

// Returns whether the end of its viewer, or the rights of its title, forbid the stream of `record` to play. It keeps
// its reservation until RightsEnforcer's next round.
bool HasAccessEnded(StreamContext context, const proto::StreamRecord& record);

// Sets StreamRecord.window_end_unix_s from `catalog`, unless `record` has that of a later command. A change of rights
// is acknowledged once the owners of the title's groups have read it, so the head-end that signs a ticket may lack it.
void AddWindowEnd(const CatalogView& catalog, proto::StreamRecord& record);

// Ends the streams of one owned group that the rights of their titles, or their viewers' ends, no longer permit.
//
// A ticket expires with its viewer's end and with the window that it was granted under. This frees its reservation
// then, and ends it for a window that has been shortened since, or for a revocation. Only a revocation is final; the
// other streams can be resumed in a later window, or with a later end. Not thread-safe.
class RightsEnforcer {
 public:
  // `admission` must outlive this object. `execute` performs an operation in `group`.
  RightsEnforcer(StreamContext context, GroupIndex group, GroupAdmission& admission, StreamRouter::Executor execute)
      : context_(context), group_(group), admission_(admission), execute_(std::move(execute)) {}

  // Performs StreamOperation.enforced_title_id.
  void EnforceRights(TitleId id, RecordCompletion done);

 private:
  struct Release {
    TimePoint time;
    StreamId stream_id{};
    ReplicaId replica_id{};
  };

  // Covers the ends of windows and viewers, and a revocation whose request has not reached this owner.
  Task<> RunRounds();
  Task<proto::StreamRecord> RefreshAndEndStreams(TitleId id);
  Task<> EndStreams(TitleId id);
  // Releases the stream's reservation, if it has one.
  void ReleaseStream(StreamId id);
  Task<> ReconcileStream(StreamId id);

  StreamContext context_;
  GroupIndex group_;
  GroupAdmission& admission_;
  StreamRouter::Executor execute_;
  std::map<TitleId, uint64_t> enforced_epochs_;  // The TitleRights.revocation_epoch that no reservation is under.
  // No write quorum has acknowledged a release, so some node may still serve these streams. A revocation includes them.
  std::deque<Release> recent_releases_;
  TaskGroup requests_;
  Task<> rounds_ = RunRounds();
};

}  // namespace stripecast
