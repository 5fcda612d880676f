#include "client/viewer/grant_renewal.h"

#include "auth/credentials.h"

namespace stripecast {
namespace {

constexpr Duration kUrgentInterval = 1s;
constexpr Duration kNormalInterval = 15s;
// Half of a ticket's lifetime. The viewer's wall clock may be wrong, so the ticket's expiry is of no use.
constexpr Duration kRefreshDelay = 6h;
// The monotonic clock misses a suspension of the host and a step of the cluster's clocks, which age the ticket too.
constexpr Duration kWallClockCheckInterval = 10s;
// Spreads the renewals of all viewers after the activation of a key.
constexpr Duration kMaxRotationDelay = 8s;

uint64_t ReadResumeEpoch(std::string_view ticket) {
  return ReadUnverifiedTicket(ticket).value_or(proto::Ticket()).resume_epoch();
}

}  // namespace

GrantRenewal::GrantRenewal(EventLoop& loop, std::string ticket, GrantRenewer renew_grant,
                           Callback<Result<StreamGrant>> on_result, std::function<bool()> is_active,
                           std::function<ViewerPosition()> get_position)
    : loop_(loop),
      renew_grant_(std::move(renew_grant)),
      on_result_(std::move(on_result)),
      is_active_(std::move(is_active)),
      get_position_(std::move(get_position)),
      timer_(loop.CreateTimer([this] { RenewIfOutdated(); })) {
  SetTicket(std::move(ticket));
  timer_->StartAfter(kWallClockCheckInterval);
}

void GrantRenewal::SetTicket(std::string ticket) {
  ticket_ = std::move(ticket);
  refresh_time_ = loop_.Now() + kRefreshDelay;
  refresh_wall_time_ = loop_.GetWallTime() + kRefreshDelay;
}

void GrantRenewal::FollowRedirect(const proto::Redirect& redirect) {
  if (ReadResumeEpoch(redirect.ticket()) <= ReadResumeEpoch(ticket_)) return;
  ticket_ = redirect.ticket();  // It expires with the previous one.
  on_result_(StreamGrant{.ticket = ticket_, .group = redirect.group()});
}

void GrantRenewal::SetActiveKey(std::optional<uint32_t> key_id) {
  if (!key_id || std::exchange(active_key_id_, key_id) == key_id || key_id == KeyRing::ReadKeyId(ticket_)) return;
  timer_->StartAfter(Duration(loop_.GenerateRandom() % kMaxRotationDelay.count()));
}

void GrantRenewal::RenewIfOutdated() {
  const bool has_old_key = active_key_id_ && active_key_id_ != KeyRing::ReadKeyId(ticket_);
  const bool is_old = loop_.Now() >= refresh_time_ || loop_.GetWallTime() >= refresh_wall_time_;
  if (!has_old_key && !is_old) return timer_->StartAfter(kWallClockCheckInterval);
  timer_->StartAfter(kUrgentInterval);
  if (is_active_()) StartRenewal(kNormalInterval);
}

void GrantRenewal::RequestRenewal(bool is_urgent) {
  StartRenewal(is_urgent || was_refused_ ? kUrgentInterval : kNormalInterval);
}

void GrantRenewal::StartRenewal(Duration min_interval) {
  if (!renew_grant_ || completion_ || loop_.Now() < completion_time_ + min_interval) return;
  completion_ = std::make_shared<Completion<StreamGrant>>([this, sent_ticket = ticket_](Result<StreamGrant> grant) {
    completion_.reset();
    completion_time_ = loop_.Now();
    was_refused_ = !grant && grant.error().code == ErrorCode::kResourceExhausted;
    // A redirect may have overtaken the response.
    if (grant && ticket_ != sent_ticket && ReadResumeEpoch(grant->ticket) < ReadResumeEpoch(ticket_)) return;
    if (grant) SetTicket(grant->ticket);
    if (grant || grant.error().code == ErrorCode::kPermissionDenied || grant.error().code == ErrorCode::kNotFound) {
      on_result_(std::move(grant));
    }
  });
  renew_grant_({ticket_, get_position_()}, [owned = std::weak_ptr(completion_)](Result<StreamGrant> grant) {
    if (const auto completion = owned.lock(); completion && *completion)
      std::exchange(*completion, nullptr)(std::move(grant));
  });
}

std::shared_ptr<void> GrantRenewal::DetachRenewal(Callback<Result<StreamGrant>> on_result) {
  if (completion_) *completion_ = std::move(on_result);
  return std::move(completion_);
}

}  // namespace stripecast
