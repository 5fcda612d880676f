#include "tools/load/http/position_reporter.h"

namespace stripecast {
namespace {

constexpr Duration kReportInterval = 1s;
constexpr uint32_t kMaxStopAttemptCount = 3;

std::string_view GetStateName(const HlsPlayback& playback) {
  constexpr std::array kPhaseNames = {"seeking", "playing", "stalled"};
  return playback.is_paused() ? "paused" : kPhaseNames.at(std::to_underlying(playback.phase()));
}

}  // namespace

PositionReporter::PositionReporter(FetchContext context, std::string target, Callback<Error> on_rejected)
    : context_(context),
      target_(std::move(target)),
      on_rejected_(std::move(on_rejected)),
      timer_(context.pool.loop().CreateTimer([this] { SendReport(); })) {}

void PositionReporter::ReportChange(const HlsPlayback& playback) {
  playback_ = &playback;
  is_change_acknowledged_ = false;
  SendReport();
}

void PositionReporter::ReportStop(Duration position, Callback<bool> done) {
  playback_ = nullptr;
  stop_position_ = position;
  on_stopped_ = std::move(done);
  SendReport();
}

void PositionReporter::SendReport() {
  timer_->Cancel();
  const std::string body = fmt::format(R"({{"position_s":{:.3f},"state":"{}","sequence":{}}})",
                                       ToSeconds(playback_ != nullptr ? playback_->GetPosition() : stop_position_),
                                       playback_ != nullptr ? GetStateName(*playback_) : "stopped", ++sequence_);
  attempt_ = context_.policy.PlanAttempt(state_);
  exchange_ =
      HttpExchange::Start(context_.pool, attempt_.server, {.method = "POST", .target = target_, .body = body},
                          attempt_.idle_timeout, nullptr, std::bind_front(&PositionReporter::HandleResponse, this));
}

void PositionReporter::HandleResponse(const Result<HttpResponse>& response) {
  const bool is_answered = response && response->status < 500;
  if (playback_ == nullptr && (is_answered || ++stop_failure_count_ == kMaxStopAttemptCount)) {
    return std::exchange(on_stopped_, nullptr)(response && response->status == 200);
  }
  if (!is_answered) {
    return timer_->StartAfter(context_.RecordFailure("report", attempt_, response, state_));
  }
  if (response->status != 200) {
    return std::exchange(on_rejected_, nullptr)(
        {ErrorCode::kPermissionDenied,
         fmt::format("status {} for a position report: {}", response->status, AsText(response->body.span()))});
  }
  state_ = {};
  context_.policy.RecordSuccess(attempt_);
  if (!std::exchange(is_change_acknowledged_, true)) context_.log.RecordEvent("reported");
  if (!playback_->is_paused()) timer_->StartAt(attempt_.start_time + kReportInterval);
}

}  // namespace stripecast
