#include "node/push/unit_delivery.h"

#include "erasure/reconstruction_plan.h"
#include "rpc/error_info.h"

namespace stripecast {
namespace {

// Reports correct deadlines by less than this, which is not worth a message to the hops of a chain.
constexpr Duration kMinDeadlineChange = 100ms;
// This long before its deadline, a chain no longer waits for idle capacity.
constexpr Duration kLastChainTime = 1s;
// A sufficient downlink carries this multiple of the mean bitrate, and each unit in real time.
constexpr double kMinDownlinkRatio = 1.25;

}  // namespace

UnitDelivery::UnitDelivery(const Stream& stream, const Push& push, Callback<> on_finished)
    : stream_(stream),
      push_(push),
      on_finished_(std::move(on_finished)),
      start_time_(stream.context.node.runtime.loop.Now()),
      initial_late_duration_(stream.flow.late_duration()),
      offset_(std::min<size_t>(push.plan.offset, stream.replica->manifest.unit_lengths[push.unit] - 1)) {}

UnitDelivery::~UnitDelivery() { Stop(); }

void UnitDelivery::Update(Priority priority, size_t released_length) {
  const TimePoint now = stream_.context.node.runtime.loop.Now();
  is_reserved_ =
      is_reserved_ || (priority.work_class != WorkClass::kExcess &&
                       stream_.context.reservations.TryCharge(MakeReservationRequest(priority.work_class), now));
  if (!is_reserved_) priority = {WorkClass::kExcess, now, priority.admission_time};
  Duration deadline_change = push_.priority.deadline - priority.deadline;
  if (priority.work_class == WorkClass::kScheduled) {
    if (!min_deadline_)
      min_deadline_ = stream_.context.reservations.ReserveDeadline(MakeReservationRequest(priority.work_class), now);
    priority.deadline = std::max(priority.deadline, *min_deadline_);
    // Otherwise the units that congested paths have delayed would overtake all others when those paths recover.
    priority.deadline += stream_.flow.late_duration() - initial_late_duration_;
    deadline_change = std::chrono::abs(push_.priority.deadline - priority.deadline);
  }
  WorkClass chain_class =
      push_.plan.is_reconstructed
          ? stream_.context.load_monitor.GetChainClass(stream_.schedule.planner().GetStoringSlot(push_.unit))
          : WorkClass::kScheduled;
  // By then, the first sender's connection has been silent for seconds, and may stay so for as long again.
  if (chain_class == WorkClass::kExcess && priority.deadline - now < kLastChainTime)
    chain_class = WorkClass::kScheduled;
  if (std::exchange(chain_class_, chain_class) != chain_class || priority.work_class != push_.priority.work_class ||
      deadline_change > kMinDeadlineChange) {
    SetPriority(priority);
  }
  released_length_ = std::max(released_length_, released_length);
  if (transfer_) QueueReleasedBytes();
  if (is_running_ == stream_.flow.IsStalled()) is_running_ ? Stop() : Start();
}

StreamBudgets::Request UnitDelivery::MakeReservationRequest(WorkClass work_class) const {
  const ReplicaLayout& replica = *stream_.replica;
  const double reserved_rate = stream_.ticket.reserved_bits_per_second() / 8.0;
  const double rate_share = reserved_rate > replica.bytes_per_second ? replica.bytes_per_second / reserved_rate : 1;
  return {.stream = StreamId{stream_.ticket.stream_id()},
          .scheme = replica.map.scheme,
          .cost = FromSeconds(rate_share * ToSeconds(replica.manifest.timeline.GetDuration(push_.unit))),
          .has_deadline = work_class == WorkClass::kScheduled};
}

Priority UnitDelivery::GetChainPriority() const {
  // The viewer's path, not a node, is the likely cause, so the chain may use only the others' spare slack. Its result
  // keeps the deadline, because it replaces a transfer that was reserved.
  if (chain_class_ == WorkClass::kScheduled || push_.priority.work_class != WorkClass::kScheduled)
    return push_.priority;
  return {chain_class_, start_time_, push_.priority.admission_time};
}

void UnitDelivery::SetPriority(const Priority& priority) {
  push_.priority = priority;
  stream_.context.data_path.disk_scheduler().SetPriority(read_id_, priority);
  if (chain_request_) stream_.context.data_path.chain_executor().SetPriority(*chain_request_, GetChainPriority());
  if (transfer_) transfer_->SetPriority(priority);
}

void UnitDelivery::Start() {
  is_running_ = true;
  const uint32_t mirror_level = stream_.schedule.planner().GetMirrorLevel(push_.unit);
  if (push_.plan.is_reconstructed) return Reconstruct(mirror_level);
  read_id_ = stream_.context.data_path.piece_reader().Read(
      {stream_.replica, PieceId::ForUnit(push_.unit), push_.priority}, lifetime_,
      [this, mirror_level](Result<ChecksummedBuffer> data) {
        stream_.context.health_monitor.RecordRead(stream_.replica->id, push_.unit, /*has_failed=*/!data);
        if (!data) return Reconstruct(mirror_level);
        StartTransfer(data->buffer, push_.unit);
      });
}

void UnitDelivery::Stop() {
  if (!std::exchange(is_running_, false)) return;
  lifetime_.Reset();
  stream_.context.data_path.disk_scheduler().Cancel(read_id_);
  if (chain_request_) stream_.context.data_path.chain_executor().CancelRequest(*chain_request_);
  chain_request_.reset();
  transfer_.reset();
  data_ = {};
}

void UnitDelivery::Reconstruct(uint32_t mirror_level) {
  const ReconstructionCache::Key key{stream_.replica->id, push_.unit, push_.plan.prefix_begin};
  if (const Buffer kept = stream_.context.reconstructions.FindUnit(key); !kept.empty()) {
    return stream_.context.node.runtime.loop.Post(
        lifetime_.Bind([this, kept] { StartTransfer(kept, push_.plan.prefix_begin); }));
  }
  chain_request_ = stream_.context.data_path.chain_executor().ComputeXor(
      {.replica = stream_.replica,
       .pieces = PlanUnitReconstruction(stream_.replica->map, mirror_level, push_.unit, push_.plan.prefix_begin),
       .length = stream_.replica->manifest.unit_lengths[push_.unit],
       .priority = GetChainPriority(),
       .first_unplayed_unit = push_.unit + 1,
       .is_collector = stream_.ticket.topology() != proto::TOPOLOGY_CHAIN},
      lifetime_.Bind([this, key, mirror_level](Result<ChecksummedBuffer> data) {
        chain_request_.reset();
        if (data) {
          stream_.context.reconstructions.OfferUnit(key, data->buffer);
          return StartTransfer(data->buffer, push_.plan.prefix_begin);
        }
        // Mirror layers only save traffic: the stripe itself may still be whole.
        if (data.error().code == ErrorCode::kDataLoss && mirror_level > 0) return Reconstruct(0);

        proto::NodeMessage message;
        message.mutable_unit_failure()->set_generation(stream_.schedule.schedule().generation());
        message.mutable_unit_failure()->set_unit(push_.unit);
        message.mutable_unit_failure()->set_epoch(push_.plan.epoch);
        message.mutable_unit_failure()->set_is_lost(
            stream_.context.store.IsLost(stream_.replica->id, PieceId::ForUnit(push_.unit)));
        EncodeError(data.error(), *message.mutable_unit_failure()->mutable_error());
        stream_.channel.Send(message);
        Finish();
      }));
}

void UnitDelivery::DescribeFirstSlice(UnitIndex prefix_begin) {
  proto::UnitSlice& slice = *slice_message_.mutable_slice();
  slice.set_generation(stream_.schedule.schedule().generation());
  slice.set_unit(push_.unit);
  slice.set_offset(offset_);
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

double UnitDelivery::GetComparableDownlinkRate() const {
  const proto::Schedule& schedule = stream_.schedule.schedule();
  const auto& lengths = stream_.replica->manifest.unit_lengths;
  const UnitIndex next_unit = schedule.next_unit();
  const bool is_comparable = next_unit > schedule.first_unit() && next_unit <= lengths.size() &&
                             lengths[next_unit - 1] >= lengths[push_.unit] / 2;
  return is_comparable ? static_cast<double>(schedule.downlink_bytes_per_second()) : 0;
}

void UnitDelivery::StartTransfer(const Buffer& data, UnitIndex prefix_begin) {
  data_ = data.Slice(offset_, data.size() - offset_);
  if (!slice_message_.has_slice() || slice_message_.slice().is_first()) DescribeFirstSlice(prefix_begin);
  if (!stream_.ticket.is_adaptive()) {
    const double unit_rate =
        static_cast<double>(data.size()) / ToSeconds(stream_.replica->manifest.timeline.GetDuration(push_.unit));
    stream_.path_pacer.UpdateLimit(GetComparableDownlinkRate(),
                                   std::max(unit_rate, kMinDownlinkRatio * stream_.replica->bytes_per_second));
  }
  transfer_.emplace(stream_.context.data_path.egress(),
                    EgressScheduler::TransferOptions{
                        .priority = push_.priority,
                        .flow = &stream_.flow,
                        .max_slice_length = size_t{stream_.context.node.options.delivery.slice_kib} << 10,
                        .send_slice = [this](size_t offset, size_t length) { SendSlice(offset, length); },
                    });
  queued_length_ = offset_;
  QueueReleasedBytes();
}

void UnitDelivery::QueueReleasedBytes() {
  const size_t end = std::min<size_t>(released_length_, stream_.replica->manifest.unit_lengths[push_.unit]);
  if (end > queued_length_) transfer_->AddBytes(end - std::exchange(queued_length_, end));
}

void UnitDelivery::SendSlice(size_t offset, size_t length) {
  proto::UnitSlice& slice = *slice_message_.mutable_slice();
  const LoadMonitor& load_monitor = stream_.context.load_monitor;
  // The viewer may have stalled since the unit was read, or in a shortfall may stall before it arrives.
  if (slice.is_first() && (push_.priority.work_class != WorkClass::kScheduled ||
                           stream_.schedule.schedule().state() == proto::Schedule::STARTING ||
                           load_monitor.group_load().is_short_of_capacity)) {
    slice.set_backlog_ms(load_monitor.EstimateStartupBacklog() / 1ms);
  }
  offset_ += length;
  stream_.channel.Send(slice_message_, data_.Slice(offset, length));
  proto::UnitSlice next_slice;
  next_slice.set_generation(slice.generation());
  next_slice.set_unit(slice.unit());
  next_slice.set_offset(slice.offset() + length);
  slice = std::move(next_slice);
  if (offset + length < data_.size()) return;
  if (push_.priority.work_class == WorkClass::kScheduled) {
    const TimePoint now = stream_.context.node.runtime.loop.Now();
    stream_.context.statistics.RecordUnit(now - start_time_, push_.priority.deadline - now);
  }
  Finish();
}

void UnitDelivery::Finish() {
  is_finished_ = true;
  Stop();
  on_finished_();
}

}  // namespace stripecast
