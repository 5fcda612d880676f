#include "node/push/unit_delivery.h"

namespace stripecast {
namespace {

// Reports correct deadlines by less than this, which is not worth a message to the hops of a chain.
constexpr Duration kMinDeadlineChange = 100ms;
// This long before its deadline, a chain no longer waits for idle capacity.
constexpr Duration kLastChainTime = 1s;
// Longer than any work waits, so that the units of a CDN keep their order and precede all others of their class.
constexpr Duration kOriginLead = 1h;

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
  // A CDN's streams may together exceed their OriginReservation, which admission has kept free of other streams. So
  // they get the spare capacity, but before all other work of that class.
  if (is_reserved_ && stream_.ticket.delivery() == proto::Ticket::CDN)
    priority = {WorkClass::kExcess, priority.deadline - kOriginLead, priority.admission_time};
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
  for (UnitFetcher& fetcher : fetchers_) fetcher.SetPriorities({priority, GetChainPriority()});
  if (transfer_) transfer_->SetPriority(priority);
}

void UnitDelivery::Start() {
  is_running_ = true;
  std::vector<UnitFetcher::Source> sources{{.replica = stream_.replica,
                                            .unit = unit_,
                                            .is_reconstructed = plan_.is_reconstructed,
                                            .mirror_level = GetMirrorLevel(),
                                            .avoided_slots = plan_.avoided_slots,
                                            .prefix_length = unit_ - plan_.prefix_begin,
                                            .q_prefix_length = plan_.q_prefix_length,
                                            .is_collector = stream_.ticket.topology() != proto::TOPOLOGY_CHAIN}};
  CompleteSources(sources);
  unfinished_fetcher_count_ = sources.size();
  for (UnitFetcher::Source& source : sources) {
    fetchers_.emplace_back(stream_.context, std::move(source), UnitFetcher::Priorities{priority_, GetChainPriority()},
                           std::bind_front(&UnitDelivery::HandleFetch, this, fetchers_.size()));
  }
}

void UnitDelivery::Stop() {
  is_running_ = false;
  fetchers_.clear();
  transfer_.reset();
  parts_.clear();
}

void UnitDelivery::HandleFetch(size_t index, const Result<>& result) {
  if (!result) {
    SendFailure(result.error(), std::next(fetchers_.begin(), static_cast<ptrdiff_t>(index))->IsLost());
    return Finish();
  }
  if (--unfinished_fetcher_count_ == 0) StartTransfer();
}

void UnitDelivery::StartTransfer() {
  for (const UnitFetcher& fetcher : fetchers_) parts_.push_back(fetcher.data());
  const PrefixWeights weights = fetchers_.front().weights();
  fetchers_.clear();
  std::optional<Payload> payload = ConvertData({parts_.front(), offset_, end_offset_});
  if (!payload) return Finish();
  parts_.front() = std::move(payload->data);
  offset_ = std::max(offset_, payload->begin);  // Earlier bytes may have been sent before a stall of the flow.
  end_offset_ = payload->end;
  OnDataReady(weights);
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
  const size_t turn_end = offset_ + length;
  for (size_t part_begin = 0; const Buffer& part : parts_) {
    if (const size_t end = std::min(turn_end, part_begin + part.size()); end > offset_) {
      SendSlice(part.Slice(offset_ - part_begin, end - offset_));
      offset_ = end;
    }
    part_begin += part.size();
  }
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
