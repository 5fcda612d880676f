#include "node/membership/registration.h"

#include <spdlog/spdlog.h>

#include "protocol/rpc.pb.h"

namespace stripecast {
namespace {

constexpr Duration kPollTimeout = 2s;
constexpr Duration kRequestTimeout = 1s;
constexpr Duration kMinRetryDelay = 50ms;
constexpr Duration kMaxRetryDelay = 1s;

}  // namespace

Registration::Registration(NodeContext context, const proto::NodeProperties& properties)
    : context_(context),
      timer_(context.runtime.loop.CreateTimer([this] { SendRequest(); })),
      headend_index_(context.runtime.loop.GenerateRandom()),
      retry_delay_(kMinRetryDelay) {
  *request_.mutable_properties() = properties;
  if (!context.options.headends.empty()) SendRequest();
}

void Registration::RecordPoll(bool needs_registration) {
  if (is_registered_ && !needs_registration) timer_->StartAfter(kPollTimeout);
}

void Registration::SendRequest() {
  const auto& headends = context_.options.headends;
  auto handle_response = [this](const Result<proto::Empty>& response) {
    if (response) {
      is_registered_ = true;
      retry_delay_ = kMinRetryDelay;
      last_error_code_.reset();
      return timer_->StartAfter(kPollTimeout);
    }
    if (std::exchange(last_error_code_, response.error().code) != response.error().code) {
      spdlog::warn("cannot register with a head-end, retrying: {}", response.error().message);
    }
    ++headend_index_;
    timer_->StartAfter(retry_delay_);
    retry_delay_ = std::min(retry_delay_ * 3 / 2, kMaxRetryDelay);
  };
  context_.rpc_client.Call<proto::Empty>(headends[headend_index_ % headends.size()], request_, kRequestTimeout,
                                         lifetime_.Bind(handle_response));
}

}  // namespace stripecast
