#include "node/delivery/unit_delivery.h"

#include "protocol/error_info.h"

namespace stripecast {
namespace {

// Beyond twice the viewer's usual transfer time; see SocketBacklog::Path.
constexpr Duration kMaxSocketDelay = 100ms;

}  // namespace

UnitDelivery::UnitDelivery(const Stream& stream, const Push& push, Callback<> on_finished)
    : stream_(stream),
      push_(push),
      on_finished_(std::move(on_finished)),
      start_time_(stream.context.node.runtime.loop.Now()),
      is_outcome_pending_(push.priority.work_class == WorkClass::kScheduled && !push.plan.is_reconstructed) {
  const uint32_t mirror_level = stream.schedule.planner().GetMirrorLevel(push.unit);
  if (push.plan.is_reconstructed) {
    Reconstruct(mirror_level);
    return;
  }
  stream.context.data_path.piece_reader().Read({stream.replica, PieceId::ForUnit(push.unit), push.priority}, lifetime_,
                                               [this, mirror_level](Result<ChecksummedBuffer> data) {
                                                 if (!data && is_outcome_pending_)
                                                   stream_.context.load_monitor.RecordReadFailure();
                                                 if (!data) return Reconstruct(mirror_level);
                                                 StartTransfer(data->buffer, {push_.unit, push_.unit + 1});
                                               });
}

UnitDelivery::~UnitDelivery() {
  if (chain_id_) stream_.context.data_path.chain_executor().CancelRequest(*chain_id_);
}

void UnitDelivery::CheckLateness() {
  const bool is_late = stream_.context.node.runtime.loop.Now() - start_time_ >= LoadMonitor::kLateThreshold;
  if ((is_late || is_finished_) && std::exchange(is_outcome_pending_, false)) {
    stream_.context.load_monitor.RecordOutcome(is_late);
  }
}

bool UnitDelivery::HasOutdatedPriority() const {
  if (is_finished_ || push_.priority.work_class != WorkClass::kScheduled) return false;
  const bool completes_previous_unit = stream_.schedule.planner().GetDeadline(push_.unit) < push_.media_deadline;
  return (completes_previous_unit && !push_.plan.is_reconstructed) ||
         (!transfer_ && stream_.schedule.IsOverdue(push_.unit));
}

void UnitDelivery::DeferOverdueTransfer() {
  // Its past deadline keeps it ahead of the units of other stalled viewers.
  if (transfer_ && stream_.schedule.IsOverdue(push_.unit)) transfer_->SetWorkClass(WorkClass::kStartup);
}

bool UnitDelivery::MeasuresOwnLink() const {
  return push_.priority.work_class == WorkClass::kScheduled && !stream_.schedule.IsLimitedByDownlink(push_.unit);
}

void UnitDelivery::Reconstruct(uint32_t mirror_level) {
  chain_id_ = stream_.context.data_path.chain_executor().ComputeXor(
      {.replica = stream_.replica,
       .pieces = stream_.schedule.planner().ListInputPieces(push_.unit, push_.plan.xor_units, mirror_level),
       .length = stream_.replica->manifest.unit_lengths[push_.unit],
       .priority = push_.priority,
       .first_unplayed_unit = push_.unit + 1,
       .is_collector = stream_.ticket.topology() != proto::TOPOLOGY_CHAIN},
      lifetime_.Bind([this, mirror_level](Result<ChecksummedBuffer> data) {
        chain_id_.reset();
        if (data) return StartTransfer(data->buffer, push_.plan.xor_units);
        // Mirror layers only save traffic: the stripe itself may still be whole.
        if (data.error().code == ErrorCode::kDataLoss && mirror_level > 0) return Reconstruct(0);

        proto::NodeMessage message;
        message.mutable_unit_failure()->set_generation(stream_.schedule.schedule().generation());
        message.mutable_unit_failure()->set_unit(push_.unit);
        message.mutable_unit_failure()->set_epoch(push_.plan.epoch);
        EncodeError(data.error(), *message.mutable_unit_failure()->mutable_error());
        stream_.channel.Send(message);
        stream_.context.rate_limiter.Refund(StreamId{stream_.ticket.stream_id()},
                                            stream_.replica->manifest.timeline.GetDuration(push_.unit),
                                            stream_.context.node.runtime.loop.Now());
        Finish();
      }));
}

void UnitDelivery::StartTransfer(const Buffer& data, UnitRange xor_units) {
  const size_t offset = std::min<size_t>(push_.plan.offset, data.size() - 1);
  data_ = data.Slice(offset, data.size() - offset);
  proto::UnitSlice& slice = *slice_message_.mutable_slice();
  slice.set_generation(stream_.schedule.schedule().generation());
  slice.set_unit(push_.unit);
  slice.set_offset(offset);
  slice.set_is_first(true);
  slice.set_unit_length(data.size());
  slice.set_unit_checksum(stream_.replica->manifest.unit_checksums[push_.unit]);
  slice.set_xor_begin(xor_units.begin);
  slice.set_xor_end(xor_units.end);
  if (push_.priority.work_class == WorkClass::kStartup ||
      stream_.schedule.schedule().state() == proto::Schedule::STARTING) {
    slice.set_backlog_ms(stream_.context.load_monitor.EstimateStartupBacklog() / 1ms);
  }
  const Manifest& manifest = stream_.replica->manifest;
  const UnitIndex last_unit = manifest.timeline.FindUnit(manifest.timeline.GetEndTime(push_.unit) + kViewerBuffer);
  for (UnitIndex unit = push_.unit + 1; unit <= last_unit; ++unit) {
    slice.add_following_unit_lengths(manifest.unit_lengths[unit]);
  }

  EgressScheduler& egress = stream_.context.data_path.egress();
  const size_t slice_length = egress.LimitSliceLength(size_t{stream_.context.node.options.delivery.slice_kib} << 10);
  std::optional<SocketBacklog::Path> path;
  if (MeasuresOwnLink()) path = {.max_delay = kMaxSocketDelay + (2 * stream_.schedule.GetTransferMargin(push_.unit))};
  transfer_.emplace(egress, EgressScheduler::TransferOptions{
                                .priority = push_.priority,
                                .channel = &stream_.channel,
                                .slice_length = slice_length,
                                .path = path,
                                .send_slice = [this](size_t offset, size_t length) { SendSlice(offset, length); },
                            });
  transfer_->AddBytes(data_.size());
}

void UnitDelivery::SendSlice(size_t offset, size_t length) {
  proto::UnitSlice& slice = *slice_message_.mutable_slice();
  if (offset == 0 && MeasuresOwnLink()) {
    slice.set_needs_confirmation(stream_.context.load_monitor.SampleTransfer(lifetime_));
  }
  stream_.channel.Send(slice_message_, data_.Slice(offset, length));
  proto::UnitSlice next_slice;
  next_slice.set_generation(slice.generation());
  next_slice.set_unit(slice.unit());
  next_slice.set_offset(slice.offset() + length);
  slice = std::move(next_slice);
  if (offset + length < data_.size()) return;
  if (push_.priority.work_class == WorkClass::kScheduled) {
    stream_.context.load_monitor.RecordSlack(push_.priority.deadline - stream_.context.node.runtime.loop.Now());
  }
  Finish();
}

void UnitDelivery::Finish() {
  is_finished_ = true;
  transfer_.reset();
  data_ = {};
  CheckLateness();
  on_finished_();
}

}  // namespace stripecast
