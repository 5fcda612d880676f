#include "node/delivery/stream_pusher.h"

#include <algorithm>

namespace stripecast {
namespace {

// Bounds on what a viewer that does not read, or does not confirm, can make a node hold.
constexpr ptrdiff_t kMaxUnfinishedDeliveryCount = 4;
constexpr size_t kMaxDeliveryCount = 256;

StreamRateLimiter::Request MakeRateRequest(const UnitDelivery::Stream& stream, const Push& push) {
  const double bytes_per_second = stream.context.data_path.disk_scheduler().GetMaxBytesPerSecond();
  return {.stream = StreamId{stream.ticket.stream_id()},
          .group_size = stream.replica->map.group_size,
          .unit_duration = stream.replica->manifest.timeline.GetDuration(push.unit),
          .is_startup = push.priority.work_class == WorkClass::kStartup,
          .service_time = FromSeconds(stream.replica->manifest.unit_lengths[push.unit] / bytes_per_second),
          .generation = stream.schedule.schedule().generation(),
          .unit = push.unit,
          .is_playing = stream.schedule.schedule().state() == proto::Schedule::PLAYING};
}

}  // namespace

StreamPusher::StreamPusher(const DeliveryContext& context, const proto::Ticket& ticket, const ReplicaHandle& replica,
                           SlotIndex own_slot, Channel& channel)
    : loop_(context.node.runtime.loop),
      schedule_(ticket, *replica, own_slot),
      stream_{context, ticket, replica, schedule_, channel},
      timer_(loop_, [this] { OnTimerExpired(); }) {}

Result<> StreamPusher::ApplyMessage(const proto::ViewerMessage& message) {
  if (message.schedule().generation() != schedule_.schedule().generation()) deliveries_.clear();
  // The first message may have waited seconds for the manifest, during which the playhead has advanced.
  if (auto updated = schedule_.Update(message.schedule(), stream_.channel.last_receive_time()); !updated)
    return updated;
  std::erase_if(deliveries_, [this](const auto& entry) {
    return !schedule_.IsExpected(entry.second.push()) || entry.second.HasOutdatedPriority();
  });
  for (auto& [unit, delivery] : deliveries_) delivery.DeferOverdueTransfer();
  StartPushes();
  return {};
}

void StreamPusher::OnTimerExpired() {
  const TimePoint now = loop_.Now();
  stream_.context.data_path.disk_scheduler().RecordTimerDelay(now - timer_.expiry_time());
  if (now >= lateness_check_time_) {
    for (auto& [unit, delivery] : deliveries_) delivery.CheckLateness();
    lateness_check_time_ = TimePoint::max();
  }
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
    deliveries_.try_emplace(push->unit, stream_, *push, [this] { StartPushes(); });
    ++unfinished_count;
  }

  lateness_check_time_ =
      unfinished_count > 0 ? std::min(lateness_check_time_, now + LoadMonitor::kLateThreshold) : TimePoint::max();
  timer_.StartAt(std::min(next_push_time, lateness_check_time_));
}

}  // namespace stripecast
