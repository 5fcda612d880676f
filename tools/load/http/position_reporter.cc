#include "tools/load/http/position_reporter.h"

namespace stripecast {
namespace {

// As in web/loader/position_reporter.ts: a playing viewer reports just after the start of each unit.
Duration GetReportInterval(const HlsPlayback& playback) {
  if (playback.phase() != HlsPlayback::Phase::kPlaying) return 1s;
  return std::clamp<Duration>(kGeneratedUnitDuration - (playback.GetPosition() % kGeneratedUnitDuration) + 100ms, 1s,
                              2s);
}

std::string_view GetStateName(const HlsPlayback& playback) {
  constexpr std::array kPhaseNames = {"seeking", "playing", "stalled"};
  return playback.is_paused() ? "paused" : kPhaseNames.at(std::to_underlying(playback.phase()));
}

}  // namespace

PositionReporter::PositionReporter(const PlayerContext& context, Fetcher& fetcher, std::string target,
                                   Callback<Error> on_rejected)
    : loop_(context.runtime.loop),
      log_(context.log),
      fetcher_(fetcher),
      target_(std::move(target)),
      on_rejected_(std::move(on_rejected)),
      timer_(loop_.CreateTimer([this] { SendReport(); })) {}

void PositionReporter::ReportChange(const HlsPlayback& playback) {
  playback_ = &playback;
  is_change_acknowledged_ = false;
  SendReport();
}

void PositionReporter::ReportStop(Duration position, Callback<bool> done) {
  timer_->Cancel();
  const auto create_body = [this, position] { return FormatReport(position, "stopped"); };
  request_ = fetcher_.FetchFile(
      {.kind = FileRequest::Kind::kLastReport, .target = target_, .create_body = create_body}, {},
      [done = std::move(done)](const Result<DownloadSummary>& response) mutable { done(response.has_value()); });
}

void PositionReporter::SendReport() {
  timer_->Cancel();
  const auto create_body = [this] { return FormatReport(playback_->GetPosition(), GetStateName(*playback_)); };
  request_ = fetcher_.FetchFile(
      {.kind = FileRequest::Kind::kReport, .target = target_, .create_body = create_body}, {},
      std::bind_front(&PositionReporter::HandleResponse, this, loop_.Now() + GetReportInterval(*playback_)));
}

void PositionReporter::HandleResponse(TimePoint next_report_time, const Result<DownloadSummary>& response) {
  if (!response) return std::exchange(on_rejected_, nullptr)(response.error());
  if (!std::exchange(is_change_acknowledged_, true)) log_.RecordEvent("reported");
  if (!playback_->is_paused()) timer_->StartAt(next_report_time);
}

std::string PositionReporter::FormatReport(Duration position, std::string_view state) {
  return fmt::format(R"({{"position_s":{:.3f},"state":"{}","sequence":{}}})", ToSeconds(position), state, ++sequence_);
}

}  // namespace stripecast
