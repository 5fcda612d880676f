#include "node/push/unit_delivery.h"

#include "erasure/reconstruction_plan.h"

namespace stripecast {
namespace {

// Reports correct deadlines by less than this, which is not worth a message to the hops of a chain.
constexpr Duration kMinDeadlineChange = 100ms;
// This long before its deadline, a chain no longer waits for idle capacity.
constexpr Duration kLastChainTime = 1s;

}  // namespace

UnitDelivery::UnitDelivery(const Stream& stream, UnitIndex unit, const UnitPlan& plan, const Priority& priority,
                           size_t end_offset)
    : stream_(stream),
      unit_(unit),
      plan_(plan),
      priority_(priority),
      start_time_(stream.context.node.runtime.loop.Now()),
      initial_late_duration_(stream.flow.late_duration()),
      offset_(std::min<size_t>(plan.offset, end_offset - 1)),
      end_offset_(end_offset) {}

UnitDelivery::~UnitDelivery() { Stop(); }

void UnitDelivery::Update(Priority priority, size_t released_length) {
  const TimePoint now = stream_.context.node.runtime.loop.Now();
  is_reserved_ =
      is_reserved_ || (priority.work_class != WorkClass::kExcess &&
                       stream_.context.reservations.TryCharge(MakeReservationRequest(priority.work_class), now));
  if (!is_reserved_) priority = {WorkClass::kExcess, now, priority.admission_time};
  Duration deadline_change = priority_.deadline - priority.deadline;
  if (priority.work_class == WorkClass::kScheduled) {
    if (!min_deadline_)
      min_deadline_ = stream_.context.reservations.ReserveDeadline(MakeReservationRequest(priority.work_class), now);
    priority.deadline = std::max(priority.deadline, *min_deadline_);
    // Otherwise the units that congested paths have delayed would overtake all others when those paths recover.
    priority.deadline += stream_.flow.late_duration() - initial_late_duration_;
    deadline_change = std::chrono::abs(priority_.deadline - priority.deadline);
  }
  WorkClass chain_class =
      plan_.is_reconstructed
          ? stream_.context.load_monitor.GetChainClass(stream_.replica->map.GetSlot(PieceId::ForUnit(unit_)))
          : WorkClass::kScheduled;
  // By then, the first sender's connection has been silent for seconds, and may stay so for as long again.
  if (chain_class == WorkClass::kExcess && priority.deadline - now < kLastChainTime)
    chain_class = WorkClass::kScheduled;
  if (std::exchange(chain_class_, chain_class) != chain_class || priority.work_class != priority_.work_class ||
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
  return {
      .stream = StreamId{stream_.ticket.stream_id()},
      .scheme = replica.map.scheme,
      .cost = FromSeconds(stream_.cost_share * rate_share * ToSeconds(replica.manifest.timeline.GetDuration(unit_))),
      .has_deadline = work_class == WorkClass::kScheduled};
}

Priority UnitDelivery::GetChainPriority() const {
  // The viewer's path, not a node, is the likely cause, so the chain may use only the others' spare slack. Its result
  // keeps the deadline, because it replaces a transfer that was reserved.
  if (chain_class_ == WorkClass::kScheduled || priority_.work_class != WorkClass::kScheduled) return priority_;
  return {chain_class_, start_time_, priority_.admission_time};
}

void UnitDelivery::SetPriority(const Priority& priority) {
  priority_ = priority;
  stream_.context.data_path.disk_scheduler().SetPriority(read_id_, priority);
  if (chain_request_) stream_.context.data_path.chain_executor().SetPriority(*chain_request_, GetChainPriority());
  if (transfer_) transfer_->SetPriority(priority);
}

void UnitDelivery::Start() {
  is_running_ = true;
  input_selector_ = InputSelector();
  const uint32_t mirror_level = GetMirrorLevel();
  if (plan_.is_reconstructed) return Reconstruct(mirror_level);
  read_id_ = stream_.context.data_path.piece_reader().Read(
      {stream_.replica, PieceId::ForUnit(unit_), priority_}, lifetime_,
      [this, mirror_level](Result<ChecksummedBuffer> data) {
        stream_.context.health_monitor.RecordRead(stream_.replica->id, unit_, /*has_failed=*/!data);
        if (!data) return Reconstruct(mirror_level);
        StartTransfer(data->buffer, unit_);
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
  const ReplicaLayout& replica = *stream_.replica;
  UnitReconstruction reconstruction;
  const auto plan_chain = [&](SlotMask avoided_slots) {
    reconstruction =
        PlanUnitReconstruction(replica.map, {unit_, mirror_level, avoided_slots, unit_ - plan_.prefix_begin});
    return GetInputSlots(replica.map, reconstruction.terms);
  };
  // This node is the last hop in any case.
  const SlotMask suspected_slots = stream_.context.membership.GetSuspectedSlots() & ~GetSlotBit(replica.key.slot);
  if (!input_selector_.PlanAttempt(plan_.avoided_slots, suspected_slots, plan_chain)) {
    SendFailure(input_selector_.error(), stream_.context.store.IsLost(replica.id, PieceId::ForUnit(unit_)));
    return Finish();
  }

  const UnitIndex prefix_begin = reconstruction.prefix_coefficient == 0 ? unit_ : plan_.prefix_begin;
  if (const Buffer kept = stream_.context.reconstructions.FindUnit({replica.id, unit_, prefix_begin}); !kept.empty()) {
    return stream_.context.node.runtime.loop.Post(
        lifetime_.Bind([this, kept, prefix_begin] { StartTransfer(kept, prefix_begin); }));
  }
  chain_request_ = stream_.context.data_path.chain_executor().ComputeSum(
      {.replica = stream_.replica,
       .terms = std::move(reconstruction.terms),
       .length = replica.manifest.unit_lengths[unit_],
       .priority = GetChainPriority(),
       .first_unplayed_unit = unit_ + 1,
       .is_collector = stream_.ticket.topology() != proto::TOPOLOGY_CHAIN},
      lifetime_.Bind([this, mirror_level, prefix_begin](ChainExecutor::Outcome outcome) {
        HandleChainOutcome(std::move(outcome), mirror_level, prefix_begin);
      }));
}

void UnitDelivery::HandleChainOutcome(ChainExecutor::Outcome outcome, uint32_t mirror_level, UnitIndex prefix_begin) {
  chain_request_.reset();
  const ReplicaLayout& replica = *stream_.replica;
  // A viewer that adds a prefix verifies the unit itself.
  if (outcome.data && prefix_begin == unit_ && outcome.data->checksum != replica.manifest.unit_checksums[unit_]) {
    outcome.data = MakeError(ErrorCode::kUnavailable, "unit {} was reconstructed with a wrong checksum", unit_);
  }
  if (outcome.data) {
    stream_.context.reconstructions.OfferUnit({replica.id, unit_, prefix_begin}, outcome.data->buffer);
    return StartTransfer(outcome.data->buffer, prefix_begin);
  }
  // Mirror layers only save traffic: the stripe itself may still be whole.
  if (outcome.data.error().code == ErrorCode::kDataLoss && mirror_level > 0) return Reconstruct(0);
  input_selector_.RecordFailure(outcome.data.error(), outcome.faulty_slots);
  Reconstruct(mirror_level);
}

void UnitDelivery::StartTransfer(const Buffer& data, UnitIndex prefix_begin) {
  std::optional<Payload> payload = ConvertData({data, offset_, end_offset_});
  if (!payload) return Finish();
  data_ = std::move(payload->data);
  offset_ = std::max(offset_, payload->begin);  // Earlier bytes may have been sent before a stall of the flow.
  end_offset_ = payload->end;
  OnDataReady(prefix_begin);
  transfer_.emplace(stream_.context.data_path.egress(),
                    EgressScheduler::TransferOptions{
                        .priority = priority_,
                        .flow = &stream_.flow,
                        .max_slice_length = size_t{stream_.context.node.options.delivery.slice_kib} << 10,
                        .send_slice = [this](size_t /*offset*/, size_t length) { HandleTurn(length); },
                    });
  queued_length_ = offset_;
  QueueReleasedBytes();
}

void UnitDelivery::QueueReleasedBytes() {
  const size_t end = std::min(released_length_, end_offset_);
  if (end > queued_length_) transfer_->AddBytes(end - std::exchange(queued_length_, end));
}

void UnitDelivery::HandleTurn(size_t length) {
  SendSlice(data_.Slice(offset_, length));
  offset_ += length;
  if (offset_ < end_offset_) return;
  if (priority_.work_class == WorkClass::kScheduled) {
    const TimePoint now = stream_.context.node.runtime.loop.Now();
    stream_.context.statistics.RecordUnit(now - start_time_, priority_.deadline - now);
  }
  Finish();
}

void UnitDelivery::Finish() {
  is_finished_ = true;
  Stop();
  OnFinished();
}

}  // namespace stripecast
