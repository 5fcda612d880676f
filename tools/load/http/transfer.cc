#include "tools/load/http/transfer.h"

namespace stripecast {
namespace {

constexpr Duration kMaxLatency = 300ms;
// The policy ends an attempt, not its exchange.
constexpr Duration kExchangeTimeout = 24h;

}  // namespace

Transfer::Transfer(FetchContext context, TransferRequest request, DownloadSink sink, Completion<DownloadSummary> done)
    : context_(context),
      request_(std::move(request)),
      sink_(std::move(sink)),
      done_(std::move(done)),
      timer_(loop_.CreateTimer([this] { HandleTimer(); })) {
  StartAttempt();
}

Duration Transfer::GetTransferTime() const {
  const double untimed_share = static_cast<double>(summary_.byte_count - timed_byte_count_) /
                               static_cast<double>(std::max<uint64_t>(timed_byte_count_, 1));
  return timed_duration_ + std::min(FromSeconds(untimed_share * ToSeconds(timed_duration_)), latency_);
}

// Bytes only postpone the next attempt, so they do not restart the timer.
void Transfer::HandleTimer() {
  std::erase_if(exchanges_, [this](const auto& entry) { return !policy_.IsOpen(entry.first); });
  if (const TimePoint time = policy_.GetNextAttemptTime(); loop_.Now() < time) return timer_->StartAt(time);
  if (attempt_count_ == request_.max_attempt_count)
    return Finish(MakeError(ErrorCode::kUnavailable, "{} attempts have failed", attempt_count_));
  if (!policy_.open_attempts().empty()) {
    RecordRetry(context_.log, *policy_.open_attempts().back().source.server, MakeError(ErrorCode::kTimeout, "silence"));
  }
  StartAttempt();
}

void Transfer::StartAttempt() {
  const Attempt attempt = policy_.StartAttempt(loop_.Now());
  ++attempt_count_;
  std::erase_if(exchanges_, [this](const auto& entry) { return !policy_.IsOpen(entry.first); });
  HttpRequest request = request_.create_request(attempt.source);
  if (request_.is_resumable && summary_.byte_count > 0)
    request.headers["Range"] = fmt::format("bytes={}-", summary_.byte_count);
  exchanges_[attempt.number] =
      HttpExchange::Start(context_.pool, attempt.source.server, request, kExchangeTimeout,
                          std::bind_front(&Transfer::HandleBody, this, attempt, loop_.Now()),
                          std::bind_front(&Transfer::HandleResponse, this, attempt, request.target));
  timer_->StartAt(policy_.GetNextAttemptTime());
  if (sender_ && request_.on_failover) request_.on_failover();
}

void Transfer::HandleBody(const Attempt& attempt, TimePoint start_time, const HttpResponse& head, ByteSpan bytes) {
  if (!policy_.IsOpen(attempt.number)) return;
  const TimePoint now = loop_.Now();
  if (!sender_) latency_ = std::min<Duration>(now - start_time, kMaxLatency);
  if (sender_ && sender_->number == attempt.number) {
    timed_byte_count_ += bytes.size();
    timed_duration_ += now - last_byte_time_;
  } else {
    sender_ = attempt;
    request_.handle_response(attempt.source, head);
    if (head.status != 206 && summary_.byte_count > 0) {
      context_.log.RecordEvent("discard {} {} 0", request_.unit, summary_.byte_count);
      summary_ = {};
      timed_byte_count_ = 0;
      timed_duration_ = {};
      sink_.discard_bytes();
    }
  }
  last_byte_time_ = now;
  summary_.byte_count += bytes.size();
  if (attempt.source.server->is_gateway) summary_.gateway_byte_count += bytes.size();
  summary_.is_reconstructed |= attempt.source.role == Source::Role::kAlternate;
  for (const Source& source : policy_.RecordBytes(attempt, bytes.size(), now)) request_.on_suspected(source);
  // An exchange must not be destroyed inside its body handler, so the timer cancels it.
  if (exchanges_.size() > 1 || !policy_.IsOpen(attempt.number)) timer_->StartAt(now);
  sink_.append_bytes(bytes);
}

void Transfer::HandleResponse(const Attempt& attempt, const std::string& target, const Result<HttpResponse>& response) {
  if (!policy_.IsOpen(attempt.number)) return;
  if (response && response->status / 100 == 2) {
    summary_.duration = latency_ + timed_duration_;
    return Finish(summary_);
  }
  if (response && request_.handle_response(attempt.source, *response))
    return Finish(std::unexpected(DescribeRejection(target, *response)));
  RecordRetry(context_.log, *attempt.source.server, response);
  using enum TransferPolicy::Failure;
  if (response) policy_.RecordFailure(attempt, response->status >= 500 ? kUnavailable : kRejected, loop_.Now());
  if (!response) policy_.RecordFailure(attempt, kUnreachable, loop_.Now());
  timer_->StartAt(policy_.GetNextAttemptTime());
}

void Transfer::Finish(Result<DownloadSummary> result) {
  timer_->Cancel();
  exchanges_.clear();
  std::exchange(done_, nullptr)(std::move(result));
}

}  // namespace stripecast
