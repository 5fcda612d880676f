#pragma once

#include <map>

#include "headend/catalog/catalog_context.h"
#include "headend/catalog/copy_driver.h"
#include "headend/catalog/marker_sender.h"

namespace stripecast {

// Does, for the owned groups, the work that the catalog records: it copies replicas, builds mirror layers, expires
// abandoned ingests, and deletes retired replicas and layers when no reservation pins them. Every step is safe to
// repeat, so a new owner continues from the records alone.
class ReplicaReconciler {
 public:
  ReplicaReconciler(const CatalogContext& context, const MarkerSender& marker_sender)
      : context_(context), marker_sender_(marker_sender) {}

  // Starts the steps that are due. Call it periodically.
  void StartSteps();

 private:
  struct Progress {
    // Identifies the state in which the replica has been since `phase_start_time`.
    std::tuple<int, uint32_t, uint32_t> phase;
    TimePoint phase_start_time;
    TimePoint next_step_time;
  };

  // Each returns false, and drops `done`, if there is nothing to do yet.
  bool StartStep(const proto::TitleRecord& title, const proto::ReplicaRecord& replica, const GroupView& group,
                 Duration phase_age, Completion<> done);
  bool ReleaseUnpinned(const proto::TitleRecord& title, const proto::ReplicaRecord& replica, const GroupView& group,
                       Completion<> done);

  // Runs `edit` on the replica `id` if the check of the nodes' markers succeeds.
  Task<> UpdateAfterCheck(Task<> check, ReplicaId id,
                          std::function<void(CatalogStore::Draft&, proto::ReplicaRecord&)> edit, Completion<> done);
  // Makes the version of the replica `id` current again unless its group has stored the replacement.
  Task<> ResolveLostReplacement(proto::GroupConfig group, ReplicaId id, uint64_t revision, Completion<> done);
  void ExpireIngest(const proto::ReplicaRecord& replica, const GroupView& group, Completion<> done);
  void BuildMirror(const proto::TitleRecord& title, const proto::ReplicaRecord& replica, const GroupView& group,
                   Completion<> done);

  const CatalogContext& context_;
  const MarkerSender& marker_sender_;
  CopyDriver copy_driver_{context_};
  std::map<ReplicaId, Progress> progress_;
  Lifetime lifetime_;
  TaskGroup checks_;
};

}  // namespace stripecast
