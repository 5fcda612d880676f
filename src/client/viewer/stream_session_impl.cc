#include "client/viewer/stream_session_impl.h"

#include "auth/credentials.h"
#include "auth/track_mask.h"
#include "protocol/group_config.h"
#include "rpc/error_info.h"

namespace stripecast {
namespace {

// Two nodes are asked for the timeline, so that one faulty node costs no time.
constexpr int kTimelineRequestCount = 2;
// A unit that arrives earlier than this before its release is dropped. It covers a pause message in flight.
constexpr Duration kEarlyArrivalTolerance = 20ms;
constexpr Duration kAcknowledgementTimeout = 3s;
// Longer than a call of HeadendClient.
constexpr Duration kClosedRenewalTimeout = 20s;

// Ends the reservation of a grant that has arrived after its session was closed.
void CloseGrant(Runtime runtime, SessionOptions options, const Result<StreamGrant>& grant) {
  struct NullObserver final : StreamObserver {
    void OnError(const Error& /*error*/) override {}
  } observer;
  if (grant) StreamSession::Open(runtime, *grant, nullptr, options, observer)->Close();
}

}  // namespace

std::unique_ptr<StreamSession> StreamSession::Open(Runtime runtime, const StreamGrant& grant, GrantRenewer renew_grant,
                                                   SessionOptions options, StreamObserver& observer) {
  return std::make_unique<StreamSessionImpl>(runtime, grant, std::move(renew_grant), options, observer);
}

StreamSessionImpl::StreamSessionImpl(Runtime runtime, const StreamGrant& grant, GrantRenewer renew_grant,
                                     SessionOptions options, StreamObserver& observer)
    : runtime_(runtime),
      loop_(runtime.loop),
      options_(options),
      observer_(observer),
      start_time_(grant.start_time),
      assembler_(state_.planner(), std::bind_front(&StreamSessionImpl::HandleDiscard, this)),
      renewal_(
          loop_, grant.ticket, std::move(renew_grant), std::bind_front(&StreamSessionImpl::ApplyGrant, this),
          [this] { return !links_.is_suspended() && !links_.is_closed(); },
          [this] {
            return state_.GetPosition().value_or(ViewerPosition{start_time_, state_.ticket().resume_epoch()});
          }),
      links_(runtime, *this),
      reporter_(loop_, state_, assembler_, links_),
      predictor_(state_, assembler_, links_, options.silence_timeout) {
  startup_.start_delay().HandleFirstGrant(grant);
  ApplyGrant(grant);
}

void StreamSessionImpl::Seek(UnitIndex unit, bool needs_pre_roll) {
  if (links_.is_suspended()) links_.SetSuspended(false);
  requester_.AbortSlowTransfers();
  state_.Seek(unit, needs_pre_roll, loop_.Now());
  assembler_.Restart(state_.schedule().first_unit());
  if (joiner_) joiner_->Restart();
  reporter_.QueueForAll();
  requester_.Reset();
  loss_time_ = TimePoint::max();
  predictor_.HandleSeek();
  startup_.HandleSeek();
  hedging_.Restart();
}

void StreamSessionImpl::SetPlayback(Duration playhead, PlaybackState state) {
  constexpr std::array kScheduleStates{proto::Schedule::PLAYING, proto::Schedule::PAUSED, proto::Schedule::STALLED};
  state_.SetPlayback(playhead, kScheduleStates[std::to_underlying(state)], loop_.Now());
  reporter_.QueueForAll();
  startup_.HandlePlaybackChange();
  hedging_.StartTimer();
}

void StreamSessionImpl::SetPosition(UnitIndex unit, bool is_durable) {
  if (is_durable && !state_.needs_acknowledgement()) acknowledgement_timer_->StartAfter(kAcknowledgementTimeout);
  state_.SetPosition(unit, is_durable);
  // Only the granted position is on a quorum already.
  if (is_durable || unit != start_unit_) links_.OpenDeferredLinks();
  if (!is_durable) return reporter_.QueueForQuorum();
  if (links_.is_suspended()) links_.SetSuspended(false);
  reporter_.QueueForAll();
}

void StreamSessionImpl::Close() {
  if (links_.is_closed()) return lifetime_.Reset();
  state_.SetPlayback(state_.GetPlayhead(loop_.Now()), proto::Schedule::CLOSED, loop_.Now());
  // After a renewal, too, the connections may not be established yet.
  const bool is_opening = GetTimeline().unit_count() == 0 || !startup_.start_delay().HasWriteQuorum();
  if (is_opening) links_.OpenDeferredLinks();
  reporter_.QueueForAll();
  reporter_.Flush();
  links_.Close(/*flushes_output=*/is_opening);
  if (auto renewal = renewal_.DetachRenewal(std::bind_front(CloseGrant, runtime_, options_)))
    runtime_.deleter.DeleteAfter(kClosedRenewalTimeout, std::move(renewal));
}

proto::ViewerMessage StreamSessionImpl::MakeFirstMessage(bool is_reconnection) {
  proto::ViewerMessage message = reporter_.MakeReport();
  proto::Subscribe& request = *message.mutable_subscribe();
  request.set_protocol_version(kProtocolVersion);
  request.set_ticket(renewal_.ticket());
  request.set_needs_timeline(GetTimeline().unit_count() == 0 &&
                             (is_reconnection || ++timeline_request_count_ <= kTimelineRequestCount));
  request.set_needs_media_description(request.needs_timeline() && options_.needs_media_description);
  return message;
}

Buffer StreamSessionImpl::AllocateSlice(SlotIndex slot, const proto::UnitSlice& slice, size_t length) {
  if (slice.generation() != state_.schedule().generation() || slice.unit() >= GetTimeline().unit_count()) {
    assembler_.SkipSlice(slot);
    return {};
  }
  if (slice.is_first()) {
    state_.RecordUnitLengths(slice, assembler_.next_unit());
    predictor_.BeginTransfer(slot, slice, loop_.Now());
    startup_.HandleFirstSlice(slice);
  }
  return assembler_.BeginSlice(slot, slice, length);
}

void StreamSessionImpl::OnNodeMessage(SlotIndex slot, const proto::NodeMessage& message, const Buffer& payload) {
  if (message.has_slice()) {
    HandleSlice(slot, message.slice(), payload);
  } else if (message.has_subscribed()) {
    startup_.start_delay().HandleSubscription();
    HandleSubscribed(message.subscribed());
  } else if (message.has_redirect()) {
    // Posted, because it replaces the connection that is being read.
    loop_.Post(lifetime_.Bind([this, redirect = message.redirect()] { renewal_.FollowRedirect(redirect); }));
  } else if (message.has_rejection()) {
    HandleRejection(DecodeError(message.rejection()));
  } else if (message.has_unit_failure() && message.unit_failure().generation() == state_.schedule().generation()) {
    requester_.HandleFailure(slot, message.unit_failure());
    if (message.unit_failure().unit() == assembler_.next_unit() && IsNextUnitStoredOn(slot))
      HandleLossReport(message.unit_failure().is_lost());
  } else if (message.has_not_ready() && (GetTimeline().unit_count() == 0 || IsNextUnitStoredOn(slot))) {
    HandleLossReport(DecodeError(message.not_ready()).code == ErrorCode::kDataLoss);
  } else if (message.notice().deferral_ms() > 0) {
    requester_.Defer(message.notice().deferral_ms() * 1ms);
  } else if (message.needs_start_request()) {
    startup_.start_delay().EnableRequests();
  } else if (message.is_downlink_overflowing()) {
    state_.RecordDownlinkOverflow();
    reporter_.QueueForAll();
  } else if (message.has_start_delay()) {
    startup_.start_delay().HandleAnswer(message.start_delay());
  } else if (message.has_durable_position_generation()) {
    if (state_.AcknowledgePosition(slot, message.durable_position_generation())) observer_.OnPositionDurable();
  } else if (message.has_available_mirror_level() &&
             state_.RaiseMirrorLevel(message.available_mirror_level(), assembler_.next_unit(), loop_.Now())) {
    reporter_.QueueForAll();
  }
}

void StreamSessionImpl::OnHealthChanged() {
  exclusion_.Update();
  renewal_.SetActiveKey(links_.FindActiveKey());
  hedging_.StartTimer();
}

void StreamSessionImpl::ApplyGrant(const Result<StreamGrant>& grant) {
  if (links_.is_closed()) return;
  if (!grant) return Fail(grant.error());
  const auto ticket = ReadUnverifiedTicket(grant->ticket);
  if (!ticket) return Fail(ticket.error());
  const ErasureScheme scheme = GetErasureScheme(grant->group);
  if (!scheme.IsValid()) {
    return Fail({ErrorCode::kInvalidArgument, fmt::format("the grant names a group of {} nodes; expected {} to {}",
                                                          scheme.group_size(), kMinGroupSize, kMaxGroupSize)});
  }
  if (ticket->replica_id() == state_.ticket().replica_id() &&
      ticket->resume_epoch() == state_.ticket().resume_epoch()) {
    links_.UpdateConfig(grant->group);
    return OnHealthChanged();
  }

  const bool is_new_group = ticket->group() != state_.ticket().group();
  const bool is_move = is_new_group && state_.ticket().resume_epoch() != 0;
  predictor_.RecordPartialSlices();
  state_.SetReplica(*ticket, scheme, assembler_.next_unit());
  is_move ? assembler_.ChangeReplica() : assembler_.Restart(assembler_.next_unit());
  requester_.Reset();
  if (is_move) requester_.Defer(0s);
  loss_time_ = TimePoint::max();
  timeline_request_count_ = 0;
  const bool is_opening = GetTimeline().unit_count() == 0;
  const Duration connect_delay = std::max(ticket->connect_delay_ms() * 1ms - options_.grant_age, Duration::zero());
  const SlotMask unavailable_slots = exclusion_.Reset(grant->unavailable_slots & scheme.GetAllSlots(), is_new_group);
  for (const auto& [unit, transfer] : assembler_.transfers()) {
    if (assembler_.HasArrived(unit)) continue;
    const UnitPlan plan = state_.planner().PlanUnit(unit);
    state_.SetRequests(unit, {state_.PlanNewRequest(unit, plan.is_reconstructed, assembler_.GetReceivedLength(unit),
                                                    unavailable_slots)});
  }
  if (is_move) links_.SetSuspended(false);
  links_.Connect(grant->group, unavailable_slots, is_opening ? grant->deferrable_slots : 0,
                 is_opening ? connect_delay : 0ms);
  hedging_.Restart();
  if (is_move) observer_.OnMoved(ticket->group());
}

void StreamSessionImpl::HandleSubscribed(const proto::Subscribed& subscribed) {
  if (state_.RaisePositionGeneration(subscribed.min_position_generation())) {
    links_.OpenDeferredLinks();
    reporter_.QueueForAll();
  }
  if (GetTimeline().unit_count() > 0 || !subscribed.has_timeline()) return;
  auto timeline = Timeline::FromProto(subscribed.timeline());
  if (!timeline) return Fail(timeline.error());
  if (HasTracks(state_.ticket())) {
    joiner_.emplace(timeline->init_segment(), subscribed.audio_init_segment());
    timeline->set_init_segment(joiner_->init_segment());
  }
  state_.SetTimeline(std::move(*timeline));
  start_unit_ = GetTimeline().FindUnit(start_time_);
  state_.SetPosition(start_unit_,
                     /*is_durable=*/false);
  media_description_ = subscribed.media_description();
  observer_.OnOpened();
}

void StreamSessionImpl::HandleRejection(const Error& error) {
  const bool is_fenced = error.code == ErrorCode::kPermissionDenied;
  const bool is_urgent = !links_.IsGroupReadable();
  if (is_fenced || (error.code == ErrorCode::kInvalidArgument && is_urgent)) return Fail(error);
  // A stream whose reservation has lapsed during a long pause takes a new one only when its caller waits for the nodes.
  const bool is_awaited =
      startup_.is_waiting() || startup_.start_delay().is_reconnecting() || state_.needs_acknowledgement();
  if (error.code == ErrorCode::kStaleTicket && state_.schedule().state() == proto::Schedule::PAUSED && !is_awaited) {
    startup_.start_delay().HandleLapse();
    return links_.SetSuspended(true);
  }
  if (error.code == ErrorCode::kUnauthenticated || error.code == ErrorCode::kStaleTicket ||
      error.code == ErrorCode::kNotFound) {
    renewal_.RequestRenewal(is_urgent);
  }
}

void StreamSessionImpl::HandleSlice(SlotIndex slot, const proto::UnitSlice& slice, const Buffer& payload) {
  if (slice.generation() != state_.schedule().generation()) return;
  if (!assembler_.FinishSlice(slot, slice, payload.size(), loop_.Now())) {
    return observer_.OnBytesDiscarded(slice.unit(), payload.size(), /*is_corrupt=*/false);
  }
  predictor_.RecordSlice(slot, slice.offset() + payload.size(), loop_.Now());
  if (!assembler_.HasArrived(slice.unit())) return;
  predictor_.EndTransfer(slot, loop_.Now());
  state_.SetDownlinkRate(predictor_.GetDownlinkRate());
  HandleUnitArrival(slice.unit());
}

void StreamSessionImpl::HandleUnitArrival(UnitIndex unit) {
  requester_.HandleArrival(unit);
  // The playhead cannot pass a missing unit, even if the caller has not yet reported the stall.
  const Duration playhead =
      std::min(state_.GetPlayhead(loop_.Now()),
               GetTimeline().GetStartTime(std::max(state_.seek_target(), assembler_.next_unit())));
  if (GetTimeline().GetReleaseTime(unit) > playhead + kEarlyArrivalTolerance) {
    assembler_.Discard(unit, DiscardCause::kEarly);
  }
  while (!links_.is_closed()) {
    std::optional<AssembledUnit> next = assembler_.PopUnit();
    if (!next) break;
    loss_time_ = TimePoint::max();
    next->is_pre_roll = next->index < state_.seek_target();
    if (joiner_) {
      auto joined = joiner_->JoinUnit(*next);
      if (!joined) return Fail(joined.error());
      next->data = std::move(*joined);
      next->checksum = ComputeChecksum(next->data.span());
    }
    observer_.OnUnitReceived(*next);
  }
  startup_.Update();
  hedging_.StartTimer();
}

void StreamSessionImpl::HandleDiscard(const UnitAssembler::DiscardedBytes& discarded) {
  // Posted, because the assembler is in the middle of an operation.
  loop_.Post(lifetime_.Bind([this, discarded, generation = state_.schedule().generation()] {
    const auto [unit, byte_count, cause, was_reconstructed] = discarded;
    if (!links_.is_closed()) observer_.OnBytesDiscarded(unit, byte_count, cause == DiscardCause::kCorrupt);
    if (links_.is_closed() || cause == DiscardCause::kDuplicate || generation != state_.schedule().generation()) return;
    if (cause != DiscardCause::kEarly) return requester_.QueueRetry(unit, !was_reconstructed);
    // A new clock epoch makes the nodes adopt the playhead.
    state_.SetPlayback(state_.GetPlayhead(loop_.Now()), state_.schedule().state(), loop_.Now());
    reporter_.QueueForAll();
    requester_.QueueRetry(unit, was_reconstructed);
  }));
}

bool StreamSessionImpl::IsNextUnitStoredOn(SlotIndex slot) const {
  return state_.schedule().generation() > 0 && assembler_.next_unit() < GetTimeline().unit_count() &&
         state_.planner().GetStoringSlot(assembler_.next_unit()) == slot;
}

void StreamSessionImpl::HandleLossReport(bool is_lost) {
  const TimePoint now = loop_.Now();
  loss_time_ = is_lost ? std::min(loss_time_, now) : TimePoint::max();
  if (!is_lost) return;
  const bool is_open = GetTimeline().unit_count() > 0;
  const UnitIndex unit = assembler_.next_unit();
  const Error error{
      ErrorCode::kDataLoss,
      fmt::format(
          "cannot play {}: it is lost, because too many disks of group {} are damaged or were replaced; the "
          "operator must bring back such a disk or ingest the title again",
          is_open ? fmt::format("unit {} at {:.1f} s", unit, ToSeconds(GetTimeline().GetStartTime(unit))) : "the title",
          state_.ticket().group())};
  // A viewer that plays or is paused before the unit may still seek past it.
  const bool is_awaited =
      !is_open || startup_.is_waiting() || state_.GetPlayhead(now) >= GetTimeline().GetStartTime(unit);
  if (!is_awaited || now - loss_time_ < kLostUnitTimeout) return;
  Close();
  Fail(error);
}

void StreamSessionImpl::HandleAcknowledgementTimeout() {
  if (links_.is_closed() || !state_.needs_acknowledgement()) return;
  acknowledgement_timer_->StartAfter(kAcknowledgementTimeout);
  renewal_.RequestRenewal(/*is_urgent=*/false);
}

void StreamSessionImpl::Fail(Error error) {
  links_.Close();
  loop_.Post(lifetime_.Bind([this, error = std::move(error)] { observer_.OnError(error); }));
}

}  // namespace stripecast
