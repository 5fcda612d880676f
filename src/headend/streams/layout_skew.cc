#include "headend/streams/layout_skew.h"

#include <algorithm>
#include <cmath>

#include "layout/reconstruction_plan.h"

namespace stripecast {
namespace {

// Longer titles are nearly even, and counting their transfers would delay an admission by milliseconds.
constexpr StripeIndex kMaxCountedStripes = 64;
constexpr double kLengthDeviationCount = 2;

// Returns the transfers of each slot for each unit played, at `failed_slot * group_size + slot`.
std::vector<double> CountTransferShares(const StripeMap& map, const StreamProfile& profile) {
  const size_t group_size = map.group_size;
  std::vector<double> shares(group_size * group_size);
  for (UnitIndex unit = 0; unit < map.unit_count; ++unit) {
    const SlotIndex unit_slot = map.GetSlot(PieceId::ForUnit(unit));
    SlotMask chain_slots = 0;
    for (const PieceId piece : PlanViewerReconstruction(map, profile.mirror_level, unit, profile.viewer_xor)) {
      chain_slots |= GetSlotBit(map.GetSlot(piece));
    }
    for (SlotIndex slot = 0; slot < group_size; ++slot) {
      if (slot != unit_slot) shares[(slot * group_size) + unit_slot] += 1.0 / map.unit_count;
      if (HasSlot(chain_slots, slot)) shares[(unit_slot * group_size) + slot] += 1.0 / map.unit_count;
    }
  }
  return shares;
}

}  // namespace

void LayoutSkew::AddStream(ReplicaId replica, const StripeMap& map, const StreamProfile& profile,
                           const StreamLoad& load, int sign) {
  ReplicaState& state = replicas_[replica];
  const double survivor_count = map.group_size - 1;
  if (map.GetStripeCount() > kMaxCountedStripes) {
    even_link_rate_ += sign * load.link_rate / survivor_count;
  } else {
    std::vector<double>& shares = state.transfer_shares[{profile.mirror_level, profile.viewer_xor}];
    if (shares.empty()) shares = CountTransferShares(map, profile);
    for (size_t index = 0; index < shares.size(); ++index)
      link_rates_[index] += sign * load.played_rate * shares[index];
  }

  // A slot has unit_count / survivor_count units, each with survivor_count times the variance of a stripe's mean.
  variance_ -= state.deviation * state.deviation;
  state.deviation += sign * std::sqrt(load.stripe_variance / map.unit_count) * load.link_rate / load.played_rate;
  variance_ += state.deviation * state.deviation;
  state.stream_count += sign;
  if (state.stream_count == 0) replicas_.erase(replica);
}

double LayoutSkew::GetMaxLinkRate() const {
  return std::ranges::max(link_rates_) + even_link_rate_ +
         (kLengthDeviationCount * std::sqrt(std::max(variance_, 0.0)));
}

}  // namespace stripecast
