#include "client/viewer/stream_session_impl.h"

#include <bit>

#include "protocol/credentials.h"
#include "protocol/error_info.h"
#include "protocol/quorum.h"

namespace stripecast {
namespace {

constexpr SlotMask kAllSlots = ~SlotMask{0};
// Two nodes are asked for the timeline, so that one faulty node costs no time.
constexpr int kTimelineRequestCount = 2;
constexpr Duration kKeepaliveInterval = 10s;
constexpr Duration kResendInterval = 250ms;
// A unit that arrives earlier than this before its release is dropped. It covers a pause message in flight.
constexpr Duration kEarlyArrivalTolerance = 20ms;
// If several slots stay faulty for this long, a head-end may know other addresses or another replica.
constexpr Duration kRenewalDelay = 5s;
// A node that sends another slot's unit this long after a change of the schedule does not hear the viewer.
constexpr Duration kMaxScheduleDelay = 4s;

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
      last_report_slot_(loop_.GenerateRandom() % kMaxGroupSize),
      timer_(loop_, [this] { OnTimerExpired(); }) {
  ApplyGrant(grant);
}

Duration StreamSessionImpl::GetFailoverBudget() const {
  const UnitIndex unit = assembler_.next_unit();
  const bool is_reconstructed = unit < GetTimeline().unit_count() && state_.planner().PlanUnit(unit).is_reconstructed;
  return arrival_monitor_.GetFailoverBudget(is_reconstructed ? links_.group_size() - 1 : 1);
}

void StreamSessionImpl::Seek(UnitIndex unit, bool needs_pre_roll) {
  BeginScheduleChange();
  state_.Seek(unit, needs_pre_roll, loop_.Now());
  assembler_.Restart(state_.schedule().first_unit());
  seek_target_ = state_.schedule().startup_end_unit() - 1;
  resend_units_.clear();
}

bool StreamSessionImpl::ExtendStartup() {
  BeginScheduleChange();
  return state_.ExtendStartup();
}

void StreamSessionImpl::SetPlayback(Duration playhead, PlaybackState state) {
  constexpr std::array kScheduleStates{proto::Schedule::PLAYING, proto::Schedule::PAUSED, proto::Schedule::STALLED};
  BeginScheduleChange();
  state_.SetPlayback(playhead, kScheduleStates[std::to_underlying(state)], loop_.Now());
}

void StreamSessionImpl::SetPosition(UnitIndex unit, bool is_durable) {
  state_.SetPosition(unit, is_durable);
  if (is_durable) return QueueReport(kAllSlots);
  // One node more than a quorum, since one of them may have failed unnoticed.
  SlotMask recipients = 0;
  const uint32_t group_size = links_.group_size();
  for (uint32_t i = 0; i < group_size && std::cmp_less_equal(std::popcount(recipients), GetWriteQuorum(group_size));
       ++i) {
    last_report_slot_ = (last_report_slot_ + 1) % group_size;
    recipients |= GetSlotBit(last_report_slot_) & ~links_.GetFaultySlots();
  }
  QueueReport(recipients);
}

void StreamSessionImpl::Close() {
  if (is_closed_) return lifetime_.Reset();
  state_.SetPlayback(state_.GetPlayhead(loop_.Now()), proto::Schedule::CLOSED, loop_.Now());
  report_recipients_ = kAllSlots;
  is_closed_ = true;
  SendReport();
  links_.Close();
}

proto::ViewerMessage StreamSessionImpl::MakeFirstMessage(bool is_reconnection) {
  proto::ViewerMessage message = MakeReport();
  proto::Subscribe& request = *message.mutable_subscribe();
  request.set_protocol_version(kProtocolVersion);
  request.set_ticket(renewal_.ticket());
  request.set_config_version(links_.config_version());
  request.set_needs_timeline(GetTimeline().unit_count() == 0 &&
                             (is_reconnection || ++timeline_request_count_ <= kTimelineRequestCount));
  request.set_needs_media_description(request.needs_timeline() && options_.needs_media_description);
  return message;
}

Buffer StreamSessionImpl::AllocateSlice(SlotIndex slot, const proto::UnitSlice& slice, size_t length) {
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
    HandleUnitFailure(slot, message.unit_failure().unit(), message.unit_failure().error().message());
  } else if (message.has_durable_position_generation()) {
    if (state_.AcknowledgePosition(slot, message.durable_position_generation())) observer_.OnPositionDurable();
  } else if (message.has_available_mirror_level() &&
             state_.RaiseMirrorLevel(message.available_mirror_level(), assembler_.next_unit(), loop_.Now())) {
    QueueReport(kAllSlots);
  }
}

void StreamSessionImpl::ApplyGrant(const Result<StreamGrant>& grant) {
  if (is_closed_) return;
  if (!grant) return Fail(grant.error());
  const auto ticket = ReadUnverifiedTicket(grant->ticket);
  if (!ticket) return Fail(ticket.error());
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

  const TimePoint now = loop_.Now();
  state_.SetReplica(*ticket, group_size, assembler_.next_unit());
  assembler_.Restart(assembler_.next_unit());
  failover_policy_ = {};
  failover_policy_.Update(grant->unavailable_slots & (GetSlotBit(group_size) - 1), false, now);
  const std::optional<SlotIndex> excluded_slot = failover_policy_.excluded_slot();
  if (excluded_slot) state_.ExcludeSlot(*excluded_slot);
  notification_times_.fill(now);
  report_times_.fill(now);
  timeline_request_count_ = 0;
  links_.Connect(grant->group, excluded_slot ? GetSlotBit(*excluded_slot) : 0);
  StartTimer();
}

void StreamSessionImpl::HandleSubscribed(const proto::Subscribed& subscribed) {
  arrival_monitor_.set_handshake_time(links_.handshake_time());
  if (GetTimeline().unit_count() > 0 || !subscribed.has_timeline()) return;
  auto timeline = Timeline::FromProto(subscribed.timeline());
  if (!timeline) return Fail(timeline.error());
  state_.SetTimeline(std::move(*timeline));
  state_.SetPosition(GetTimeline().FindUnit(start_time_), /*is_durable=*/false);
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
  if (slice.generation() != state_.schedule().generation()) return;
  const TimePoint now = loop_.Now();
  const UnitAssembler::Transfer* const transfer = assembler_.FinishSlice(slice, payload, now);
  if (transfer == nullptr) {
    if (now - schedule_change_time_ > kMaxScheduleDelay && slice.unit() < GetTimeline().unit_count() &&
        state_.planner().PlanUnit(slice.unit()).sender != slot) {
      AvoidSlot(slot, "follows an old schedule");
      UpdateExclusion(/*has_reconstruction_failed=*/false);
    }
    if (!is_closed_) observer_.OnBytesDiscarded(slice.unit(), payload.size(), /*is_corrupt=*/false);
    return;
  }
  if (!transfer->IsComplete()) return;

  arrival_monitor_.set_sender_backlog(std::chrono::milliseconds(slice.backlog_ms()));
  arrival_monitor_.RecordTransfer(transfer->data.size(), now - transfer->start_time);
  if (GetTimeline().GetReleaseTime(slice.unit()) > state_.GetPlayhead(now) + kEarlyArrivalTolerance) {
    assembler_.Discard(slice.unit());
  }
  while (!is_closed_) {
    std::optional<ReceivedUnit> unit = assembler_.PopUnit();
    if (!unit) break;
    unit->is_pre_roll = unit->index < seek_target_;
    observer_.OnUnitReceived(*unit);
  }
  StartTimer();
}

void StreamSessionImpl::HandleDiscard(UnitIndex unit, const UnitAssembler::Transfer& transfer, bool is_corrupt) {
  // Posted, because the assembler is in the middle of an operation.
  loop_.Post(lifetime_.Bind([this, unit, transfer, is_corrupt, generation = state_.schedule().generation()] {
    if (!is_closed_) observer_.OnBytesDiscarded(unit, transfer.received_length, is_corrupt);
    if (is_closed_ || !transfer.IsComplete() || generation != state_.schedule().generation()) return;
    if (is_corrupt) return HandleUnitFailure(transfer.sender, unit, "a unit failed its checksum");
    // The unit came early: a new clock epoch makes its sender adopt the playhead.
    BeginScheduleChange();
    state_.SetPlayback(state_.GetPlayhead(loop_.Now()), state_.schedule().state(), loop_.Now());
    resend_units_.insert_or_assign(unit, transfer.sender);
  }));
}

void StreamSessionImpl::HandleUnitFailure(SlotIndex slot, UnitIndex unit, const std::string& reason) {
  if (unit >= GetTimeline().unit_count() || assembler_.HasArrived(unit)) return;
  const UnitPlan plan = state_.planner().PlanUnit(unit);
  resend_units_.insert_or_assign(unit, slot);
  if (plan.sender == slot && !plan.is_reconstructed) AvoidSlot(slot, reason);
  UpdateExclusion(plan.sender == slot && plan.is_reconstructed);
}

void StreamSessionImpl::Fail(Error error) {
  is_closed_ = true;
  links_.Close();
  StartTimer();
  loop_.Post(lifetime_.Bind([this, error = std::move(error)] { observer_.OnError(error); }));
}

void StreamSessionImpl::AvoidSlot(SlotIndex slot, const std::string& reason) {
  if (links_.GetFaultySlots() == 0) links_.Disconnect(slot, reason);
}

void StreamSessionImpl::UpdateExclusion(bool has_reconstruction_failed) {
  const TimePoint now = loop_.Now();
  const SlotMask faulty_slots = links_.GetFaultySlots();
  renewal_time_ = std::popcount(faulty_slots) > 1 ? std::min(renewal_time_, now + kRenewalDelay) : TimePoint::max();

  const std::optional<SlotIndex> previous_slot = failover_policy_.excluded_slot();
  failover_policy_.Update(faulty_slots, has_reconstruction_failed, now);
  const std::optional<SlotIndex> slot = failover_policy_.excluded_slot();
  if (slot && slot != previous_slot) {
    BeginScheduleChange();
    links_.Disconnect(*slot, links_.GetFaultReason(*slot));
    state_.ExcludeSlot(*slot);
  } else if (!slot && (previous_slot || has_reconstruction_failed)) {
    BeginScheduleChange();
    state_.EndExclusion(has_reconstruction_failed, now);
  }
  assembler_.DiscardAbandonedTransfers(links_.failed_slots());
  // Not merged with a later change, which might undo this one before the senders of discarded transfers have seen it.
  if (report_recipients_ != 0) SendReport();
  StartTimer();

  if (state_.schedule().generation() == 0) return;  // No unit has a sender yet, so none has changed.
  if (previous_slot && slot != previous_slot) observer_.OnSlotReturned(*previous_slot);
  if (slot && slot != previous_slot && !is_closed_) observer_.OnSlotExcluded(*slot, links_.GetFaultReason(*slot));
}

std::vector<SlotActivity> StreamSessionImpl::GetSlotActivities() const {
  std::vector<SlotActivity> activities(links_.group_size());
  for (SlotIndex slot = 0; slot < activities.size(); ++slot) activities[slot] = links_.GetActivity(slot);
  // Covers the released units and the next one.
  const TimePoint now = loop_.Now();
  TimePoint release_time = TimePoint::min();
  for (UnitIndex unit = assembler_.next_unit(); release_time <= now; ++unit) {
    if (assembler_.HasArrived(unit) || resend_units_.contains(unit)) continue;
    release_time = state_.GetReleaseTime(unit);
    if (release_time == TimePoint::max()) break;
    const SlotIndex sender = state_.planner().PlanUnit(unit).sender;
    if (HasSlot(links_.failed_slots(), sender)) continue;
    TimePoint& owed_since = activities[sender].owed_since;
    owed_since = std::min(owed_since, std::max(release_time, notification_times_[sender]));
  }
  return activities;
}

TimePoint StreamSessionImpl::GetLateTime(std::span<const SlotActivity> activities) const {
  const UnitIndex unit = assembler_.next_unit();
  if (links_.GetFaultySlots() != 0 || unit >= GetTimeline().unit_count()) return TimePoint::max();
  const UnitPlan plan = state_.planner().PlanUnit(unit);
  const auto transfer = assembler_.transfers().find(unit);
  const size_t length = transfer == assembler_.transfers().end() ? 0 : transfer->second.data.size();
  return arrival_monitor_.GetLateTime(activities, plan.sender, length, state_.GetDeadline(unit));
}

void StreamSessionImpl::StartTimer() {
  if (is_closed_) return timer_.StartAt(TimePoint::max());
  const std::vector<SlotActivity> activities = GetSlotActivities();
  TimePoint expiry_time = std::min({GetLateTime(activities), failover_policy_.GetNextUpdateTime(), renewal_time_,
                                    resend_units_.empty() ? TimePoint::max() : std::max(resend_time_, loop_.Now())});
  for (SlotIndex slot = 0; slot < activities.size(); ++slot) {
    expiry_time = std::min(
        {expiry_time, arrival_monitor_.GetSilenceTime(activities, slot), report_times_[slot] + kKeepaliveInterval});
  }
  timer_.StartAt(expiry_time);
}

void StreamSessionImpl::OnTimerExpired() {
  const TimePoint now = loop_.Now();
  const std::vector<SlotActivity> activities = GetSlotActivities();
  for (SlotIndex slot = 0; slot < activities.size(); ++slot) {
    if (now >= arrival_monitor_.GetSilenceTime(activities, slot)) links_.Disconnect(slot, "silent");
    if (now >= report_times_[slot] + kKeepaliveInterval) QueueReport(kAllSlots);
  }
  if (now >= GetLateTime(activities)) {
    const UnitPlan plan = state_.planner().PlanUnit(assembler_.next_unit());
    // Any hop of a reconstruction may be the slow one, so the slot in hold-down sends the unit itself.
    if (!plan.is_reconstructed) AvoidSlot(plan.sender, "too slow");
    UpdateExclusion(/*has_reconstruction_failed=*/plan.is_reconstructed);
  }
  if (now >= resend_time_ && !resend_units_.empty()) RequestResends();
  if (now >= renewal_time_) {
    renewal_time_ = TimePoint::max();
    if (!links_.is_suspended()) renewal_.RequestRenewal(/*is_urgent=*/false);
  }
  UpdateExclusion(/*has_reconstruction_failed=*/false);
}

void StreamSessionImpl::RequestResends() {
  BeginScheduleChange();
  resend_time_ = loop_.Now() + kResendInterval;
  for (const auto& [unit, slot] : std::exchange(resend_units_, {})) {
    proto::ViewerMessage message = MakeReport();
    message.add_resend_units(unit);
    links_.Send(slot, message);
  }
}

void StreamSessionImpl::BeginScheduleChange() {
  schedule_change_time_ = loop_.Now();
  const std::vector<SlotActivity> activities = GetSlotActivities();
  for (SlotIndex slot = 0; slot < activities.size(); ++slot) {
    notification_times_[slot] = std::min(activities[slot].owed_since, loop_.Now());
  }
  QueueReport(kAllSlots);
}

void StreamSessionImpl::QueueReport(SlotMask recipients) {
  if (report_recipients_ == 0) loop_.Post(lifetime_.Bind([this] { SendReport(); }));
  report_recipients_ |= recipients;
}

void StreamSessionImpl::SendReport() {
  const proto::ViewerMessage message = MakeReport();
  for (SlotIndex slot = 0; slot < links_.group_size(); ++slot) {
    if (!HasSlot(report_recipients_, slot)) continue;
    links_.Send(slot, message);
    report_times_[slot] = loop_.Now();
  }
  report_recipients_ = 0;
  if (links_.is_suspended()) links_.SetSuspended(message.schedule().state() == proto::Schedule::PAUSED);
  StartTimer();
}

proto::ViewerMessage StreamSessionImpl::MakeReport() const {
  proto::ViewerMessage message = state_.MakeMessage(loop_.Now());
  message.mutable_schedule()->set_next_unit(assembler_.next_unit());
  for (const auto& [unit, transfer] : assembler_.transfers()) {
    if (transfer.IsComplete()) message.mutable_schedule()->add_received_units(unit);
  }
  return message;
}

}  // namespace stripecast
