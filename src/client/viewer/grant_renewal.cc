#include "client/viewer/grant_renewal.h"

namespace stripecast {
namespace {

constexpr Duration kUrgentInterval = 1s;
constexpr Duration kNormalInterval = 15s;

}  // namespace

void GrantRenewal::RequestRenewal(bool is_urgent) {
  const TimePoint earliest_time = completion_time_ + (is_urgent ? kUrgentInterval : kNormalInterval);
  if (!renew_grant_ || is_running_ || loop_.Now() < earliest_time) return;
  is_running_ = true;
  renew_grant_(ticket_, lifetime_.Bind([this](Result<StreamGrant> grant) {
    is_running_ = false;
    completion_time_ = loop_.Now();
    if (grant) ticket_ = grant->ticket;
    if (grant || grant.error().code == ErrorCode::kPermissionDenied || grant.error().code == ErrorCode::kNotFound) {
      on_result_(std::move(grant));
    }
  }));
}

}  // namespace stripecast
