#pragma once

#include <optional>

#include "auth/url_claims.pb.h"
#include "client/viewer/experience_recorder.h"
#include "gateway/playback/cmcd_model.h"
#include "io/runtime.h"
#include "protocol/experience.h"

namespace stripecast {

// Exports the stalls and waits of one player, and logs its record at the end.
//
// A player that reports its state is believed, and so is one with CMCD. For any other, the state is that of a model
// player that plays the served video in real time: it stalls when that runs out while a request is overdue. Not
// thread-safe.
class PlayerExperience {
 public:
  // `claims` must outlive the object.
  PlayerExperience(Runtime runtime, const proto::PlaybackClaims& claims);

  void RecordState(ViewingState state, Duration position);
  void RecordVideoRequest(Duration start_time, Duration end_time, const std::optional<Cmcd>& cmcd);
  void RecordVideoResponse(Duration end_time);
  // Call about once a second.
  void ExportMetrics();
  // Call once, last. `is_closed` means that the player has reported its stop.
  void LogRecord(bool is_closed);

 private:
  void AdvanceModel();

  EventLoop& loop_;
  const proto::PlaybackClaims& claims_;
  ExperienceMetrics metrics_;
  prometheus::Gauge& stalled_viewers_;
  ExperienceRecorder recorder_;
  bool is_counted_as_stalled_ = false;
  bool has_reports_ = false;
  ViewingState state_ = ViewingState::kSeeking;
  Duration position_{};
  // How far the reported playhead has advanced outside seeks. It limits the watched time, which otherwise includes the
  // delay until a wait is reported.
  Duration reported_advance_{};
  TimePoint contact_time_;               // Of the last report or video request.
  std::optional<CmcdModel> cmcd_model_;  // It replaces the model below, until the first report.

  // The model.
  TimePoint update_time_;
  Duration model_advance_{};
  Duration model_overshoot_{};  // The part of `model_advance_` that lies beyond the first reported position.
  Duration served_end_{};
  std::optional<TimePoint> request_time_;  // Of the first request since the last response.
};

}  // namespace stripecast
