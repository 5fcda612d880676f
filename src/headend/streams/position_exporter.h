#pragma once

#include <functional>
#include <optional>

#include "headend/streams/position_quorum.h"

namespace stripecast {

// Occurs only in the error of a removal that is making progress, for which a client may wait without a limit.
constexpr const char* kPositionCopyPhrase = "are being copied to group";

// Copies the stream records of an owned, draining group to its successor before the group is removed.
//
// A first pass copies everything while the group still serves. The records are then frozen, and a second pass copies
// what has changed. A mark on the group's nodes then precedes the removal. A later holder starts frozen, until it finds
// no mark or etcd confirms that the group was not removed, which cancels the mark. Not thread-safe.
class PositionExporter {
 public:
  // `is_idle` returns true if the group has no reservation and no operation in progress. `quorum` must outlive the
  // exporter.
  PositionExporter(StreamContext context, PositionQuorum& quorum, std::function<bool()> is_idle);

  // While true, no operation on the group's records may start.
  [[nodiscard]] bool IsFrozen() const { return is_frozen_; }

  // Succeeds if the group may be removed now. Otherwise it advances the copy; the caller repeats the call.
  Result<> PrepareRemoval();

 private:
  void StartPass(const proto::GroupConfig& successor, Duration max_age, Callback<> on_copied);
  [[nodiscard]] proto::StreamRecord MakeRemovalMark() const;
  void StoreRemovalMark();
  // Call it once etcd has confirmed that no removal is in progress.
  void CancelRemovalMark();
  // Unfreezes the group if no earlier holder has left a mark. Otherwise it asks etcd.
  void CheckRemovalMark();
  // Records a failure if the group's nodes cannot catch up, since a pass would wait for them.
  Task<> CheckSourceIsCurrent();
  void AbandonPass();
  void ConfirmGroupRemains();

  StreamContext context_;
  PositionQuorum& quorum_;
  GroupIndex group_;
  std::function<bool()> is_idle_;

  std::vector<GroupIndex> known_groups_;  // A pass is valid only while no other group is removed.
  std::optional<TimePoint> full_pass_start_time_;
  std::optional<std::pair<TimePoint, Error>> last_failure_;  // Of a pass.
  bool is_copying_ = false;
  bool has_final_copy_ = false;
  bool is_frozen_ = false;
  bool may_be_removed_ = false;  // A removal that lacks later changes may have been sent to etcd.
  std::unique_ptr<Timer> freeze_timer_;
  std::unique_ptr<Timer> mark_timer_;
  Lifetime pass_lifetime_;
  Lifetime confirmation_lifetime_;
  Lifetime mark_lifetime_;  // Of CheckRemovalMark and CancelRemovalMark.
  TaskGroup source_check_;
};

}  // namespace stripecast
