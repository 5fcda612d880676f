#include "client/viewer/stream_session_impl.h"

#include <bit>

#include "protocol/credentials.h"
#include "protocol/error_info.h"
#include "protocol/ticket_renditions.h"

namespace stripecast {
namespace {

// Two nodes are asked for the timeline, so that one faulty node costs no time.
constexpr int kTimelineRequestCount = 2;
// A unit that arrives earlier than this before its release is dropped. It covers a pause message in flight.
constexpr Duration kEarlyArrivalTolerance = 20ms;

}  // namespace

std::unique_ptr<StreamSession> StreamSession::Open(Runtime runtime, const StreamGrant& grant, GrantRenewer renew_grant,
                                                   SessionOptions options, StreamObserver& observer) {
  return std::make_unique<StreamSessionImpl>(runtime, grant, std::move(renew_grant), options, observer);
}

StreamSessionImpl::StreamSessionImpl(Runtime runtime, const StreamGrant& grant, GrantRenewer renew_grant,
                                     SessionOptions options, StreamObserver& observer)
    : loop_(runtime.loop),
      options_(options),
      observer_(observer),
      start_time_(grant.start_time),
      assembler_(state_.planner(), std::bind_front(&StreamSessionImpl::HandleDiscard, this)),
      arrival_monitor_(options.silence_timeout),
      renewal_(loop_, grant.ticket, std::move(renew_grant), std::bind_front(&StreamSessionImpl::ApplyGrant, this)),
      links_(runtime, *this),
      reporter_(loop_, state_, assembler_, links_, [this] { failover_.StartTimer(); }),
      failover_({loop_, state_, assembler_, arrival_monitor_, links_, reporter_, renewal_, observer}) {
  ApplyGrant(grant);
}

Duration StreamSessionImpl::GetFailoverBudget() const {
  const UnitIndex unit = assembler_.next_unit();
  const bool is_reconstructed = unit < GetTimeline().unit_count() && state_.planner().PlanUnit(unit).is_reconstructed;
  return arrival_monitor_.GetFailoverBudget(is_reconstructed ? links_.group_size() - 1 : 1);
}

void StreamSessionImpl::Seek(UnitIndex unit, bool needs_pre_roll) {
  failover_.BeginScheduleChange();
  seek_time_ = loop_.Now();
  state_.Seek(unit, needs_pre_roll, seek_time_);
  assembler_.Restart(state_.schedule().first_unit());
  seek_target_ = state_.schedule().startup_end_unit() - 1;
  failover_.HandleSeek();
  OpenStartupLinks();
}

bool StreamSessionImpl::ExtendStartup() {
  failover_.BeginScheduleChange();
  const bool is_extended = state_.ExtendStartup();
  OpenStartupLinks();
  return is_extended;
}

void StreamSessionImpl::OpenStartupLinks() {
  const UnitIndex end_unit = std::min(state_.schedule().startup_end_unit() + 1, GetTimeline().unit_count());
  for (UnitIndex unit = assembler_.next_unit(); unit < end_unit; ++unit) {
    links_.OpenDeferredLinks(GetSlotBit(state_.planner().PlanUnit(unit).sender));
  }
}

void StreamSessionImpl::SetPlayback(Duration playhead, PlaybackState state) {
  constexpr std::array kScheduleStates{proto::Schedule::PLAYING, proto::Schedule::PAUSED, proto::Schedule::STALLED};
  failover_.BeginScheduleChange();
  state_.SetPlayback(playhead, kScheduleStates[std::to_underlying(state)], loop_.Now());
}

void StreamSessionImpl::Prefetch(UnitIndex end_unit) {
  failover_.BeginScheduleChange();
  state_.Prefetch(end_unit);
  links_.OpenDeferredLinks();
}

void StreamSessionImpl::SetPosition(UnitIndex unit, bool is_durable) {
  state_.SetPosition(unit, is_durable);
  // Only the granted position is on a quorum already.
  if (is_durable || unit != start_unit_) links_.OpenDeferredLinks();
  if (is_durable) return reporter_.QueueForAll();
  reporter_.QueueForQuorum();
}

void StreamSessionImpl::Close() {
  if (links_.is_closed()) return lifetime_.Reset();
  state_.SetPlayback(state_.GetPlayhead(loop_.Now()), proto::Schedule::CLOSED, loop_.Now());
  reporter_.QueueForAll();
  reporter_.Flush();
  links_.Close();
  failover_.StartTimer();
}

proto::ViewerMessage StreamSessionImpl::MakeFirstMessage(bool is_reconnection) {
  proto::ViewerMessage message = reporter_.MakeReport();
  proto::Subscribe& request = *message.mutable_subscribe();
  request.set_protocol_version(kProtocolVersion);
  request.set_ticket(renewal_.ticket());
  if (options_.rendition) request.set_rendition(*options_.rendition);
  request.set_session_index(options_.session_index);
  request.set_config_version(links_.config_version());
  request.set_needs_timeline(GetTimeline().unit_count() == 0 &&
                             (is_reconnection || ++timeline_request_count_ <= kTimelineRequestCount));
  request.set_needs_media_description(request.needs_timeline() && options_.needs_media_description);
  return message;
}

Buffer StreamSessionImpl::AllocateSlice(SlotIndex slot, const proto::UnitSlice& slice, size_t length) {
  // The bytes of an earlier generation also count as use of the downlink, so they need the bound too.
  arrival_monitor_.SetBitrate(slice.mean_bytes_per_second());
  if (slice.generation() != state_.schedule().generation() || slice.unit() >= GetTimeline().unit_count()) return {};
  return assembler_.BeginSlice(slot, slice, length, loop_.Now());
}

void StreamSessionImpl::OnNodeMessage(SlotIndex slot, const proto::NodeMessage& message, const Buffer& payload) {
  if (message.has_slice()) {
    HandleSlice(slot, message.slice(), payload);
  } else if (message.has_subscribed()) {
    HandleSubscribed(message.subscribed());
  } else if (message.has_rejection()) {
    HandleRejection(DecodeError(message.rejection()));
  } else if (message.has_unit_failure() && message.unit_failure().generation() == state_.schedule().generation()) {
    failover_.HandleUnitFailure(slot, message.unit_failure().unit(), message.unit_failure().error().message());
  } else if (message.has_durable_position_generation()) {
    if (state_.AcknowledgePosition(slot, message.durable_position_generation())) observer_.OnPositionDurable();
  } else if (message.has_available_mirror_level() &&
             state_.RaiseMirrorLevel(message.available_mirror_level(), assembler_.next_unit(), loop_.Now())) {
    reporter_.QueueForAll();
  }
}

void StreamSessionImpl::ApplyGrant(const Result<StreamGrant>& grant) {
  if (links_.is_closed()) return;
  if (!grant) return Fail(grant.error());
  const auto signed_ticket = ReadUnverifiedTicket(grant->ticket);
  if (!signed_ticket) return Fail(signed_ticket.error());
  const uint32_t rendition = options_.rendition.value_or(signed_ticket->rendition());
  const auto ticket = SelectRendition(*signed_ticket, rendition);
  if (!ticket) return Fail({ErrorCode::kUnavailable, fmt::format("the ticket does not cover rendition {}", rendition)});
  const auto group_size = static_cast<uint32_t>(grant->group.slots_size());
  if (group_size < kMinGroupSize || group_size > kMaxGroupSize) {
    return Fail({ErrorCode::kInvalidArgument, fmt::format("the grant names a group of {} nodes; expected {} to {}",
                                                          group_size, kMinGroupSize, kMaxGroupSize)});
  }
  if (ticket->replica_id() == state_.ticket().replica_id() &&
      ticket->resume_epoch() == state_.ticket().resume_epoch()) {
    links_.UpdateConfig(grant->group);
    return OnHealthChanged();
  }

  const bool is_new_group = ticket->group() != state_.ticket().group();
  state_.SetReplica(*ticket, group_size, assembler_.next_unit());
  assembler_.Restart(assembler_.next_unit());
  timeline_request_count_ = 0;
  links_.Connect(grant->group, failover_.Reset(grant->unavailable_slots & (GetSlotBit(group_size) - 1), is_new_group),
                 GetTimeline().unit_count() == 0 ? grant->deferrable_slots : 0);
  failover_.StartTimer();
}

void StreamSessionImpl::HandleSubscribed(const proto::Subscribed& subscribed) {
  arrival_monitor_.set_handshake_time(links_.handshake_time());
  if (GetTimeline().unit_count() > 0 || !subscribed.has_timeline()) return;
  auto timeline = Timeline::FromProto(subscribed.timeline());
  if (!timeline) return Fail(timeline.error());
  state_.SetTimeline(std::move(*timeline));
  start_unit_ = GetTimeline().FindUnit(start_time_);
  state_.SetPosition(start_unit_, /*is_durable=*/false);
  media_description_ = subscribed.media_description();
  observer_.OnOpened();
}

void StreamSessionImpl::HandleRejection(const Error& error) {
  // A renewal may raise the resume epoch, which evicts this viewer's own connections.
  const bool is_fenced = error.code == ErrorCode::kPermissionDenied && !renewal_.is_running();
  const bool is_urgent = std::popcount(links_.GetFaultySlots()) > 1;
  if (is_fenced || (error.code == ErrorCode::kInvalidArgument && is_urgent)) return Fail(error);
  // A stream whose reservation has lapsed during a long pause takes a new one only when it continues.
  if (error.code == ErrorCode::kFailedPrecondition && state_.schedule().state() == proto::Schedule::PAUSED) {
    return links_.SetSuspended(true);
  }
  if (error.code == ErrorCode::kUnauthenticated || error.code == ErrorCode::kFailedPrecondition ||
      error.code == ErrorCode::kNotFound) {
    renewal_.RequestRenewal(is_urgent);
  }
}

void StreamSessionImpl::HandleSlice(SlotIndex slot, const proto::UnitSlice& slice, const Buffer& payload) {
  arrival_monitor_.RecordPayload(payload.size());
  if (slice.generation() != state_.schedule().generation()) return;
  const TimePoint now = loop_.Now();
  const UnitAssembler::Transfer* const transfer = assembler_.FinishSlice(slice, payload, now);
  if (transfer == nullptr) {
    failover_.HandleUnexpectedSlice(slot, slice.unit());
    if (!links_.is_closed()) observer_.OnBytesDiscarded(slice.unit(), payload.size(), /*is_corrupt=*/false);
    return;
  }
  if (!transfer->IsComplete()) return;

  if (slice.needs_confirmation()) reporter_.QueueForSlot(slot);
  arrival_monitor_.set_sender_backlog(std::chrono::milliseconds(slice.backlog_ms()));
  arrival_monitor_.set_following_unit_length(slice.following_unit_length());
  arrival_monitor_.RecordTransfer(transfer->data.size(), now - transfer->start_time);
  state_.SetTransferMargin(arrival_monitor_.GetTransferMargin());
  // The playhead cannot pass a missing unit, even if the caller has not yet reported the stall.
  const Duration playhead =
      std::min(state_.GetPlayhead(now), GetTimeline().GetStartTime(std::max(seek_target_, assembler_.next_unit())));
  if (state_.schedule().state() == proto::Schedule::STARTING) {
    arrival_monitor_.set_startup_wait(now - seek_time_);
  } else {
    arrival_monitor_.RecordSlack(GetTimeline().GetStartTime(slice.unit()) - playhead);
  }
  if (GetTimeline().GetReleaseTime(slice.unit()) > playhead + kEarlyArrivalTolerance &&
      !state_.planner().IsPrefetch(slice.unit(), playhead)) {
    assembler_.Discard(slice.unit());
  }
  failover_.HandleUnitArrival(slot, slice.unit());
  while (!links_.is_closed()) {
    std::optional<ReceivedUnit> unit = assembler_.PopUnit();
    if (!unit) break;
    arrival_monitor_.RecordProgress(now);
    unit->is_pre_roll = unit->index < seek_target_;
    observer_.OnUnitReceived(*unit);
  }
  failover_.StartTimer();
}

void StreamSessionImpl::HandleDiscard(UnitIndex unit, const UnitAssembler::Transfer& transfer, bool is_corrupt) {
  // Posted, because the assembler is in the middle of an operation.
  loop_.Post(lifetime_.Bind([this, unit, transfer, is_corrupt, generation = state_.schedule().generation()] {
    if (!links_.is_closed()) observer_.OnBytesDiscarded(unit, transfer.received_length, is_corrupt);
    if (links_.is_closed() || !transfer.IsComplete() || generation != state_.schedule().generation()) return;
    if (is_corrupt) return failover_.HandleUnitFailure(transfer.sender, unit, "a unit failed its checksum");
    // The unit came early: a new clock epoch makes its sender adopt the playhead.
    failover_.BeginScheduleChange();
    state_.SetPlayback(state_.GetPlayhead(loop_.Now()), state_.schedule().state(), loop_.Now());
    failover_.QueueResend(transfer.sender, unit);
  }));
}

void StreamSessionImpl::Fail(Error error) {
  links_.Close();
  failover_.StartTimer();
  loop_.Post(lifetime_.Bind([this, error = std::move(error)] { observer_.OnError(error); }));
}

}  // namespace stripecast
