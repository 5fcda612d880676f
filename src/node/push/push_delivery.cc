#include "node/push/push_delivery.h"

#include "auth/ticket_renditions.h"
#include "rpc/error_info.h"

namespace stripecast {
namespace {

// A sufficient downlink carries this multiple of the mean bitrate, and each unit in real time.
constexpr double kMinDownlinkRatio = 1.25;

}  // namespace

PushDelivery::PushDelivery(const PushedStream& stream, const Push& push, Callback<> on_finished)
    : UnitDelivery(stream, push.unit, push.plan, push.priority, stream.replica->manifest.unit_lengths[push.unit]),
      stream_(stream),
      push_(push),
      on_finished_(std::move(on_finished)) {}

uint32_t PushDelivery::GetMirrorLevel() const { return stream_.schedule.planner().GetMirrorLevel(push_.unit); }

void PushDelivery::OnDataReady(UnitIndex prefix_begin) {
  if (!slice_message_.has_slice() || slice_message_.slice().is_first()) DescribeFirstSlice(prefix_begin);
  if (IsAdaptive(stream_.ticket)) return;
  const Manifest& manifest = stream_.replica->manifest;
  const double unit_rate = manifest.unit_lengths[push_.unit] / ToSeconds(manifest.timeline.GetDuration(push_.unit));
  stream_.path_pacer.UpdateLimit(GetComparableDownlinkRate(),
                                 std::max(unit_rate, kMinDownlinkRatio * stream_.replica->bytes_per_second));
}

void PushDelivery::DescribeFirstSlice(UnitIndex prefix_begin) {
  proto::UnitSlice& slice = *slice_message_.mutable_slice();
  slice.set_generation(stream_.schedule.schedule().generation());
  slice.set_unit(push_.unit);
  slice.set_offset(offset());
  slice.set_is_first(true);
  slice.set_unit_length(stream_.replica->manifest.unit_lengths[push_.unit]);
  slice.set_unit_checksum(stream_.replica->manifest.unit_checksums[push_.unit]);
  slice.set_prefix_begin(prefix_begin);
  const Manifest& manifest = stream_.replica->manifest;
  const UnitIndex last_unit = manifest.timeline.FindUnit(manifest.timeline.GetEndTime(push_.unit) + kViewerBuffer);
  for (UnitIndex unit = push_.unit + 1; unit <= last_unit; ++unit) {
    slice.add_following_unit_lengths(manifest.unit_lengths[unit]);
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
