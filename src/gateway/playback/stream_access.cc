#include "gateway/playback/stream_access.h"

#include "auth/credentials.h"
#include "protocol/group_config.h"

namespace stripecast {
namespace {

// After this time without a lease, a head-end is asked whether the nodes have moved.
constexpr Duration kLeaseTimeout = 2s;
// Likewise while too many nodes are down, which also holds until a new group's first connections are open.
constexpr Duration kUnreadableGroupTimeout = 250ms;
// Shorter than the time for which a group keeps new viewers out for a refused one.
constexpr Duration kRenewalInterval = 1s;
constexpr Duration kMinRefreshInterval = 10s;
// One request is repeated for up to half of this time.
constexpr Duration kMoveRequestInterval = 30s;
constexpr Duration kMediaRetryDelay = 250ms;

bool HasRefusal(const StreamLease& lease, ErrorCode code) { return lease.refusal() && lease.refusal()->code == code; }

bool IsOfTicket(const Error& error) {
  return error.code == ErrorCode::kUnauthenticated || error.code == ErrorCode::kStaleTicket ||
         error.code == ErrorCode::kPermissionDenied;
}

}  // namespace

void AddGrantToClaims(const StreamGrant& grant, proto::PlaybackClaims& claims) {
  // One of these nodes runs despite the tolerated faults and a replacement, and names the others.
  const ErasureScheme scheme = GetErasureScheme(grant.group);
  proto::GroupConfig group;
  group.set_group(grant.group.group());
  group.set_parity_count(grant.group.parity_count());
  for (int slot = 0; slot < grant.group.slots_size(); ++slot) group.add_slots();
  uint32_t address_count = 0;
  for (const SlotMask slots : {~grant.unavailable_slots, grant.unavailable_slots}) {
    for (uint32_t offset = 0; offset < scheme.group_size() && address_count < scheme.parity_count() + 2; ++offset) {
      const auto slot = static_cast<int>((claims.stream_id() + offset) % scheme.group_size());
      if (!HasSlot(slots, slot)) continue;
      group.mutable_slots(slot)->set_viewer_address(grant.group.slots(slot).viewer_address());
      ++address_count;
    }
  }
  claims.set_ticket(grant.ticket);
  claims.set_group(group.SerializeAsString());
}

StreamAccess::StreamAccess(const PlaybackContext& context, const proto::PlaybackClaims& claims, RequestWaiter& waiter,
                           std::function<std::optional<ViewerPosition>()> get_position,
                           std::function<void(Need, Completion<>)> check_restart, uint32_t max_playbacks_per_url)
    : context_(context),
      claims_(claims),
      waiter_(waiter),
      get_position_(std::move(get_position)),
      check_restart_(std::move(check_restart)),
      max_playbacks_per_url_(max_playbacks_per_url) {}

void StreamAccess::AdoptGrant(const StreamGrant& grant) {
  is_ticket_for_stop_ = false;
  if (lease_ && lease_->ticket() == grant.ticket && !lease_->refusal() && !lease_->WasReleased())
    return lease_->group()->AddAddresses(grant.group);
  OpenLease(grant.ticket, grant.group);
}

void StreamAccess::OpenLease(std::string signed_ticket, const proto::GroupConfig& group) {
  auto ticket = ReadUnverifiedTicket(signed_ticket);
  if (!ticket || !GetErasureScheme(group).IsValid()) return;
  // A redirect may have overtaken a head-end's response.
  if (ticket->group() != ticket_.group() && ticket->resume_epoch() < ticket_.resume_epoch()) return;
  if (ticket->resume_epoch() != ticket_.resume_epoch()) media_.reset();
  ticket_ = std::move(*ticket);
  lease_ = std::make_shared<StreamLease>(context_.units.ConnectGroup(group), std::move(signed_ticket), hold_end_time_,
                                         lease_.get(), [this] { HandleLeaseChange(); });
  waiter_.NotifyAll();
}

void StreamAccess::HandleLeaseChange() {
  if (lease_->redirect()) context_.runtime.loop.Post(lifetime_.Bind([this] { FollowRedirect(); }));
  waiter_.NotifyAll();
}

void StreamAccess::FollowRedirect() {
  if (const std::optional<proto::Redirect> redirect = lease_->redirect())
    OpenLease(redirect->ticket(), redirect->group());
}

void StreamAccess::DistrustTicket(const Error& error) {
  if (IsOfTicket(error) && !lease_->refusal())
    OpenLease(lease_->ticket(), proto::GroupConfig(lease_->group()->config()));
}

uint64_t StreamAccess::GetStoredGeneration() const {
  const PositionVersion version = lease_ ? lease_->stored_version() : PositionVersion();
  return version.epoch >= claims_.resume_epoch() ? version.generation : 0;
}

void StreamAccess::HoldStream(TimePoint end_time) {
  hold_end_time_ = end_time;
  if (lease_) lease_->HoldStream(end_time);
}

StreamGrant StreamAccess::GetGrant() const {
  GroupClient& group = *lease_->group();
  return {.stream_id = StreamId{ticket_.stream_id()},
          .ticket = lease_->ticket(),
          .group = group.config(),
          .unavailable_slots = group.UpdateExcludedSlots()};
}

Task<> StreamAccess::Authorize(RequestScope scope, Need need) {
  return AwaitLease(std::move(scope), need, [](StreamLease& lease) { return lease.CheckValidity(); });
}

Task<> StreamAccess::Identify(RequestScope scope, Need need) {
  return AwaitLease(std::move(scope), need, [](StreamLease& lease) {
    return lease.CheckValidity() || HasRefusal(lease, ErrorCode::kStaleTicket);
  });
}

Task<> StreamAccess::AwaitLease(RequestScope scope, Need need, bool (*is_sufficient)(StreamLease&)) {
  if (proto::GroupConfig group; !lease_ && group.ParseFromString(claims_.group())) OpenLease(claims_.ticket(), group);
  EventLoop& loop = context_.runtime.loop;
  const TimePoint start_time = loop.Now();
  TimePoint renewal_time = start_time;
  std::shared_ptr<Renewal> renewal;
  Error cause{ErrorCode::kUnavailable, "too few nodes of the stream's group answer"};
  // Such a ticket has no capacity, and the nodes reject it only once they have the final report.
  const auto is_for_stop_only = [&] {
    return is_ticket_for_stop_ && need.restart != Restart::kForStop && !lease_->refusal();
  };
  // The nodes accept the old ticket as soon as they store the new one. The restart is complete only with the grant:
  // until then, it may lack a write quorum, and the account's shard may neither list nor permit it.
  bool has_requested_restart = false;
  const auto awaits_grant = [&] {
    const std::shared_ptr<Renewal> current = renewal_.lock();
    if (current && !current->is_done && current->need.restart != Restart::kNever) return lease_->MayFollowRestart();
    return has_requested_restart && lease_->WasReleased();
  };
  const auto has_expired = [&] { return loop.GetWallTime() >= GetHardExpiry(); };
  while (!lease_ || has_expired() || is_for_stop_only() || awaits_grant() || !is_sufficient(*lease_)) {
    if (lease_ && HasRefusal(*lease_, ErrorCode::kPermissionDenied)) co_return std::unexpected(*lease_->refusal());
    if (scope.start_time < stop_time_ && need.restart != Restart::kForStop) need.restart = Restart::kNever;
    if (renewal && renewal->is_done) {
      const bool is_own =
          renewal->need.restart == need.restart && renewal->need.report_sequence == need.report_sequence;
      renewal_time = is_own ? loop.Now() + kRenewalInterval : loop.Now();
      if (is_own && renewal->error) {
        cause = *renewal->error;
        if (cause.code == ErrorCode::kSupersededRequest)
          co_return MakeError(ErrorCode::kUnavailable, "the stream has stopped during the request");
        const bool may_succeed =
            cause.code == ErrorCode::kUnavailable || cause.code == ErrorCode::kTimeout ||
            (cause.code == ErrorCode::kResourceExhausted && need.restart == Restart::kWithRetry &&
             GetStoredGeneration() == 0) ||
            (cause.code == ErrorCode::kResourceExhausted && lease_ && !lease_->group()->IsReadable());
        // A waiting request would keep the capacity that it has reserved at this gateway.
        if (!may_succeed || renewal->is_refused_by_gateway) co_return std::unexpected(cause);
      }
      renewal.reset();
    }
    // The lease may still arrive: a node that has missed the stream's last admission rejects the ticket too.
    const bool needs_headend =
        !lease_ || lease_->refusal() || has_expired() || is_for_stop_only() || awaits_grant() ||
        loop.Now() >= start_time + (lease_->group()->IsReadable() ? kLeaseTimeout : kUnreadableGroupTimeout);
    if (needs_headend && !renewal && loop.Now() >= renewal_time && !*scope.is_aborted) {
      renewal = StartRenewal(need);
      renewal->abort_flags.push_back(scope.is_aborted);
    }
    has_requested_restart |= renewal && renewal->need.restart != Restart::kNever;
    const Result<> woken = co_await waiter_.Wait(scope, cause.message);
    if (!woken && cause.code == ErrorCode::kResourceExhausted) co_return std::unexpected(cause);
    if (!woken) co_return woken;
  }
  co_return {};
}

std::shared_ptr<StreamAccess::Renewal> StreamAccess::StartRenewal(Need need) {
  if (auto renewal = renewal_.lock(); renewal && !renewal->is_done) return renewal;
  auto renewal = std::make_shared<Renewal>(need);
  renewal_ = renewal;
  if (need.restart == Restart::kOnce || need.restart == Restart::kWithRetry) {
    check_restart_(need, lifetime_.Bind([this, token = renewal_](const Result<>& checked) {
      if (const std::shared_ptr<Renewal> awaited = token.lock())
        SendRenewal(awaited, checked ? std::nullopt : std::optional(checked.error()));
    }));
  } else {
    SendRenewal(renewal, std::nullopt);
  }
  return renewal;
}

void StreamAccess::SendRenewal(const std::shared_ptr<Renewal>& renewal, std::optional<Error> refusal) {
  const Need need = renewal->need;
  // A request notices its abort only at its next wakeup. Until then, the call could look up a later stop and undo it.
  const auto is_aborted = [token = renewal_] {
    const std::shared_ptr<Renewal> awaited = token.lock();
    const auto is_set = [](const AbortFlag& flag) { return flag->load(); };
    return !awaited || (!awaited->abort_flags.empty() && std::ranges::all_of(awaited->abort_flags, is_set));
  };
  const std::optional<ViewerPosition> position = get_position_();
  // The count of the URL's streams needs their shard, on which the renewal of an active stream must not depend.
  const bool is_limited =
      need.restart != Restart::kNever && need.restart != Restart::kForStop && !refusal &&
      (is_ticket_for_stop_ || (lease_ && (HasRefusal(*lease_, ErrorCode::kStaleTicket) || lease_->WasReleased())));
  const RenewalOptions options{.may_restart = need.restart != Restart::kNever && !refusal,
                               .is_stopping = need.restart == Restart::kForStop,
                               .report_sequence = need.report_sequence,
                               .link_signed_unix_ms = GetSigningTime(claims_.link()),
                               .is_aborted = is_aborted,
                               .position = position,
                               .has_no_reports = !position && GetStoredGeneration() == 0,
                               .link_id = claims_.link().link_id(),
                               .max_link_streams = is_limited ? max_playbacks_per_url_ : 0};
  StreamApi(context_.headend)
      .RenewPlayback(StreamId{claims_.stream_id()}, claims_.resume_epoch(), options,
                     lifetime_.Bind([this, token = renewal_, refusal](const AdmissionResult& admission) {
                       // A grant that nobody awaits stays unused, so that it displaces no other viewer.
                       const std::shared_ptr<Renewal> awaited = token.lock();
                       if (!awaited) return;
                       awaited->is_done = true;
                       admission ? AdoptGrant(*admission) : void(awaited->error = admission.error());
                       awaited->is_refused_by_gateway =
                           refusal && !admission && admission.error().code == ErrorCode::kSupersededRequest;
                       if (awaited->is_refused_by_gateway) awaited->error = refusal;
                       if (admission) is_ticket_for_stop_ = awaited->need.restart == Restart::kForStop;
                       waiter_.NotifyAll();
                     }));
}

void StreamAccess::RequestMove() {
  const TimePoint now = context_.runtime.loop.Now();
  const bool was_refused = refresh_ && refresh_->error && refresh_->error->code == ErrorCode::kResourceExhausted;
  if (now < move_request_time_ + (was_refused ? kRenewalInterval : kMoveRequestInterval)) return;
  move_request_time_ = now;
  refresh_ = StartRenewal({});
}

void StreamAccess::RefreshTicket() {
  EventLoop& loop = context_.runtime.loop;
  if (!lease_ || lease_->refusal()) return;
  if (!lease_->group()->IsReadable()) return RequestMove();
  move_request_time_ = TimePoint::min();
  if (loop.Now() < refresh_time_) return;
  const uint32_t active_key_id = lease_->group()->active_key_id();
  const bool has_old_key = active_key_id != 0 && active_key_id != KeyRing::ReadKeyId(lease_->ticket());
  const bool is_old =
      !ticket_.has_hard_expiry() && loop.GetWallTime() + (kTicketLifetime / 2) > WallTime(ticket_.expiry_unix_s() * 1s);
  // The delay spreads the renewals of all playbacks after the activation of a key.
  refresh_time_ =
      loop.Now() + (kMinRefreshInterval / 2) + Duration(loop.GenerateRandom() % (kMinRefreshInterval / 2).count());
  refresh_ = has_old_key || is_old ? StartRenewal({}) : nullptr;
}

Task<std::shared_ptr<PlaybackMedia>> StreamAccess::LoadMedia(RequestScope scope) {
  if (media_) co_return media_;
  // A restore gives a stream another title or version if it cannot keep the saved one. The URL's files are then gone.
  if (ticket_.title_id() != claims_.title_id() || ticket_.title_version() != claims_.title_version()) {
    co_return MakeError(ErrorCode::kNotFound,
                        "the playback's version of the title is no longer that of stream {}; resume it through its "
                        "signed URL",
                        FormatId(StreamId{claims_.stream_id()}));
  }
  const uint64_t epoch = ticket_.resume_epoch();
  std::optional<Result<std::shared_ptr<PlaybackMedia>>> media;
  const Lifetime lifetime;
  context_.media.LoadMedia(lease_->group(), lease_->ticket(), claims_.renditions(), lifetime.Bind([&](auto loaded) {
    media = std::move(loaded);
    waiter_.NotifyAll();
  }));
  while (!media) {
    const Result<> woken = co_await waiter_.Wait(scope, "the nodes have not sent the title's manifests");
    if (!woken) co_return ForwardError(woken);
  }
  if (*media) co_return epoch == ticket_.resume_epoch() ? media_ = **media : nullptr;
  const Error error = media->error();
  // Players repeat a request after status 409, and this one would fail in the same way.
  if (error.code == ErrorCode::kFailedPrecondition) co_return MakeError(ErrorCode::kInternal, "{}", error.message);
  if (!IsOfTicket(error) && error.code != ErrorCode::kUnavailable && error.code != ErrorCode::kResourceExhausted)
    co_return std::unexpected(error);
  DistrustTicket(error);
  for (const TimePoint end_time = context_.runtime.loop.Now() + kMediaRetryDelay;
       context_.runtime.loop.Now() < end_time;) {
    const Result<> woken = co_await waiter_.Wait(scope, error.message, end_time);
    if (!woken) co_return ForwardError(woken);
  }
  co_return nullptr;
}

}  // namespace stripecast
