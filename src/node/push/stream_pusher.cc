#include "node/push/stream_pusher.h"

#include <algorithm>

namespace stripecast {
namespace {

// Bounds what a viewer that does not confirm can make a node hold.
constexpr size_t kMaxDeliveryCount = 256;
constexpr Duration kLeaseCheckInterval = 100ms;

}  // namespace

StreamPusher::StreamPusher(const DeliveryContext& context, const proto::Ticket& ticket, const ReplicaHandle& replica,
                           const ReplicaHandle& audio, SlotIndex own_slot, Channel& channel, SessionBudget& budget)
    : loop_(context.node.runtime.loop),
      budget_(budget),
      replica_(replica),
      audio_(audio),
      schedule_(ticket, *replica, own_slot, audio.get()),
      crowd_member_(context.start_pacer, ticket, *replica, own_slot, std::bind_front(&StreamPusher::SendMessage, this)),
      flow_(context.data_path.egress(), channel, /*is_peer=*/false),
      path_pacer_(channel),
      stream_{{context, ticket, replica, flow_}, audio, schedule_, channel, path_pacer_},
      timer_(loop_, [this] { UpdateDeliveries(); }) {
  for (const ReplicaLayout* track : {replica.get(), audio.get()}) {
    if (track == nullptr) continue;
    cache_readers_.emplace_back(context.reconstructions, track->id, [this, track](UnitIndex unit, TimePoint now) {
      return schedule_.EstimateReleaseDelay(track->manifest.timeline, unit, now);
    });
  }
  stream_.cost_share = stream_.GetBytesPerSecond() / replica->bytes_per_second;
  flow_.SetCongestedRate(stream_.GetBytesPerSecond());
  flow_.SetDelayHandler([this] { UpdateDeliveries(); });
}

void StreamPusher::SendMessage(const proto::NodeMessage& message) {
  stream_.channel.Send(message);
  stream_.context.data_path.egress().RecordControlPacket(loop_.Now());
}

Result<> StreamPusher::ApplyMessage(const proto::ViewerMessage& message) {
  if (message.schedule().generation() != schedule_.schedule().generation()) {
    deliveries_.clear();
    const bool is_seek = message.schedule().state() == proto::Schedule::STARTING;
    demotion_end_time_ = is_seek ? loop_.Now() + budget_.ChargeSeek(loop_.Now()) : TimePoint();
  }
  // The first message may have waited seconds for the manifest, during which the playhead has advanced.
  if (auto updated = schedule_.Update(message.schedule(), stream_.channel.last_receive_time()); !updated)
    return updated;
  crowd_member_.ApplySchedule(message.schedule(), stream_.channel.last_receive_time());
  stall_time_ =
      message.schedule().state() == proto::Schedule::STALLED ? std::min(stall_time_, loop_.Now()) : TimePoint::max();
  const size_t ended_count =
      std::erase_if(deliveries_, [this](const auto& entry) { return !schedule_.IsExpected(entry.second.push()); });
  if (message.schedule().is_downlink_overflowing()) path_pacer_.RecordOverflow();
  if (ended_count > 0 && path_pacer_.DetectOverflow()) {
    proto::NodeMessage notice;
    notice.set_is_downlink_overflowing(true);
    SendMessage(notice);
  }
  flow_.SetExpectedRate(static_cast<double>(message.schedule().downlink_bytes_per_second()));
  UpdateDeliveries();
  return {};
}

bool StreamPusher::IsDeferred() const {
  return schedule_.schedule().state() == proto::Schedule::STALLED ||
         stream_.ticket.admission_unix_us() > stream_.context.load_monitor.group_load().admission_cutoff;
}

void StreamPusher::UpdateDeliveries() {
  const TimePoint now = loop_.Now();
  const TimePoint lease_end_time = stream_.context.positions.GetLeaseEndTime();
  if (now >= lease_end_time) {
    for (auto& [unit, delivery] : deliveries_) delivery.Stop();
    return timer_.StartAt(now + kLeaseCheckInterval);
  }
  auto unfinished_count =
      std::ranges::count_if(deliveries_, [](const auto& entry) { return !entry.second.is_finished(); });
  TimePoint update_time = TimePoint::max();
  const bool is_demoted = now < demotion_end_time_;
  for (auto push = schedule_.FindPush(0, now); push; push = schedule_.FindPush(push->unit + 1, now)) {
    auto entry = deliveries_.find(push->unit);
    if (entry == deliveries_.end()) {
      if (push->release_time > now) {
        update_time = std::min(update_time, push->release_time);
        break;
      }
      if (unfinished_count >= kMaxUnfinishedDeliveryCount || deliveries_.size() == kMaxDeliveryCount) {
        break;
      }
      entry = deliveries_.try_emplace(push->unit, stream_, *push, [this] { UpdateDeliveries(); }).first;
      ++unfinished_count;
    }
    UnitDelivery& delivery = entry->second;
    if (delivery.is_finished()) continue;
    const bool fits_buffer = push->fit_time <= now;
    delivery.Update(is_demoted && push->priority.work_class == WorkClass::kStartup
                        ? Priority{WorkClass::kExcess, now, push->priority.admission_time}
                        : push->priority,
                    fits_buffer ? SIZE_MAX : push->early_length);
    update_time = std::min(update_time, lease_end_time);
    if (!fits_buffer) update_time = std::min(update_time, push->fit_time);
    if (!delivery.is_reserved()) update_time = std::min(update_time, now + kExcessCheckInterval);
  }
  timer_.StartAt(update_time);
}

}  // namespace stripecast
