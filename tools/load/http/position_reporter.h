#pragma once

#include "tools/load/http/download.h"
#include "tools/load/http/hls_playback.h"

namespace stripecast {

// Sends the position reports of one playback (docs/players.md). Each report replaces any that is in flight, and a
// failed one is repeated with the position at that time.
class PositionReporter {
 public:
  // `on_rejected` runs after a 4xx status for any report but the last, and may destroy the reporter.
  PositionReporter(FetchContext context, std::string target, Callback<Error> on_rejected);

  // Reports the state of `playback` now, and then every second unless it is paused. Call it after each change by the
  // viewer. `playback` must exist until ReportStop.
  void ReportChange(const HlsPlayback& playback);
  // Sends the last report. `done` runs when it is answered or has failed a few times, and may destroy the reporter.
  // Its argument is whether the report was accepted.
  void ReportStop(Duration position, Callback<bool> done);

 private:
  void SendReport();
  void HandleResponse(const Result<HttpResponse>& response);

  FetchContext context_;
  std::string target_;
  Callback<Error> on_rejected_;
  const HlsPlayback* playback_ = nullptr;  // Null after ReportStop.
  Duration stop_position_{};
  Callback<bool> on_stopped_;
  uint64_t sequence_ = 0;
  bool is_change_acknowledged_ = false;
  uint32_t stop_failure_count_ = 0;
  FetchState state_;
  FetchAttempt attempt_;
  std::unique_ptr<HttpExchange> exchange_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace stripecast
