#include "node/membership/registration.h"

#include <spdlog/spdlog.h>

namespace stripecast {
namespace {

constexpr Duration kPollTimeout = 2s;
constexpr Duration kRequestTimeout = 1s;
// The head-ends notice sooner that the previous process of a restarted node has ended.
constexpr Duration kMaxConflictDuration = 4s;
constexpr Duration kMinRetryDelay = 50ms;
constexpr Duration kMaxRetryDelay = 1s;

}  // namespace

Registration::Registration(NodeContext context, RequestFactory make_request, Callback<Error> on_rejected)
    : context_(context),
      make_request_(std::move(make_request)),
      on_rejected_(std::move(on_rejected)),
      timer_(context.runtime.loop.CreateTimer([this] { SendRequest(); })),
      headend_index_(context.runtime.loop.GenerateRandom()),
      retry_delay_(kMinRetryDelay) {
  if (!context.options.headends.empty()) SendRequest();
}

void Registration::RecordPoll(bool needs_registration) {
  if (is_registered_ && !needs_registration) timer_->StartAfter(kPollTimeout);
}

void Registration::SendRequest() {
  const auto request = make_request_();
  if (!request) return timer_->StartAfter(kMinRetryDelay);
  const auto& headends = context_.options.headends;
  context_.rpc_client.Call<proto::RegistrationResult>(
      headends[headend_index_ % headends.size()], *request, kRequestTimeout,
      lifetime_.Bind(std::bind_front(&Registration::HandleResponse, this)));
}

void Registration::HandleResponse(const Result<proto::RegistrationResult>& response) {
  if (response) {
    if (!response->rejection().empty()) return on_rejected_({ErrorCode::kFailedPrecondition, response->rejection()});
    is_registered_ = true;
    retry_delay_ = kMinRetryDelay;
    last_error_code_.reset();
    conflict_time_.reset();
    return timer_->StartAfter(kPollTimeout);
  }
  if (std::exchange(last_error_code_, response.error().code) != response.error().code) {
    spdlog::warn("cannot register with a head-end, retrying: {}", response.error().message);
  }
  ++headend_index_;
  timer_->StartAfter(retry_delay_);
  retry_delay_ = std::min(retry_delay_ * 3 / 2, kMaxRetryDelay);
  if (response.error().code != ErrorCode::kAlreadyExists) return;
  const TimePoint now = context_.runtime.loop.Now();
  conflict_time_ = conflict_time_.value_or(now);
  if (now - *conflict_time_ >= kMaxConflictDuration) on_rejected_(response.error());
}

}  // namespace stripecast
