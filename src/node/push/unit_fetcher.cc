#include "node/push/unit_fetcher.h"

#include "erasure/reconstruction_plan.h"

namespace stripecast {
namespace {

// A reconstruction joins the fetch from a peer after this time, but not while the unit has more than kMaxPeerSlack: a
// busy peer serves the earlier deadlines first.
constexpr Duration kMinPeerTimeout = 400ms;
constexpr Duration kMaxPeerSlack = 2500ms;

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
  for (const auto& request : {peer_request_, chain_request_}) {
    if (request) context_.data_path.chain_executor().SetPriority(*request, priorities.chain);
  }
}

bool UnitFetcher::IsLost() const { return context_.store.IsLost(source_.replica->id, PieceId::ForUnit(source_.unit)); }

void UnitFetcher::ReadLocally() {
  read_id_ = context_.data_path.piece_reader().Read({source_.replica, PieceId::ForUnit(source_.unit), priorities_.read},
                                                    lifetime_, [this](Result<ChecksummedBuffer> data) {
                                                      context_.health_monitor.RecordRead(
                                                          source_.replica->id, source_.unit, /*has_failed=*/!data);
                                                      data ? Finish(std::move(data->buffer), {}) : Reconstruct();
                                                    });
}

void UnitFetcher::FetchFromPeer() {
  if (TakeKeptUnit({})) return;
  peer_request_ = StartChain({{PieceId::ForUnit(source_.unit)}}, [this](ChainExecutor::Outcome outcome) {
    peer_request_.reset();
    peer_timer_.reset();
    if (!TryFinishChain(outcome, {}) && !chain_request_) Reconstruct();
  });
  EventLoop& loop = context_.node.runtime.loop;
  peer_timer_ = loop.CreateTimer([this] { Reconstruct(); });
  const bool has_deadline = priorities_.chain.work_class == WorkClass::kScheduled;
  peer_timer_->StartAt(
      std::max(loop.Now() + kMinPeerTimeout, has_deadline ? priorities_.chain.deadline - kMaxPeerSlack : loop.Now()));
}

void UnitFetcher::Reconstruct() {
  const ReplicaLayout& replica = *source_.replica;
  UnitReconstruction plan;
  const auto plan_chain = [&](SlotMask avoided_slots) {
    plan = PlanUnitReconstruction(replica.map, {source_.unit, source_.mirror_level, avoided_slots,
                                                source_.prefix_length, source_.q_prefix_length});
    return GetInputSlots(replica.map, plan.terms);
  };
  // This node is the last hop in any case.
  const SlotMask own_slot = GetSlotBit(replica.key.slot);
  const SlotMask suspected_slots = context_.membership.GetSuspectedSlots() & ~own_slot;
  if (!input_selector_.PlanAttempt(source_.avoided_slots & ~own_slot, suspected_slots, plan_chain)) {
    if (!peer_request_) Finish(std::unexpected(input_selector_.error()), {});
    return;
  }

  const PrefixWeights weights{.prefix_length = plan.prefix_coefficient == 0 ? 0 : source_.prefix_length,
                              .q_prefix_length = plan.q_prefix_coefficient == 0 ? 0 : source_.q_prefix_length,
                              .prefix_coefficient = plan.prefix_coefficient,
                              .q_prefix_coefficient = plan.q_prefix_coefficient};
  if (TakeKeptUnit(weights)) return;
  chain_request_ = StartChain(std::move(plan.terms), [this, weights](ChainExecutor::Outcome outcome) {
    chain_request_.reset();
    if (TryFinishChain(outcome, weights)) return;
    // Mirror layers only save traffic: the stripe itself may still be whole.
    if (outcome.data.error().code == ErrorCode::kDataLoss && source_.mirror_level > 0) {
      source_.mirror_level = 0;
    } else {
      input_selector_.RecordFailure(outcome.data.error(), outcome.faulty_slots);
    }
    Reconstruct();
  });
}

bool UnitFetcher::TakeKeptUnit(const PrefixWeights& weights) {
  const Buffer kept = context_.reconstructions.FindUnit({source_.replica->id, source_.unit, weights});
  if (kept.empty()) return false;
  context_.node.runtime.loop.Post(lifetime_.Bind([this, kept, weights] { Finish(kept, weights); }));
  return true;
}

ChainExecutor::RequestId UnitFetcher::StartChain(std::vector<Term> terms, Callback<ChainExecutor::Outcome> done) {
  return context_.data_path.chain_executor().ComputeSum({.replica = source_.replica,
                                                         .terms = std::move(terms),
                                                         .length = source_.replica->manifest.unit_lengths[source_.unit],
                                                         .priority = priorities_.chain,
                                                         .first_unplayed_unit = source_.unit + 1,
                                                         .is_collector = source_.is_collector},
                                                        lifetime_.Bind(std::move(done)));
}

bool UnitFetcher::TryFinishChain(ChainExecutor::Outcome& outcome, const PrefixWeights& weights) {
  // A viewer that removes a prefix verifies the unit itself.
  if (outcome.data && weights == PrefixWeights() &&
      outcome.data->checksum != source_.replica->manifest.unit_checksums[source_.unit]) {
    outcome.data = MakeError(ErrorCode::kUnavailable, "unit {} was reconstructed with a wrong checksum", source_.unit);
  }
  if (!outcome.data) return false;
  context_.reconstructions.OfferUnit({source_.replica->id, source_.unit, weights}, outcome.data->buffer);
  Finish(outcome.data->buffer, weights);
  return true;
}

void UnitFetcher::Finish(Result<Buffer> data, const PrefixWeights& weights) {
  Cancel();
  data_ = data.value_or(Buffer());
  weights_ = weights;
  std::exchange(on_done_, nullptr)(data ? Result<>() : ForwardError(data));
}

void UnitFetcher::Cancel() {
  lifetime_.Reset();
  if (peer_timer_) peer_timer_->Cancel();
  if (read_id_ != 0) context_.data_path.disk_scheduler().Cancel(std::exchange(read_id_, 0));
  for (auto* request : {&peer_request_, &chain_request_}) {
    if (*request) context_.data_path.chain_executor().CancelRequest(*std::exchange(*request, std::nullopt));
  }
}

}  // namespace stripecast
