#include "gateway/cache/stream_lease.h"

#include "protocol/gateway_lease.h"
#include "protocol/group_config.h"
#include "rpc/error_info.h"

namespace stripecast {
namespace {

// Updates that nobody awaits share a message.
constexpr Duration kPositionBatchDelay = 50ms;
// A hold that adds more is sent at once, since the gateway may die before its next message.
constexpr Duration kMaxBatchedHoldExtension = 10s;

}  // namespace

StreamLease::StreamLease(std::shared_ptr<GroupClient> group, std::string ticket, TimePoint hold_end_time,
                         const StreamLease* previous, Callback<> on_change)
    : group_(std::move(group)),
      ticket_(std::move(ticket)),
      on_change_(std::move(on_change)),
      watch_id_(++group_->last_watch_id_),
      hold_end_time_(hold_end_time) {
  group_->watches_[watch_id_] = this;
  if (previous != nullptr) {
    latest_position_ = previous->latest_position_;
    // A position that the previous group has confirmed is of no use if that group is lost.
    const bool has_moved = previous->group_->config().group() != group_->config().group();
    unconfirmed_position_ = has_moved ? latest_position_ : previous->unconfirmed_position_;
  }
  for (SlotIndex slot = 0; slot < group_->links_.size(); ++slot) StartWatch(slot);
}

StreamLease::~StreamLease() {
  group_->watches_.erase(watch_id_);
  group_->awaited_watch_ids_.erase(watch_id_);
  proto::WatchUpdate update;
  update.set_is_removed(true);
  Broadcast(std::move(update), kGatewayLeaseInterval);
}

void StreamLease::StartWatch(SlotIndex slot) {
  accepting_slots_ &= ~GetSlotBit(slot);
  proto::WatchUpdate update;
  update.set_watch_id(watch_id_);
  update.set_ticket(ticket_);
  if (!is_served_elsewhere_) update.set_hold_ms(GetHoldMilliseconds());
  if (const auto& position = unstored_position_ ? unstored_position_ : unconfirmed_position_)
    *update.mutable_position() = *position;
  group_->GetLink(slot).SendUpdate(update, 0s);
}

void StreamLease::Broadcast(proto::WatchUpdate update, Duration max_delay) {
  update.set_watch_id(watch_id_);
  for (NodeLink& link : group_->links_) link.SendUpdate(update, max_delay);
}

bool StreamLease::CheckValidity() {
  if (refusal_ && refusal_->code == ErrorCode::kPermissionDenied) return false;
  if (GetQuorumPolicy(group_->config()).IsReadQuorum(accepting_slots_ & group_->GetLeasedSlots())) return true;
  group_->awaited_watch_ids_.insert(watch_id_);
  return false;
}

bool StreamLease::MayFollowRestart() const {
  const QuorumPolicy quorums = GetQuorumPolicy(group_->config());
  // In a small group, a read quorum can have stored the later ticket before the watch arrives.
  const SlotMask slots = accepting_slots_ & ~stale_slots_;
  return stale_slots_ != 0 && !(quorums.IsReadQuorum(slots) && quorums.IsMarkerWriteQuorum(slots));
}

bool StreamLease::WasReleased() const { return !GetQuorumPolicy(group_->config()).IsReadQuorum(~stale_slots_); }

uint32_t StreamLease::GetHoldMilliseconds() const {
  return std::clamp<Duration>(hold_end_time_ - group_->loop().Now(), 0s, kMaxStreamHold) / 1ms;
}

void StreamLease::HoldStream(TimePoint end_time) {
  const Duration extension = end_time - std::max(std::exchange(hold_end_time_, end_time), group_->loop().Now());
  is_served_elsewhere_ = false;
  proto::WatchUpdate update;
  update.set_hold_ms(GetHoldMilliseconds());
  Broadcast(std::move(update), extension > kMaxBatchedHoldExtension ? Duration() : kGatewayLeaseInterval);
}

uint64_t StreamLease::SendPosition(proto::PlayerPosition position, bool is_durable, Duration spare_time) {
  position.set_prefetch_depth(prefetch_depth_);
  const bool has_position = position.generation() != 0 || position.has_estimate();
  if (has_position) {
    latest_position_ = position;
    latest_position_->clear_id();
    latest_position_->clear_sample();
  }
  if (position.is_stopped()) latest_position_.reset();
  if (is_durable || unstored_position_) {
    position.set_id(++last_position_id_);
    unstored_position_ = position;
    position_refusal_.reset();
    unconfirmed_position_.reset();
  } else if (has_position) {
    unconfirmed_position_ = latest_position_;
  }
  proto::WatchUpdate update;
  *update.mutable_position() = position;
  // Within kGatewayLeaseInterval, the request for the next lease carries it.
  const Duration delay = std::clamp(kPositionBatchDelay + spare_time, kPositionBatchDelay, kGatewayLeaseInterval);
  Broadcast(std::move(update), unstored_position_ ? 0s : delay);
  return position.id();
}

void StreamLease::RaisePrefetchDepth(uint32_t depth) {
  if (depth <= prefetch_depth_) return;
  prefetch_depth_ = depth;
  SendPosition(unstored_position_.value_or(proto::PlayerPosition()), /*is_durable=*/true);
}

void StreamLease::SendSample(proto::ViewingSample sample) {
  proto::WatchUpdate update;
  *update.mutable_position()->mutable_sample() = std::move(sample);
  Broadcast(std::move(update), kGatewayLeaseInterval);
}

bool StreamLease::IsPositionStored(uint64_t id) const {
  SlotMask slots = 0;
  for (SlotIndex slot = 0; slot < kMaxGroupSize; ++slot) {
    if (stored_position_ids_[slot] >= id) slots |= GetSlotBit(slot);
  }
  const QuorumPolicy quorums = GetQuorumPolicy(group_->config());
  return quorums.IsPositionWriteQuorum(slots) && quorums.IsReadQuorum(slots);
}

void StreamLease::HandleNotice(SlotIndex slot, const proto::WatchNotice& notice) {
  const PositionVersion version{notice.position_epoch(), notice.position_generation(), notice.position_sequence()};
  if (version > stored_version_) {
    stored_version_ = version;
    is_stored_as_paused_ = notice.is_paused();
  }
  min_download_sequence_ = std::max(min_download_sequence_, notice.min_download_sequence());
  prefetch_depth_ = std::max(prefetch_depth_, notice.prefetch_depth());
  if (notice.kind() == proto::WatchNotice::SERVED_ELSEWHERE) {
    is_served_elsewhere_ = true;
  } else if (notice.kind() == proto::WatchNotice::FENCE) {
    HandleFence(slot, notice);
  } else if (notice.has_error()) {
    if (notice.position_id() == last_position_id_) position_refusal_ = DecodeError(notice.error());
  } else {
    stored_position_ids_[slot] = std::max(stored_position_ids_[slot], notice.position_id());
    if (IsPositionStored(last_position_id_)) unstored_position_.reset();
  }
  on_change_();
}

void StreamLease::HandleFence(SlotIndex slot, const proto::WatchNotice& notice) {
  if (refusal_ && refusal_->code == ErrorCode::kPermissionDenied) return;
  if (notice.has_redirect()) redirect_ = notice.redirect();
  if (notice.has_error()) {
    accepting_slots_ &= ~GetSlotBit(slot);
    refusing_slots_ |= GetSlotBit(slot);
    refusal_ = DecodeError(notice.error());
    if (refusal_->code == ErrorCode::kStaleTicket) stale_slots_ |= GetSlotBit(slot);
    return;
  }
  if (accepting_slots_ == 0) inherited_hold_end_time_ = group_->loop().Now() + (notice.hold_ms() * 1ms);
  accepting_slots_ |= GetSlotBit(slot);
  refusing_slots_ &= ~GetSlotBit(slot);
  if (refusing_slots_ == 0) refusal_.reset();
}

}  // namespace stripecast
