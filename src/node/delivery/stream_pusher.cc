#include "node/delivery/stream_pusher.h"

#include <algorithm>

namespace stripecast {
namespace {

// Bounds on what a viewer that does not read, or does not confirm, can make a node hold.
constexpr ptrdiff_t kMaxUnfinishedDeliveryCount = 4;
constexpr size_t kMaxDeliveryCount = 256;

// From this long before a deadline, silence is noticed as early as possible.
constexpr Duration kCriticalSlack = 2s;
constexpr Duration kMaxAnnouncedDelay = 600ms;

StreamRateLimiter::Request MakeRateRequest(const UnitDelivery::Stream& stream, const Push& push) {
  const double bytes_per_second = stream.context.data_path.disk_scheduler().GetMaxBytesPerSecond();
  return {.stream = StreamId{stream.ticket.stream_id()},
          .group_size = stream.replica->map.group_size,
          .unit_duration = stream.replica->manifest.timeline.GetDuration(push.unit),
          .is_startup = push.priority.work_class == WorkClass::kStartup,
          .service_time = FromSeconds(stream.replica->manifest.unit_lengths[push.unit] / bytes_per_second),
          .generation = stream.schedule.schedule().generation(),
          .unit = push.unit,
          .is_uncertain_failover = push.plan.is_reconstructed && stream.schedule.schedule().is_exclusion_uncertain(),
          .is_playing = stream.schedule.schedule().state() == proto::Schedule::PLAYING};
}

}  // namespace

void AnnounceDelay(Channel& channel, Duration delay, bool is_delay_unavoidable) {
  proto::NodeMessage message;
  message.set_is_delay_unavoidable(is_delay_unavoidable);
  message.set_announced_delay_ms(delay / 1ms);
  if (!channel.IsBlocked()) channel.Send(message);
}

StreamPusher::StreamPusher(const DeliveryContext& context, const proto::Ticket& ticket, const ReplicaHandle& replica,
                           SlotIndex own_slot, Channel& channel)
    : loop_(context.node.runtime.loop),
      schedule_(ticket, *replica, own_slot),
      stream_{context, ticket, replica, schedule_, channel},
      timer_(loop_, [this] { OnTimerExpired(); }) {}

Result<> StreamPusher::ApplyMessage(const proto::ViewerMessage& message) {
  if (message.schedule().generation() != schedule_.schedule().generation()) deliveries_.clear();
  const bool has_previous_schedule = schedule_.schedule().generation() != 0;
  const std::optional<SlotIndex> previous_slot = schedule_.GetExcludedSlot();
  // The first message may have waited seconds for the manifest, during which the playhead has advanced.
  if (auto updated = schedule_.Update(message.schedule(), stream_.channel.last_receive_time()); !updated)
    return updated;
  if (const auto slot = schedule_.GetExcludedSlot(); slot && slot != previous_slot && has_previous_schedule) {
    exclusion_time_ = loop_.Now();
    stream_.context.exclusion_counter.RecordExclusion(StreamId{stream_.ticket.stream_id()}, *slot, exclusion_time_);
  }
  for (const UnitIndex unit : message.resend_units()) deliveries_.erase(unit);
  std::erase_if(deliveries_, [this](const auto& entry) {
    return !schedule_.IsExpected(entry.second.push()) || entry.second.HasOutdatedPriority();
  });
  for (auto& [unit, delivery] : deliveries_) delivery.DeferOverdueTransfer();
  StartPushes();
  return {};
}

bool StreamPusher::HasScatteredExclusion() const {
  const std::optional<SlotIndex> slot = schedule_.GetExcludedSlot();
  return slot && schedule_.schedule().is_exclusion_uncertain() &&
         loop_.Now() - exclusion_time_ < ExclusionCounter::kWindow &&
         !HasSlot(stream_.context.membership.GetSuspectedSlots(), *slot) &&
         stream_.context.exclusion_counter.IsScattered(*slot, loop_.Now());
}

void StreamPusher::OnTimerExpired() {
  const TimePoint now = loop_.Now();
  stream_.context.data_path.disk_scheduler().RecordTimerDelay(now - timer_.expiry_time());
  if (now >= announcement_time_) {
    Duration delay = kMaxAnnouncedDelay;
    for (auto& [unit, delivery] : deliveries_) {
      if (delivery.is_finished()) continue;
      delivery.CheckLateness();
      delay = std::clamp(delivery.push().priority.deadline - kCriticalSlack - now, Duration::zero(), delay);
    }
    if (stream_.channel.IsBlocked()) delay = Duration::zero();
    AnnounceDelay(stream_.channel, delay, is_rate_limited_ || stream_.context.load_monitor.is_group_overloaded());
    stream_.context.data_path.egress().RecordControlPacket(now);
    announcement_time_ = now + delay + kAnnouncementInterval;
  }
  // These start again with their usual priority.
  std::erase_if(deliveries_, [this](const auto& entry) {
    return entry.second.push().is_demoted && entry.second.is_reconstructing() && !HasScatteredExclusion();
  });
  StartPushes();
}

void StreamPusher::StartPushes() {
  const TimePoint now = loop_.Now();
  auto unfinished_count =
      std::ranges::count_if(deliveries_, [](const auto& entry) { return !entry.second.is_finished(); });
  is_rate_limited_ = false;
  TimePoint next_push_time = TimePoint::max();

  for (auto push = schedule_.FindPush(0, now); push; push = schedule_.FindPush(push->unit + 1, now)) {
    if (deliveries_.contains(push->unit)) continue;
    if (unfinished_count == kMaxUnfinishedDeliveryCount || deliveries_.size() == kMaxDeliveryCount) break;
    if (push->release_time > now) {
      next_push_time = push->release_time;
      break;
    }
    const Duration delay = push->is_prefetch
                               ? Duration::zero()
                               : stream_.context.rate_limiter.TryAcquire(MakeRateRequest(stream_, *push), now);
    is_rate_limited_ = delay > Duration::zero();
    if (is_rate_limited_) {
      next_push_time = now + delay;
      break;
    }
    push->is_demoted = push->plan.is_reconstructed && HasScatteredExclusion();
    deliveries_.try_emplace(push->unit, stream_, *push, [this] { StartPushes(); });
    ++unfinished_count;
  }

  const bool owes_unit = unfinished_count > 0 || is_rate_limited_;
  announcement_time_ = owes_unit ? std::min(announcement_time_, now + kAnnouncementInterval) : TimePoint::max();
  timer_.StartAt(std::min(next_push_time, announcement_time_));
}

}  // namespace stripecast
