#pragma once

#include "client/api/stream_api.h"
#include "tests/simulation/system/ingest_workload.h"
#include "tests/simulation/system/playback_checker.h"

namespace stripecast {

// One user, who plays titles and at random seeks, pauses, loses the network, crashes, or resumes on a second device.
// It checks the promises of position and admission.
class ViewerWorkload {
 public:
  ViewerWorkload(SimulatedCluster& cluster, const IngestWorkload& library, const std::string& host_name);

  // From now on, every title has a copy in another group, so no viewer may wait long for a group that is down.
  void RequireMoves() { CheckMoveTime({}); }
  // Ends the random actions, resumes once more, and closes the stream when it plays.
  void Finish() { is_finishing_ = true; }
  [[nodiscard]] bool is_finished() const { return is_finished_; }

 private:
  struct Playback {
    std::unique_ptr<PlaybackChecker> checker;
    std::unique_ptr<Viewer> viewer;
  };

  void CloseStream();
  void AdmitStream();
  void ResumeStream();
  // Starts a resume on a device that crashes before it plays, and then resumes again.
  void AbandonResume();
  void RetryAfterError(const Error& error, void (ViewerWorkload::*request)());
  void StartPlayback(const StreamGrant& grant, const std::set<UnitIndex>& allowed_units);
  void RenewGrant(const GrantRequest& request, Completion<StreamGrant> done);
  ErasureScheme HandleMove(GroupIndex group);
  // `wait_time` is how long the viewer has needed a group that is down.
  void CheckMoveTime(Duration wait_time);
  void CheckFencing(Playback previous);
  void ScheduleAction();
  void RunAction();
  void Seek(const Playback& playback);
  void DisconnectNetwork();
  Duration GetHealthyDuration(SlotIndex slot);
  bool IsInOutage();

  SimulatedCluster& cluster_;
  const IngestWorkload& library_;
  Random& random_;
  SimulatedProcess process_;
  std::unique_ptr<HeadendClient> headends_;
  const SyntheticTitle* title_ = nullptr;
  StreamGrant grant_;
  Playback playback_;
  TimePoint network_recovery_time_;
  TimePoint refill_time_;  // Until then, the buffer may still be short after a move from a group in an outage.
  bool is_finishing_ = false;
  bool has_final_resume_ = false;
  bool is_finished_ = false;
};

}  // namespace stripecast
