#pragma once

#include "tools/load/http/hls_playback.h"

namespace stripecast {

// Sends the position reports of one playback (docs/players.md). Each report replaces any that is in flight, and each
// attempt has the position at its own time.
class PositionReporter {
 public:
  // `on_rejected` runs after a final error for any report but the last, and may destroy the reporter.
  PositionReporter(const PlayerContext& context, Fetcher& fetcher, std::string target, Callback<Error> on_rejected);

  // Reports the state of `playback` now, and then in each unit unless it is paused. Call it after each change by the
  // viewer. `playback` must exist until ReportStop.
  void ReportChange(const HlsPlayback& playback);
  // Sends the last report. `done` runs when it is answered or has failed a few times, and may destroy the reporter.
  // Its argument is whether the report was accepted.
  void ReportStop(Duration position, Callback<bool> done);

 private:
  void SendReport();
  void HandleResponse(TimePoint next_report_time, const Result<DownloadSummary>& response);
  std::string FormatReport(Duration position, std::string_view state);

  EventLoop& loop_;
  const SessionLog& log_;
  Fetcher& fetcher_;
  std::string target_;
  Callback<Error> on_rejected_;
  const HlsPlayback* playback_ = nullptr;
  uint64_t sequence_ = 0;
  bool is_change_acknowledged_ = false;
  std::unique_ptr<Download> request_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace stripecast
