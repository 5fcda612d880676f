#include "client/viewer/stream_state.h"

#include "erasure/quorum_policy.h"

namespace stripecast {
namespace {

constexpr Duration kMaxAcceptableWait = 3s;

}  // namespace

void StreamState::SetReplica(const proto::Ticket& ticket, ErasureScheme scheme, UnitIndex next_unit) {
  ticket_ = ticket;
  map_.scheme = scheme;
  map_.seed = ticket.seed();
  acknowledging_slots_ = 0;
  schedule_.set_first_unit(next_unit);
  schedule_.clear_requests();
  schedule_.clear_exclusions();
  schedule_.set_mirror_level(ticket.mirror_level());
  schedule_.set_mirror_change_unit(0);
}

void StreamState::SetTimeline(Timeline timeline) {
  timeline_ = std::move(timeline);
  map_.unit_count = timeline_.unit_count();
}

void StreamState::RecordUnitLengths(const proto::UnitSlice& first_slice, UnitIndex next_unit) {
  unit_lengths_.erase(unit_lengths_.begin(), unit_lengths_.lower_bound(next_unit));
  UnitIndex unit = first_slice.unit();
  unit_lengths_[unit] = first_slice.unit_length();
  for (const uint32_t length : first_slice.following_unit_lengths()) unit_lengths_[++unit] = length;
}

uint32_t StreamState::GetUnitLength(UnitIndex unit) const {
  const auto entry = unit_lengths_.find(unit);
  return entry == unit_lengths_.end() ? 0 : entry->second;
}

void StreamState::Seek(UnitIndex unit, bool needs_pre_roll, TimePoint now) {
  unit = std::min(unit, timeline_.unit_count() - 1);
  seek_target_ = unit;
  startup_request_time_ = now;
  schedule_.set_generation(schedule_.generation() + 1);
  schedule_.set_first_unit(needs_pre_roll ? timeline_.FindPreRollStart(unit) : unit);
  PostponeRelease(0, Duration::zero());
  schedule_.clear_requests();
  schedule_.set_is_ramping_up(true);
  schedule_.set_startup_end_unit(unit + 1);
  schedule_.set_mirror_change_unit(0);
  auto& exclusions = *schedule_.mutable_exclusions();
  const auto is_ending = [](const proto::Exclusion& exclusion) { return exclusion.end_unit() != kMaxUnitCount; };
  exclusions.erase(std::remove_if(exclusions.begin(), exclusions.end(), is_ending), exclusions.end());
  SetPlayback(timeline_.GetStartTime(unit), proto::Schedule::STARTING, now);
}

bool StreamState::ExtendStartup(TimePoint now) {
  const UnitIndex unit = schedule_.startup_end_unit();
  const Duration start_time = timeline_.GetStartTime(seek_target_);
  const bool is_at_end = unit >= timeline_.unit_count();
  const bool fits_buffer = !is_at_end && timeline_.GetReleaseTime(unit) <= start_time;
  if (!schedule_.is_ramping_up() || (schedule_.state() == proto::Schedule::STARTING && !fits_buffer)) return false;
  schedule_.set_startup_end_unit(unit + 1);
  schedule_.set_is_ramping_up(!is_at_end && timeline_.GetEndTime(unit) < start_time + kViewerBuffer);
  startup_request_time_ = now;
  return true;
}

void StreamState::SetPlayback(Duration playhead, proto::Schedule::State state, TimePoint now) {
  // Nodes store the pause with the position, and ignore a sequence that they have.
  const bool changes_pause = (state == proto::Schedule::PAUSED) != (schedule_.state() == proto::Schedule::PAUSED);
  if (changes_pause && position_.sequence() > 0) position_.set_sequence(position_.sequence() + 1);
  schedule_.set_state(state);
  schedule_.set_playhead_us(std::clamp(playhead, Duration::zero(), timeline_.duration()).count());
  schedule_.set_clock_epoch(schedule_.clock_epoch() + 1);
  playhead_time_ = now;
}

void StreamState::PostponeRelease(UnitIndex first_unit, Duration playhead) {
  schedule_.set_postponed_unit(first_unit);
  schedule_.set_postponed_release_us(playhead.count());
}

void StreamState::SetPosition(UnitIndex unit, bool is_durable) {
  position_.set_unit(unit);
  position_.set_sequence(position_.sequence() + 1);
  if (!is_durable) return;
  position_.set_generation(position_.generation() + 1);
  position_.set_needs_acknowledgement(true);
  acknowledging_slots_ = 0;
}

bool StreamState::RaisePositionGeneration(uint64_t generation) {
  if (generation <= position_.generation()) return false;
  position_.set_generation(generation);
  acknowledging_slots_ = 0;
  return true;
}

bool StreamState::AcknowledgePosition(SlotIndex slot, uint64_t generation) {
  if (!position_.needs_acknowledgement() || generation != position_.generation()) return false;
  acknowledging_slots_ |= GetSlotBit(slot);
  position_.set_needs_acknowledgement(!QuorumPolicy(map_.scheme).IsPositionWriteQuorum(acknowledging_slots_));
  return !position_.needs_acknowledgement();
}

void StreamState::SetExcludedSlots(SlotMask slots, TimePoint now) {
  const auto previous_exclusions = std::exchange(*schedule_.mutable_exclusions(), {});
  const auto add_exclusion = [this](SlotIndex slot, UnitIndex end_unit) {
    proto::Exclusion& exclusion = *schedule_.add_exclusions();
    exclusion.set_slot(slot);
    exclusion.set_end_unit(end_unit);
  };
  for (SlotIndex slot = 0; slot < map_.scheme.group_size(); ++slot) {
    if (HasSlot(slots, slot)) add_exclusion(slot, kMaxUnitCount);
  }
  for (const proto::Exclusion& exclusion : previous_exclusions) {
    if (HasSlot(slots, exclusion.slot()) || std::cmp_equal(schedule_.exclusions_size(), map_.scheme.parity_count()))
      continue;
    add_exclusion(exclusion.slot(), std::min({exclusion.end_unit(), FindUnreleasedUnit(now), kMaxUnitCount - 1}));
  }
}

void StreamState::SetRequests(UnitIndex unit, const std::vector<UnitPlan>& plans) {
  auto& requests = *schedule_.mutable_requests();
  for (auto request = requests.begin(); request != requests.end();) {
    request = request->unit() == unit ? requests.erase(request) : request + 1;
  }
  for (const UnitPlan& plan : plans) {
    proto::UnitRequest& request = *requests.Add();
    request.set_unit(unit);
    request.set_is_reconstructed(plan.is_reconstructed);
    request.set_offset(plan.offset);
    request.set_epoch(plan.epoch);
    request.set_avoided_slots(plan.avoided_slots);
    if (plan.sender != PlanNewRequest(unit, plan.is_reconstructed, 0, plan.avoided_slots).sender)
      request.set_sender(plan.sender);
    last_epoch_ = std::max(last_epoch_, plan.epoch);
  }
}

bool StreamState::RaiseMirrorLevel(uint32_t level, UnitIndex next_unit, TimePoint now) {
  if (level <= schedule_.mirror_level() || next_unit < schedule_.mirror_change_unit()) return false;
  const StripeIndex first_stripe = map_.GetStripe(FindUnreleasedUnit(now) + map_.scheme.data_count() - 1);
  schedule_.set_previous_mirror_level(schedule_.mirror_level());
  schedule_.set_mirror_level(level);
  schedule_.set_mirror_change_unit(map_.GetCoveredUnits(PieceId::ForParity(first_stripe)).begin);
  return true;
}

proto::ViewerMessage StreamState::MakeMessage(TimePoint now) const {
  proto::ViewerMessage message;
  *message.mutable_schedule() = schedule_;
  message.mutable_schedule()->set_playhead_us(GetPlayhead(now).count());
  if (schedule_.state() == proto::Schedule::STARTING && schedule_.generation() > 0)
    message.mutable_schedule()->set_start_wait_ms((now - playhead_time_) / 1ms);
  if (start_time_ > now) message.mutable_schedule()->set_start_delay_us((start_time_ - now).count());
  if (position_.sequence() > 0) *message.mutable_position() = position_;
  return message;
}

std::optional<ViewerPosition> StreamState::GetPosition() const {
  if (position_.sequence() == 0) return std::nullopt;
  // Nodes store a report's sequence plus one.
  return ViewerPosition{timeline_.GetStartTime(position_.unit()), ticket_.resume_epoch(), position_.generation(),
                        position_.sequence() + 1};
}

Duration StreamState::GetPlayhead(TimePoint now) const {
  const Duration elapsed = schedule_.state() == proto::Schedule::PLAYING ? now - playhead_time_ : Duration::zero();
  return std::min(Duration(schedule_.playhead_us()) + elapsed, timeline_.duration());
}

TimePoint StreamState::GetReleaseTime(UnitIndex unit) const {
  if (unit >= timeline_.unit_count()) return TimePoint::max();
  const Duration delay = planner_.GetReleaseDelay(unit, Duration(schedule_.playhead_us()));
  return delay == Duration::max() ? TimePoint::max() : std::max(playhead_time_ + delay, startup_request_time_);
}

bool StreamState::IsAwaited(UnitIndex unit) const {
  return schedule_.state() == proto::Schedule::STARTING ||
         timeline_.GetStartTime(unit) <= Duration(schedule_.playhead_us());
}

TimePoint StreamState::GetDeadline(UnitIndex unit) const {
  const Duration lead_time =
      std::max(timeline_.GetStartTime(unit) - Duration(schedule_.playhead_us()), Duration::zero());
  return playhead_time_ + lead_time + (IsAwaited(unit) ? kMaxAcceptableWait : Duration::zero());
}

UnitIndex StreamState::FindUnreleasedUnit(TimePoint now) const {
  if (schedule_.generation() == 0) return 0;
  const UnitIndex unit = timeline_.FindUnit(GetPlayhead(now) + kViewerBuffer) + 1;
  // A long unit may have begun early.
  return unit < timeline_.unit_count() && planner_.GetEarlyStart(unit) > Duration::zero() ? unit + 1 : unit;
}

}  // namespace stripecast
