#include "node/push/crowd_spread.h"

#include <algorithm>
#include <array>

#include "erasure/reconstruction_plan.h"

namespace stripecast {
namespace {

constexpr Duration kMinSpread = 100ms;
constexpr double kSpreadGrowth = 1.15;
constexpr Duration kBinDuration = 50ms;
// Streams that are further from a phase do not affect it.
constexpr Duration kMaxDistance = 120s;

// The slots that send a unit: the one that stores it, and then those that send its reconstruction.
using Senders = std::array<SlotIndex, 1 + kMaxParityCount>;

// The fluid queue of one node, in seconds of its work.
struct NodeQueue {
  double growth_rate = 0;
  double backlog_s = 0;
  Duration update_time{};
};

// Each unit loads its sender evenly for `spread`, from when the first stream needs it.
bool FitsBacklog(const ReplicaLayout& replica, const CrowdLoad& load, std::span<const Senders> senders,
                 SlotMask failed_slots, Duration spread) {
  const Timeline& timeline = replica.manifest.timeline;
  const double share_per_byte = static_cast<double>(load.stream_count) / load.node_bytes_per_second / ToSeconds(spread);
  std::vector<NodeQueue> queues(replica.map.scheme.group_size(), {.growth_rate = -load.available_share});
  const auto change_load = [&](UnitIndex unit, Duration time, double sign) {
    const auto has_failed = [failed_slots](SlotIndex slot) { return HasSlot(failed_slots, slot); };
    NodeQueue& queue = queues[*std::ranges::find_if_not(senders[unit - load.first_unit], has_failed)];
    const Duration elapsed = time - std::exchange(queue.update_time, time);
    queue.backlog_s = std::max(0.0, queue.backlog_s + (queue.growth_rate * ToSeconds(elapsed)));
    queue.growth_rate += sign * share_per_byte * replica.manifest.unit_lengths[unit];
    return queue.backlog_s <= ToSeconds(load.max_backlog);
  };
  UnitIndex next_unit = load.first_unit;
  for (UnitIndex unit = load.first_unit; unit < timeline.unit_count(); ++unit) {
    const Duration end_time = timeline.GetStartTime(unit) + spread;
    for (; next_unit < timeline.unit_count() && timeline.GetStartTime(next_unit) < end_time; ++next_unit) {
      if (!change_load(next_unit, timeline.GetStartTime(next_unit), 1)) return false;
    }
    if (!change_load(unit, end_time, -1)) return false;
  }
  return true;
}

}  // namespace

Duration ComputeCrowdSpread(const ReplicaLayout& replica, const CrowdLoad& load, Duration max_spread) {
  const StripeMap& map = replica.map;
  std::vector<Senders> senders;
  for (UnitIndex unit = load.first_unit; unit < map.unit_count; ++unit) {
    senders.push_back({map.GetSlot(PieceId::ForUnit(unit))});
    std::ranges::copy(ListAlternateSenders(map, unit), senders.back().begin() + 1);
  }
  const std::vector<SlotMask> fault_sets = map.scheme.ListFaultSets(load.fault_count);
  for (Duration spread = kMinSpread; spread < max_spread; spread = FromSeconds(kSpreadGrowth * ToSeconds(spread))) {
    const auto fits = [&](SlotMask failed_slots) { return FitsBacklog(replica, load, senders, failed_slots, spread); };
    if (std::ranges::all_of(fault_sets, fits)) return spread;
  }
  return std::max(max_spread, kMinSpread);
}

Duration FindConformingDelay(std::span<const Duration> phase_offsets, double streams_per_second, double burst_count,
                             Duration max_delay) {
  constexpr size_t kOwnBin = kMaxDistance / kBinDuration;
  const size_t end_bin = kOwnBin + static_cast<size_t>(max_delay / kBinDuration);
  std::vector<double> counts(end_bin + kOwnBin + 1);
  for (const Duration offset : phase_offsets) {
    const int64_t bin = (offset + kMaxDistance + (kBinDuration / 2)) / kBinDuration;
    if (bin >= 0 && bin < std::ssize(counts)) ++counts[bin];
  }
  // The most by which any range of bins that starts with a given bin, or ends before it, exceeds its tokens.
  const double tokens_per_bin = streams_per_second * ToSeconds(kBinDuration);
  std::vector<double> later_excesses(counts.size() + 1);
  for (size_t bin = counts.size(); bin-- > kOwnBin;) {
    later_excesses[bin] = counts[bin] + std::max(0.0, later_excesses[bin + 1] - tokens_per_bin);
  }
  double earlier_excess = 0;
  for (size_t bin = 0; bin < end_bin; ++bin) {
    if (bin >= kOwnBin && earlier_excess + later_excesses[bin] + 1 <= burst_count + tokens_per_bin) {
      return static_cast<int64_t>(bin - kOwnBin) * kBinDuration;
    }
    earlier_excess = std::max(0.0, earlier_excess + counts[bin] - tokens_per_bin);
  }
  return max_delay;
}

}  // namespace stripecast
