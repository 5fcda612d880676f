#include "node/push/push_delivery.h"

#include "rpc/error_info.h"

namespace stripecast {
namespace {

// A sufficient downlink carries this multiple of the mean bitrate, and each unit in real time.
constexpr double kMinDownlinkRatio = 1.25;

}  // namespace

PushDelivery::PushDelivery(const PushedStream& stream, const Push& push, Callback<> on_finished)
    : UnitDelivery(stream, push.unit, push.plan, push.priority, stream.schedule.GetPushedLength(push.unit)),
      stream_(stream),
      push_(push),
      audio_units_(stream.schedule.GetAudioUnits(push.unit)),
      length_(stream.schedule.GetPushedLength(push.unit)),
      on_finished_(std::move(on_finished)) {}

uint32_t PushDelivery::GetMirrorLevel() const { return stream_.schedule.planner().GetMirrorLevel(push_.unit); }

void PushDelivery::CompleteSources(std::vector<UnitFetcher::Source>& sources) const {
  const UnitPlanner& planner = stream_.schedule.planner();
  if (!push_.plan.is_reconstructed) sources.front().avoided_slots = planner.GetExcludedSlots(push_.unit);
  SlotMask avoided_slots = sources.front().avoided_slots;
  if (push_.plan.is_reconstructed) avoided_slots |= GetSlotBit(planner.GetStoringSlot(push_.unit));
  // A track with the boundaries of the video has each unit on the same slot, since both have one seed.
  for (UnitIndex unit = audio_units_.begin; unit < audio_units_.end; ++unit) {
    const SlotIndex slot = stream_.audio->map.GetSlot(PieceId::ForUnit(unit));
    const bool is_reconstructed = slot != stream_.audio->key.slot &&
                                  HasSlot(avoided_slots | stream_.context.membership.GetSuspectedSlots(), slot);
    sources.push_back({.replica = stream_.audio,
                       .unit = unit,
                       .is_reconstructed = is_reconstructed,
                       .mirror_level = is_reconstructed ? stream_.context.store.GetMirrorLevel(stream_.audio->id) : 0,
                       .avoided_slots = avoided_slots & ~GetSlotBit(slot)});
  }
}

void PushDelivery::OnDataReady(const PrefixWeights& weights) {
  // After a stall of the flow, another plan may have produced the data. Its other weights need a new transfer.
  if (std::exchange(weights_, weights) != weights || slice_message_.slice().is_first()) DescribeFirstSlice(weights);
  const Manifest& manifest = stream_.replica->manifest;
  const double unit_rate = length_ / ToSeconds(manifest.timeline.GetDuration(push_.unit));
  stream_.path_pacer.UpdateLimit(GetComparableDownlinkRate(),
                                 std::max(unit_rate, kMinDownlinkRatio * stream_.GetBytesPerSecond()));
}

void PushDelivery::DescribeFirstSlice(const PrefixWeights& weights) {
  slice_message_.clear_slice();
  proto::UnitSlice& slice = *slice_message_.mutable_slice();
  slice.set_generation(stream_.schedule.schedule().generation());
  slice.set_unit(push_.unit);
  slice.set_offset(offset());
  slice.set_is_first(true);
  slice.set_unit_length(length_);
  slice.set_unit_checksum(stream_.replica->manifest.unit_checksums[push_.unit]);
  for (UnitIndex unit = audio_units_.begin; unit < audio_units_.end; ++unit) {
    proto::AudioPart& part = *slice.add_audio_parts();
    part.set_unit(unit);
    part.set_length(stream_.audio->manifest.unit_lengths[unit]);
    part.set_checksum(stream_.audio->manifest.unit_checksums[unit]);
  }
  slice.set_prefix_length(weights.prefix_length);
  slice.set_q_prefix_length(weights.q_prefix_length);
  slice.set_prefix_coefficient(weights.prefix_coefficient);
  slice.set_q_prefix_coefficient(weights.q_prefix_coefficient);
  const Manifest& manifest = stream_.replica->manifest;
  const UnitIndex last_unit = manifest.timeline.FindUnit(manifest.timeline.GetEndTime(push_.unit) + kViewerBuffer);
  for (UnitIndex unit = push_.unit + 1; unit <= last_unit; ++unit) {
    slice.add_following_unit_lengths(stream_.schedule.GetPushedLength(unit));
  }
}

double PushDelivery::GetComparableDownlinkRate() const {
  const proto::Schedule& schedule = stream_.schedule.schedule();
  const auto& lengths = stream_.replica->manifest.unit_lengths;
  const UnitIndex next_unit = schedule.next_unit();
  const bool is_comparable = next_unit > schedule.first_unit() && next_unit <= lengths.size() &&
                             lengths[next_unit - 1] >= lengths[push_.unit] / 2;
  return is_comparable ? static_cast<double>(schedule.downlink_bytes_per_second()) : 0;
}

void PushDelivery::SendSlice(Buffer data) {
  proto::UnitSlice& slice = *slice_message_.mutable_slice();
  const LoadMonitor& load_monitor = stream_.context.load_monitor;
  // The viewer may have stalled since the unit was read, or in a shortfall may stall before it arrives.
  if (slice.is_first() && (priority().work_class != WorkClass::kScheduled ||
                           stream_.schedule.schedule().state() == proto::Schedule::STARTING ||
                           load_monitor.group_load().is_short_of_capacity)) {
    slice.set_backlog_ms(load_monitor.EstimateStartupBacklog() / 1ms);
  }
  proto::UnitSlice next_slice;
  next_slice.set_generation(slice.generation());
  next_slice.set_unit(slice.unit());
  next_slice.set_offset(slice.offset() + data.size());
  stream_.channel.Send(slice_message_, std::move(data));
  slice = std::move(next_slice);
}

void PushDelivery::SendFailure(const Error& error, bool is_lost) {
  proto::NodeMessage message;
  message.mutable_unit_failure()->set_generation(stream_.schedule.schedule().generation());
  message.mutable_unit_failure()->set_unit(push_.unit);
  message.mutable_unit_failure()->set_epoch(push_.plan.epoch);
  message.mutable_unit_failure()->set_is_lost(is_lost);
  EncodeError(error, *message.mutable_unit_failure()->mutable_error());
  stream_.channel.Send(message);
}

}  // namespace stripecast
