#include "node/push/unit_fetcher.h"

#include "erasure/reconstruction_plan.h"

namespace stripecast {
namespace {

constexpr Duration kProgressCheckInterval = 300ms;
// A busy node serves the earlier deadlines first, so a unit with more slack than this is not late. Nodes keep the first
// for all scheduled units. The second leaves time for a chain and its own bypass.
constexpr Duration kMaxHopSlack = 1500ms;
constexpr Duration kMaxPeerSlack = 2500ms;
// The first hop that answers may only be busy.
constexpr int kMaxBypassCount = 2;

}  // namespace

UnitFetcher::UnitFetcher(const DeliveryContext& context, Source source, const Priorities& priorities,
                         Completion<> on_done)
    : context_(context), source_(std::move(source)), priorities_(priorities), on_done_(std::move(on_done)) {
  if (source_.is_reconstructed) {
    Reconstruct();
  } else if (source_.replica->map.GetSlot(PieceId::ForUnit(source_.unit)) == source_.replica->key.slot) {
    ReadLocally();
  } else {
    FetchFromPeer();
  }
}

void UnitFetcher::SetPriorities(const Priorities& priorities) {
  priorities_ = priorities;
  context_.data_path.disk_scheduler().SetPriority(read_id_, priorities.read);
  for (const ChainExecutor::RequestId chain : chains_)
    context_.data_path.chain_executor().SetPriority(chain, priorities.chain);
}

bool UnitFetcher::IsLost() const {
  return is_lost_on_peer_ || context_.store.IsLost(source_.replica->id, PieceId::ForUnit(source_.unit));
}

void UnitFetcher::ReadLocally() {
  read_id_ = context_.data_path.piece_reader().Read(
      {source_.replica, PieceId::ForUnit(source_.unit), priorities_.read}, lifetime_,
      [this](Result<ChecksummedBuffer> data) {
        // A failed read-through is no fault of this node's disk.
        if (data || context_.store.FindPartialReplica(source_.replica->id) == nullptr)
          context_.health_monitor.RecordRead(source_.replica->id, source_.unit, /*has_failed=*/!data);
        data ? Finish(std::move(data->buffer), {}) : Reconstruct();
      });
}

void UnitFetcher::FetchFromPeer() {
  awaits_peer_ = true;
  StartChain({{PieceId::ForUnit(source_.unit)}}, {});
}

bool UnitFetcher::TryReconstruct(SlotMask distrusted_slots, bool is_bypass) {
  const ReplicaLayout& replica = *source_.replica;
  UnitReconstruction plan;
  const auto plan_chain = [&](SlotMask avoided_slots) {
    plan = PlanUnitReconstruction(replica.map, {source_.unit, source_.mirror_level, avoided_slots,
                                                source_.prefix_length, source_.q_prefix_length});
    return GetInputSlots(replica.map, plan.terms);
  };
  // This node is the last hop in any case.
  const SlotMask suspected_slots = context_.membership.GetSuspectedSlots() & ~GetSlotBit(replica.key.slot);
  if (!input_selector_.PlanAttempt(distrusted_slots, suspected_slots, plan_chain)) return false;
  if (is_bypass && (GetInputSlots(replica.map, plan.terms) & distrusted_slots) != 0) return false;
  awaits_peer_ = false;
  StartChain(std::move(plan.terms), {.prefix_length = plan.prefix_coefficient == 0 ? 0 : source_.prefix_length,
                                     .q_prefix_length = plan.q_prefix_coefficient == 0 ? 0 : source_.q_prefix_length,
                                     .prefix_coefficient = plan.prefix_coefficient,
                                     .q_prefix_coefficient = plan.q_prefix_coefficient});
  return true;
}

void UnitFetcher::Reconstruct() {
  const SlotMask avoided_slots = source_.avoided_slots & ~GetSlotBit(source_.replica->key.slot);
  if (!TryReconstruct(avoided_slots, /*is_bypass=*/false) && chains_.empty())
    Finish(std::unexpected(input_selector_.error()), {});
}

void UnitFetcher::StartChain(std::vector<Term> terms, const PrefixWeights& weights) {
  const ReplicaLayout& replica = *source_.replica;
  if (const Buffer kept = context_.reconstructions.FindUnit({replica.id, source_.unit, weights}); !kept.empty())
    return context_.node.runtime.loop.Post(lifetime_.Bind([this, kept, weights] { Finish(kept, weights); }));
  const auto chain = chains_.emplace(chains_.end());
  *chain = context_.data_path.chain_executor().ComputeSum(
      {.replica = source_.replica,
       .terms = std::move(terms),
       .length = replica.manifest.unit_lengths[source_.unit],
       .priority = priorities_.chain,
       .first_unplayed_unit = source_.unit + 1,
       .is_collector = source_.is_collector},
      lifetime_.Bind([this, chain, weights](ChainExecutor::Outcome outcome) {
        chains_.erase(chain);
        HandleOutcome(std::move(outcome), weights);
      }));
  WatchChain();
}

void UnitFetcher::HandleOutcome(ChainExecutor::Outcome outcome, const PrefixWeights& weights) {
  const ReplicaLayout& replica = *source_.replica;
  // A viewer that removes a prefix verifies the unit itself.
  if (outcome.data && weights == PrefixWeights() &&
      outcome.data->checksum != replica.manifest.unit_checksums[source_.unit]) {
    outcome.data = MakeError(ErrorCode::kUnavailable, "unit {} was reconstructed with a wrong checksum", source_.unit);
  }
  if (outcome.data) {
    context_.reconstructions.OfferUnit({replica.id, source_.unit, weights}, outcome.data->buffer);
    return Finish(outcome.data->buffer, weights);
  }
  if (outcome.faulty_slots == GetSlotBit(replica.map.GetSlot(PieceId::ForUnit(source_.unit))))
    is_lost_on_peer_ = outcome.is_lost;
  if (!chains_.empty()) return;
  if (awaits_peer_) return Reconstruct();
  // Mirror layers only save traffic: the stripe itself may still be whole.
  if (outcome.data.error().code == ErrorCode::kDataLoss && source_.mirror_level > 0) {
    source_.mirror_level = 0;
  } else {
    input_selector_.RecordFailure(outcome.data.error(), outcome.faulty_slots);
  }
  Reconstruct();
}

void UnitFetcher::WatchChain() {
  if (!awaits_peer_ && (!source_.replica->map.scheme.HasQParity() || bypass_count_ == kMaxBypassCount)) return;
  if (!progress_timer_) progress_timer_ = context_.node.runtime.loop.CreateTimer([this] { CheckProgress(); });
  progress_timer_->StartAfter(kProgressCheckInterval);
}

void UnitFetcher::CheckProgress() {
  if (chains_.empty()) return;
  WatchChain();
  const bool has_deadline = priorities_.read.work_class == WorkClass::kScheduled;
  const Duration slack = priorities_.read.deadline - context_.node.runtime.loop.Now();
  if (awaits_peer_) {
    if (!has_deadline || slack < kMaxPeerSlack) Reconstruct();
    return;
  }
  // A second chain would only add to the load of a group that is late, or whose parities are both in use.
  const StripeMap& map = source_.replica->map;
  const SlotMask faulty_slots =
      context_.membership.GetSuspectedSlots() | GetSlotBit(map.GetSlot(PieceId::ForUnit(source_.unit)));
  if (!has_deadline || slack > kMaxHopSlack || bypass_count_ == kMaxBypassCount ||
      context_.load_monitor.group_load().is_late || map.scheme.CountTolerableFaults(faulty_slots) == 0) {
    return;
  }
  context_.data_path.chain_executor().FindLateHop(chains_.back(),
                                                  lifetime_.Bind([this](SlotIndex slot) { BypassSlot(slot); }));
}

void UnitFetcher::BypassSlot(SlotIndex slot) {
  ++bypass_count_;
  TryReconstruct(GetSlotBit(slot), /*is_bypass=*/true);
}

void UnitFetcher::Finish(Result<Buffer> data, const PrefixWeights& weights) {
  Cancel();
  data_ = data.value_or(Buffer());
  weights_ = weights;
  std::exchange(on_done_, nullptr)(data ? Result<>() : ForwardError(data));
}

void UnitFetcher::Cancel() {
  lifetime_.Reset();
  if (progress_timer_) progress_timer_->Cancel();
  if (read_id_ != 0) context_.data_path.disk_scheduler().Cancel(std::exchange(read_id_, 0));
  for (const ChainExecutor::RequestId chain : std::exchange(chains_, {}))
    context_.data_path.chain_executor().CancelRequest(chain);
}

}  // namespace stripecast
