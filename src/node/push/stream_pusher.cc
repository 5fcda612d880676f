#include "node/push/stream_pusher.h"

#include <algorithm>

namespace stripecast {
namespace {

// Bounds what a viewer that does not confirm can make a node hold.
constexpr size_t kMaxDeliveryCount = 256;
// No message waits this long for its turn while the node's streams play.
constexpr Duration kMaxInputDelay = 10s;

}  // namespace

StreamPusher::StreamPusher(const DeliveryContext& context, const proto::Ticket& ticket, const ReplicaHandle& replica,
                           const ReplicaHandle& audio, SlotIndex own_slot, Channel& channel,
                           InputScheduler::ScheduledConnection& connection, SessionBudget& budget)
    : loop_(context.node.runtime.loop),
      connection_(connection),
      budget_(budget),
      own_slot_(own_slot),
      replica_(replica),
      audio_(audio),
      schedule_(ticket, *replica, own_slot, audio.get()),
      crowd_member_(context.start_pacer, ticket, *replica, own_slot, std::bind_front(&StreamPusher::SendMessage, this)),
      flow_(context.data_path.egress(), channel, /*is_peer=*/false),
      path_pacer_(channel),
      stream_{{context, ticket, replica, flow_}, audio, schedule_, channel, path_pacer_},
      timer_(loop_, [this] { RequestUpdate(); }) {
  for (const ReplicaLayout* track : {replica.get(), audio.get()}) {
    if (track == nullptr) continue;
    cache_readers_.emplace_back(context.reconstructions, track->id, [this, track](UnitIndex unit, TimePoint now) {
      return schedule_.EstimateReleaseDelay(track->manifest.timeline, unit, now);
    });
  }
  stream_.cost_share = stream_.GetBytesPerSecond() / replica->bytes_per_second;
  flow_.SetCongestedRate(stream_.GetBytesPerSecond());
  flow_.SetDelayHandler([this] { RequestUpdate(); });
}

void StreamPusher::SendMessage(const proto::NodeMessage& message) {
  stream_.channel.Send(message);
  stream_.context.data_path.egress().RecordControlPacket(loop_.Now());
}

Result<> StreamPusher::ApplyMessage(const proto::ViewerMessage& message, TimePoint receive_time) {
  if (message.schedule().generation() != schedule_.schedule().generation()) {
    deliveries_.clear();
    const bool is_seek = message.schedule().state() == proto::Schedule::STARTING;
    demotion_end_time_ = is_seek ? loop_.Now() + budget_.ChargeSeek(loop_.Now()) : TimePoint();
  }
  if (auto updated = schedule_.Update(message.schedule(), receive_time); !updated) return updated;
  crowd_member_.ApplySchedule(message.schedule(), receive_time);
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
  RequestUpdate();
  return {};
}

bool StreamPusher::IsDeferred() const {
  return schedule_.schedule().state() == proto::Schedule::STALLED ||
         stream_.ticket.admission_unix_us() > stream_.context.load_monitor.group_load().admission_cutoff;
}

Duration StreamPusher::GetTimeUntilNeeded(SlotMask slots) const {
  const UnitPlanner& planner = schedule_.planner();
  const UnitIndex first_unit = std::min(schedule().next_unit(), timeline().unit_count());
  const UnitIndex end_unit = std::min(first_unit + (2 * replica().map.scheme.group_size()), timeline().unit_count());
  for (UnitIndex unit = first_unit; unit < end_unit; ++unit) {
    if (HasSlot(slots & ~planner.GetExcludedSlots(unit), planner.GetStoringSlot(unit)))
      return schedule_.EstimateReleaseDelay(timeline(), unit, loop_.Now());
  }
  return Duration::max();
}

void StreamPusher::ScheduleRead() {
  const bool is_playing = schedule().state() == proto::Schedule::PLAYING;
  const UnitPlanner& planner = schedule_.planner();
  const SlotMask suspected_slots = stream_.context.membership.GetSuspectedSlots();
  if (is_playing && (suspected_slots & ~planner.GetExcludedSlots(schedule().next_unit())) == 0) return;
  const TimePoint now = loop_.Now();
  const size_t end_unit = std::min<size_t>(schedule().next_unit() + kMaxDeliveryCount, timeline().unit_count());
  for (UnitIndex unit = schedule().next_unit(); unit < end_unit; ++unit) {
    const Duration delay = schedule_.EstimateReleaseDelay(timeline(), unit, now);
    if (delay > kMaxInputDelay) return;
    const bool may_take_over =
        HasSlot(suspected_slots & ~planner.GetExcludedSlots(unit), planner.GetStoringSlot(unit)) &&
        planner.PlanRequest(unit, /*is_reconstructed=*/true, /*epoch=*/0, /*offset=*/0, suspected_slots).sender ==
            own_slot_;
    if (may_take_over || (!is_playing && delay > 0s && planner.FindPlan(unit, own_slot_))) {
      update_time_ = std::min(update_time_, now + std::max<Duration>(delay, 0s));
      return timer_.StartAt(update_time_);
    }
  }
}

void StreamPusher::RequestUpdate() {
  connection_.RunAfterInput([this] { UpdateDeliveries(); });
}

void StreamPusher::UpdateDeliveries() {
  const TimePoint now = loop_.Now();
  const TimePoint lease_end_time = stream_.context.positions.GetLeaseEndTime();
  if (now >= lease_end_time) {
    for (auto& [unit, delivery] : deliveries_) delivery.Stop();
    if (std::exchange(is_waiting_for_lease_, true)) return;
    return stream_.context.lease_waiters.AddWaiter(lifetime_.Bind([this] {
      is_waiting_for_lease_ = false;
      RequestUpdate();
    }));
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
      entry = deliveries_.try_emplace(push->unit, stream_, *push, [this] { RequestUpdate(); }).first;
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
  update_time_ = update_time;
  timer_.StartAt(update_time);
}

}  // namespace stripecast
