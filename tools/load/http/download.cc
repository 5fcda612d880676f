#include "tools/load/http/download.h"

namespace stripecast {

Duration FetchContext::RecordFailure(std::string_view operation, const FetchAttempt& attempt,
                                     const Result<HttpResponse>& response, FetchState& state) const {
  const Error error =
      response ? Error{ErrorCode::kUnavailable, fmt::format("server error {}", response->status)} : response.error();
  log.RecordEvent("retry {} {}: {}", attempt.server->address, operation, error.message);
  const Duration delay = policy.RecordFailure(state, attempt, error);
  if (error.code == ErrorCode::kTimeout) ++state.timeout_count;
  return delay;
}

Download::Download(FetchContext context, std::string target, FileLocation location, DownloadSink sink,
                   Completion<DownloadSummary> done)
    : context_(context),
      target_(std::move(target)),
      state_{location},
      sink_(std::move(sink)),
      done_(std::move(done)),
      start_time_(context.pool.loop().Now()) {
  StartAttempt();
}

void Download::StartAttempt() {
  attempt_ = context_.policy.PlanAttempt(state_);
  has_attempt_bytes_ = false;
  HttpRequest request = {.target = target_};
  if (attempt_.requests_remainder && summary_.byte_count > 0) {
    request.headers["Range"] = fmt::format("bytes={}-", summary_.byte_count);
  }
  exchange_ = HttpExchange::Start(context_.pool, attempt_.server, request, attempt_.idle_timeout,
                                  std::bind_front(&Download::HandleBody, this),
                                  std::bind_front(&Download::HandleResponse, this));
}

void Download::HandleBody(unsigned status, ByteSpan bytes) {
  if (!std::exchange(has_attempt_bytes_, true) && status != 206) DiscardBytes();
  summary_.byte_count += bytes.size();
  if (attempt_.server->is_gateway) summary_.gateway_byte_count += bytes.size();
  sink_.append_bytes(bytes);
}

void Download::DiscardBytes() {
  if (summary_.byte_count == 0) return;
  context_.log.RecordEvent("discard {} {} 0", state_.location.unit, summary_.byte_count);
  summary_ = {};
  sink_.discard_bytes();
}

void Download::HandleResponse(const Result<HttpResponse>& response) {
  EventLoop& loop = context_.pool.loop();
  if (response && (response->status == 200 || response->status == 206)) {
    context_.policy.RecordSuccess(std::exchange(attempt_, {}));
    summary_.duration = loop.Now() - start_time_;
    return std::exchange(done_, nullptr)(summary_);
  }
  if (response && response->status < 500) {
    return std::exchange(done_, nullptr)(
        MakeError(ErrorCode::kPermissionDenied, "status {} for unit {} of track {}: {}", response->status,
                  state_.location.unit, state_.location.track, AsText(response->body.span())));
  }
  retry_timer_ = loop.CreateTimer([this] { StartAttempt(); });
  retry_timer_->StartAfter(context_.RecordFailure("download", attempt_, response, state_));
}

}  // namespace stripecast
