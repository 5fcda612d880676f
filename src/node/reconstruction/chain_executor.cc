#include "node/reconstruction/chain_executor.h"

#include <bit>

#include "erasure/piece_info.h"
#include "node/reconstruction/chain_plan.h"
#include "protocol/deadlines.h"
#include "rpc/error_info.h"

namespace stripecast {
namespace {

// See kScheduledChainTimeout.
constexpr Duration kBackgroundHopTimeout = 60s;
// A connection that its receiver has closed fails within this time, even if the reset is lost.
constexpr Duration kSentPartialMemory = 2s;
// Partials are due this long before the result, which still has to reach the viewer.
constexpr Duration kPartialLeadTime = 200ms;

Duration GetHopTimeout(WorkClass work_class) {
  if (work_class >= WorkClass::kRebuild) return kBackgroundHopTimeout;
  return work_class == WorkClass::kScheduled ? kScheduledChainTimeout : kUnscheduledChainTimeout;
}

// Each slice costs a system call and a wakeup in both hops, so a fast link gets longer ones of the same duration.
size_t GetChainSliceLength(const NodeOptions& options) {
  constexpr double kMbitPerMultiple = 1250;
  constexpr double kMaxMultiple = 8;
  const auto multiple = static_cast<size_t>(std::clamp(options.link_mbit / kMbitPerMultiple, 1.0, kMaxMultiple));
  return (multiple * options.delivery.chain_slice_kib) << 10;
}

Priority CombinePriorities(const std::map<size_t, Priority>& priorities) {
  Priority combined{WorkClass::kIdle, TimePoint::max(), kNoCutoff};
  for (const auto& [index, priority] : priorities) {
    const AdmissionTime admission_time = std::min(combined.admission_time, priority.admission_time);
    combined = std::min(combined, priority);
    combined.admission_time = admission_time;
  }
  return combined;
}

}  // namespace

ChainExecutor::ChainExecutor(const NodeContext& context, Membership& membership, ReplicaStore& store,
                             PieceReader& piece_reader, DiskScheduler& disk_scheduler, EgressScheduler& egress)
    : loop_(context.runtime.loop),
      membership_(membership),
      store_(store),
      piece_reader_(piece_reader),
      disk_scheduler_(disk_scheduler),
      egress_(egress),
      slice_length_(egress.LimitSliceLength(GetChainSliceLength(context.options))),
      links_(context, membership, egress, *this),
      completed_chains_(
          GetCounter(context.runtime.metrics, "reconstructions_total", "Chains completed with this node as last hop.")),
      failed_chains_(GetCounter(context.runtime.metrics, "reconstruction_failures_total",
                                "Chains that failed with this node as last hop.")),
      chain_seconds_(GetCounter(context.runtime.metrics, "reconstruction_seconds_total",
                                "The time from request to verified result, over all completed chains.")),
      max_ingress_ratio_(GetGauge(context.runtime.metrics, "max_reconstruction_ingress_ratio",
                                  "The most payload received for one reconstruction, over the result's length.")) {
  membership.AddObserver(lifetime_.Bind([this] { links_.DropStaleLinks(); }));
}

ChainExecutor::RequestId ChainExecutor::ComputeSum(const Request& request, Callback<Outcome> done) {
  const std::optional<SlotIndex> own_slot = membership_.GetSlot();
  if (!own_slot) {
    loop_.Post(
        [done = std::move(done)]() mutable { done({MakeError(ErrorCode::kUnavailable, "this node has no slot")}); });
    return {};
  }

  ResultKey key{request.replica->id, request.length, request.terms};
  if (const auto shareable = shareable_chains_.find(key); shareable != shareable_chains_.end()) {
    Hop& hop = hops_.at(shareable->second);
    const RequestId id{hop.id, hop.completions.size()};
    hop.completions.push_back(std::move(done));
    UpdateRequest(id, request.priority);
    return id;
  }
  Hop& hop = GetOrCreateHop(loop_.GenerateRandom());
  shareable_chains_[key] = hop.id;
  hop.result_key = std::move(key);
  hop.request_priorities[0] = request.priority;
  hop.completions.push_back(std::move(done));

  proto::HopTask common_task;
  common_task.set_replica_id(std::to_underlying(request.replica->id));
  common_task.set_length(request.length);
  common_task.set_slice_length(slice_length_);
  *common_task.mutable_priority() = EncodePriority(request.priority);
  common_task.set_first_unplayed_unit(request.first_unplayed_unit);
  common_task.mutable_batch_parts()->Add(request.batch_parts.begin(), request.batch_parts.end());
  const auto tasks = PlanChain(request.replica->manifest, request.replica->map, request.terms,
                               {*own_slot, hop.id, request.is_collector}, common_task);

  proto::ChainMessage message;
  message.set_chain_id(hop.id);
  for (const auto& [slot, task] : tasks) {
    if (slot == *own_slot) continue;
    *message.mutable_task() = task;
    links_.Send(slot, message);
    hop.required_peers |= GetSlotBit(slot);
  }
  hop.failure_recipients = hop.required_peers;
  StartHop(hop, tasks.at(*own_slot));
  return {message.chain_id(), 0};
}

void ChainExecutor::CancelRequest(RequestId id) {
  // Posted, so that a request that replaces this one can still join the chain.
  loop_.Post(lifetime_.Bind([this, id] { UpdateRequest(id, std::nullopt); }));
}

void ChainExecutor::UpdateRequest(RequestId id, const std::optional<Priority>& priority) {
  const auto entry = hops_.find(id.chain);
  if (entry == hops_.end()) return;
  Hop& hop = entry->second;
  const Priority previous_priority = CombinePriorities(hop.request_priorities);
  hop.request_priorities.erase(id.index);
  if (!priority) hop.late_hop_handlers.erase(id.index);
  if (priority) hop.request_priorities[id.index] = *priority;
  if (hop.request_priorities.empty()) {
    hop.completions.clear();
    return FailHop(hop, {ErrorCode::kUnavailable, "cancelled"});
  }
  const Priority combined_priority = CombinePriorities(hop.request_priorities);
  if (combined_priority == previous_priority) return;
  proto::ChainMessage message;
  message.set_chain_id(hop.id);
  *message.mutable_priority() = EncodePriority(combined_priority);
  SendToSlots(hop.failure_recipients, message);
  SetHopPriority(hop, message.priority());
}

void ChainExecutor::FindLateHop(RequestId id, Callback<SlotIndex> on_found) {
  const auto entry = hops_.find(id.chain);
  if (entry == hops_.end() || !membership_.GetSlot()) return;
  Hop& hop = entry->second;
  // The requests of a crowd share one query, which only its first one repeats.
  const bool needs_query = hop.late_hop_handlers.empty() || hop.late_hop_handlers.begin()->first == id.index;
  hop.late_hop_handlers[id.index] = std::move(on_found);
  if (!hop.partial->HasLocalPieces()) return ReportLateHop(hop, *membership_.GetSlot());
  if (!needs_query) return;
  const SlotMask silent_slots = std::exchange(hop.awaited_slots, 0) & ~std::exchange(hop.waiting_slots, 0);
  if (silent_slots != 0) return ReportLateHop(hop, std::countr_zero(silent_slots));
  hop.awaited_slots = hop.partial->GetAwaitedSlots();
  proto::ChainMessage query;
  query.set_chain_id(hop.id);
  query.set_is_progress_query(true);
  SendToSlots(hop.failure_recipients, query);
}

void ChainExecutor::ReportLateHop(Hop& hop, SlotIndex slot) {
  hop.awaited_slots = 0;
  for (auto& [index, handler] : std::exchange(hop.late_hop_handlers, {}))
    loop_.Post(lifetime_.Bind([handler = std::move(handler), slot]() mutable { handler(slot); }));
}

void ChainExecutor::AnswerProgressQuery(const proto::ChainMessage& query) {
  const auto entry = hops_.find(query.chain_id());
  if (entry == hops_.end() || !entry->second.transfer) return;
  const Hop& hop = entry->second;
  proto::ChainMessage answer;
  answer.set_chain_id(hop.id);
  answer.set_is_late(!hop.partial->HasLocalPieces() || hop.sent_length < hop.partial->output_length());
  // If this node's link is at full rate, unsent output waits for the link of the downstream hop. A late answer names
  // that hop, or no slot if this node is the cause.
  const bool is_downstream_late =
      hop.partial->HasLocalPieces() && egress_.IsAtFullRate() && hop.task.downstream_slot() != query.sender_slot();
  const SlotMask late_slot = is_downstream_late ? GetSlotBit(hop.task.downstream_slot()) : 0;
  answer.set_faulty_slots(answer.is_late() ? late_slot : hop.partial->GetAwaitedSlots());
  links_.Send(query.sender_slot(), answer);
}

void ChainExecutor::SendToSlots(SlotMask slots, proto::ChainMessage& message) {
  for (SlotIndex slot = 0; membership_.GetSlot() && slot < kMaxGroupSize; ++slot) {
    if (HasSlot(slots, slot)) links_.Send(slot, message);
  }
}

void ChainExecutor::OnPeerMessage(const proto::ChainMessage& message, Buffer payload) {
  if (message.has_failure()) {
    const auto hop = hops_.find(message.chain_id());
    if (hop == hops_.end()) return;
    hop->second.failure_recipients &= ~GetSlotBit(message.sender_slot());
    // A hop that has lost its connection with this node blames this node.
    const bool is_own_slot = message.faulty_slots() == membership_.GetSlot().transform(GetSlotBit);
    return FailHop(hop->second, DecodeError(message.failure()),
                   is_own_slot ? GetSlotBit(message.sender_slot()) : message.faulty_slots(), message.is_lost());
  }
  if (message.has_priority()) {
    if (const auto hop = hops_.find(message.chain_id()); hop != hops_.end())
      SetHopPriority(hop->second, message.priority());
    return;
  }
  if (message.is_progress_query()) return AnswerProgressQuery(message);
  if (message.body_case() == proto::ChainMessage::kIsLate) {
    const auto hop = hops_.find(message.chain_id());
    if (hop == hops_.end()) return;
    if (message.is_late()) {
      const SlotMask late_slot = message.faulty_slots();
      return ReportLateHop(hop->second, late_slot != 0 ? std::countr_zero(late_slot) : message.sender_slot());
    }
    hop->second.waiting_slots |= GetSlotBit(message.sender_slot());
    hop->second.awaited_slots |= message.faulty_slots();
    return;
  }
  Hop& hop = GetOrCreateHop(message.chain_id());
  if (message.has_task() && !hop.partial) return StartForwardingHop(hop, message);
  if (!message.has_slice()) return;
  hop.received_byte_count += payload.size();
  hop.new_slices.push_back(
      {message.sender_slot(), message.slice().offset(), std::move(payload), message.slice().checksum()});
  AdvanceHop(hop);
}

void ChainExecutor::OnPeerFailure(SlotIndex slot, const Error& error) {
  for (auto next = hops_.begin(); next != hops_.end();) {
    Hop& hop = next++->second;
    // This also notifies that peer, on a new connection: after a reboot it knows nothing of the one that failed.
    if (HasSlot(hop.required_peers, slot)) FailHop(hop, error, GetSlotBit(slot));
  }
  ForgetOldPartials();
  for (SentPartial& partial : sent_partials_) {
    if (partial.downstream_slot == slot)
      SendFailure(partial.chain, std::exchange(partial.failure_recipients, 0), error, GetSlotBit(slot));
  }
}

ChainExecutor::Hop& ChainExecutor::GetOrCreateHop(ChainId id) {
  const auto [entry, is_new] = hops_.try_emplace(id);
  Hop& hop = entry->second;
  if (is_new) {
    hop.id = id;
    hop.start_time = loop_.Now();
    hop.timer = loop_.CreateTimer([this, &hop] { FailHop(hop, {ErrorCode::kUnavailable, "the chain timed out"}); });
    hop.timer->StartAfter(kScheduledChainTimeout);
  }
  return hop;
}

void ChainExecutor::StartForwardingHop(Hop& hop, const proto::ChainMessage& message) {
  const proto::HopTask& task = message.task();
  hop.failure_recipients = GetSlotBit(message.sender_slot());
  if (task.length() == 0 || task.length() > kMaxUnitLength || task.slice_length() == 0 || task.pieces().empty() ||
      (!task.coefficients().empty() && std::ssize(task.coefficients()) != task.pieces_size()) ||
      std::cmp_greater_equal(task.downstream_slot(), membership_.GetGroupConfig().slots_size())) {
    return FailHop(hop, {ErrorCode::kInvalidArgument, "invalid hop task: " + task.ShortDebugString()});
  }
  hop.required_peers = GetSlotBit(message.sender_slot()) | GetSlotBit(task.downstream_slot());
  StartHop(hop, task);
  hop.transfer.emplace(egress_,
                       EgressScheduler::TransferOptions{
                           .priority = hop.priority,
                           .flow = &links_.GetFlow(task.downstream_slot(), hop.id),
                           .max_slice_length = task.slice_length(),
                           .send_slice = [this, &hop](size_t offset, size_t length) { SendSlice(hop, offset, length); },
                       });
}

void ChainExecutor::StartHop(Hop& hop, const proto::HopTask& task) {
  hop.task = task;
  SetHopPriority(hop, task.priority());
  std::map<SlotIndex, size_t> upstream_lengths;
  for (const proto::UpstreamPartial& upstream : task.upstreams()) {
    upstream_lengths[upstream.slot()] = upstream.length();
    hop.required_peers |= GetSlotBit(upstream.slot() % kMaxGroupSize);
  }
  hop.partial = std::make_unique<PartialXor>(task.length(), task.pieces_size(), upstream_lengths);
  if (task.pieces().empty()) return;
  store_.LoadReplica(ReplicaId{task.replica_id()}, hop.lifetime.Bind([this, &hop](Result<ReplicaHandle> replica) {
    if (!replica) return FailLocalRead(hop, replica.error(), std::nullopt);
    ReadLocalPieces(hop, *replica);
  }));
}

proto::HopPriority ChainExecutor::EncodePriority(const Priority& priority) const {
  proto::HopPriority message;
  message.set_work_class(std::to_underlying(priority.work_class));
  message.set_time_to_deadline_us((priority.deadline - kPartialLeadTime - loop_.Now()).count());
  message.set_admission_unix_us(priority.admission_time);
  return message;
}

void ChainExecutor::SetHopPriority(Hop& hop, const proto::HopPriority& priority) {
  hop.priority = {std::min(static_cast<WorkClass>(priority.work_class()), WorkClass::kIdle),
                  loop_.Now() + Duration(priority.time_to_deadline_us()), priority.admission_unix_us()};
  // Requests that join a shared chain must not keep it alive for good.
  const Duration timeout = GetHopTimeout(hop.priority.work_class);
  hop.expiry_time = std::max(hop.start_time + timeout, std::min(hop.expiry_time, loop_.Now() + timeout));
  hop.timer->StartAt(hop.expiry_time);
  for (const DiskScheduler::OperationId read : hop.reads) disk_scheduler_.SetPriority(read, hop.priority);
  if (hop.transfer) hop.transfer->SetPriority(hop.priority);
}

void ChainExecutor::ReadLocalPieces(Hop& hop, const ReplicaHandle& replica) {
  const UnitIndex first_unplayed_unit = hop.task.first_unplayed_unit();
  for (int index = 0; index < hop.task.pieces_size(); ++index) {
    const uint64_t code = hop.task.pieces(index);
    const FieldElement coefficient = hop.task.coefficients().empty() ? 1 : hop.task.coefficients()[index];
    const PieceId piece = PieceId::Decode(code);
    if (!replica->map.IsValidPiece(piece)) {
      return FailHop(hop, {ErrorCode::kInvalidArgument, fmt::format("the replica has no piece {}", code)});
    }
    const auto part = FindBatchPart(hop.task, GetPieceStripe(replica->map, piece));
    if (!part && !hop.task.batch_parts().empty()) {
      return FailHop(hop, {ErrorCode::kInvalidArgument, fmt::format("the batch has no part for piece {}", code)});
    }
    const bool is_needed_again = first_unplayed_unit > 0 && !piece.is_parity() && piece.index >= first_unplayed_unit;
    const auto add_piece = [this, &hop, piece, part, coefficient](Result<ChecksummedBuffer> data) {
      if (!data) return FailLocalRead(hop, data.error(), piece);
      if (part) {
        const ByteSpan bytes = data->buffer.span();
        hop.partial->AddLocalPieceAt(part->offset, bytes.first(std::min(bytes.size(), part->length)), coefficient);
      } else {
        hop.partial->AddLocalPiece(std::exchange(*data, {}), coefficient);
      }
      AdvanceHop(hop);
    };
    hop.reads.push_back(piece_reader_.Read({replica, piece, hop.priority, is_needed_again}, hop.lifetime, add_piece));
  }
}

void ChainExecutor::AdvanceHop(Hop& hop) {
  if (!hop.partial) return;
  for (PartialSlice& slice : std::exchange(hop.new_slices, {})) {
    if (const auto added = hop.partial->AddUpstreamSlice(std::move(slice)); !added) return FailHop(hop, added.error());
  }
  const ByteSpan new_output = hop.partial->Advance();
  if (new_output.empty()) return;
  if (hop.transfer) return hop.transfer->AddBytes(new_output.size());

  hop.output_checksum = ComputeChecksum(new_output, hop.output_checksum);
  if (!hop.partial->IsComplete()) return;
  if (hop.output_checksum != hop.partial->GetExpectedChecksum()) {
    return FailHop(hop, {ErrorCode::kUnavailable, "a partial XOR was corrupted in transit"});
  }
  completed_chains_.Increment();
  chain_seconds_.Increment(ToSeconds(loop_.Now() - hop.start_time));
  FinishHop(hop, {ChecksummedBuffer{hop.partial->output(), hop.output_checksum}});
}

void ChainExecutor::SendSlice(Hop& hop, size_t offset, size_t length) {
  hop.sent_length = offset + length;
  const bool is_last = hop.sent_length == hop.task.length();
  proto::ChainMessage message;
  message.set_chain_id(hop.id);
  message.mutable_slice()->set_offset(offset);
  if (is_last) message.mutable_slice()->set_checksum(hop.partial->GetExpectedChecksum());
  links_.Send(hop.task.downstream_slot(), message, hop.partial->output().Slice(offset, length));
  if (!is_last) return;
  ForgetOldPartials();
  sent_partials_.push_back({hop.id, hop.task.downstream_slot(), hop.failure_recipients, loop_.Now()});
  FinishHop(hop, {});
}

void ChainExecutor::ForgetOldPartials() {
  const TimePoint oldest_time = loop_.Now() - kSentPartialMemory;
  while (!sent_partials_.empty() && sent_partials_.front().time < oldest_time) sent_partials_.pop_front();
}

void ChainExecutor::SendFailure(ChainId id, SlotMask recipients, const Error& error, SlotMask faulty_slots,
                                bool is_lost) {
  proto::ChainMessage message;
  message.set_is_lost(is_lost);
  message.set_faulty_slots(faulty_slots);
  message.set_chain_id(id);
  EncodeError(error, *message.mutable_failure());
  SendToSlots(recipients, message);
}

void ChainExecutor::FailHop(Hop& hop, const Error& error, SlotMask faulty_slots, bool is_lost) {
  SendFailure(hop.id, hop.failure_recipients, error, faulty_slots, is_lost);
  if (!hop.completions.empty()) failed_chains_.Increment();
  FinishHop(hop, {std::unexpected(error), faulty_slots, is_lost});
}

void ChainExecutor::FailLocalRead(Hop& hop, const Error& error, std::optional<PieceId> piece) {
  FailHop(hop, error, membership_.GetSlot().transform(GetSlotBit).value_or(0),
          store_.IsLost(ReplicaId{hop.task.replica_id()}, piece));
}

void ChainExecutor::FinishHop(Hop& hop, const Outcome& outcome) {
  if (hop.partial) {
    const double ingress_ratio = static_cast<double>(hop.received_byte_count) / hop.task.length();
    max_ingress_ratio_.Set(std::max(max_ingress_ratio_.Value(), ingress_ratio));
  }
  const auto shareable = shareable_chains_.find(hop.result_key);
  if (shareable != shareable_chains_.end() && shareable->second == hop.id) shareable_chains_.erase(shareable);
  for (auto& completion : hop.completions) {
    loop_.Post(lifetime_.Bind(
        [completion = std::move(completion), outcome = outcome]() mutable { completion(std::move(outcome)); }));
  }
  for (const DiskScheduler::OperationId read : hop.reads) disk_scheduler_.Cancel(read);
  hops_.erase(ChainId{hop.id});
}

}  // namespace stripecast
