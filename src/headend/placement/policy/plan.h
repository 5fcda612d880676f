#pragma once

#include <algorithm>
#include <vector>

#include "erasure/replica_size.h"
#include "headend/placement/policy/demand_policy.h"
#include "headend/placement/policy/load_forecast.h"

namespace stripecast {

// The steps of PlanForDemand and the state that they share.

// Below this forecast utilization, a group gets no help.
constexpr double kBusyUtilization = 0.6;

// Titles come before additions. These are shares of a group's disks that are unused.
constexpr double kIdleReclamationShare = 0.25;  // Below it, the additions without demand are withdrawn.
constexpr double kMinAdditionShare = 0.03;      // Only a preparation adds anything below it.
constexpr double kMinUnusedShare = 0.02;        // Below it, those with demand are withdrawn too.

// An addition that did not fit in the budget. Values are in saved bits per second for each byte.
struct BlockedAddition {
  double value = 0;
  uint64_t byte_count = 0;
};

inline uint64_t GetReplicaBytes(const RenditionSnapshot& rendition, uint32_t mirror_level) {
  return rendition.data_bytes + rendition.parity_bytes +
         SumMirrorBytes(rendition.mirror_layer_bytes, rendition.parity_bytes, mirror_level);
}

// Returns the bytes of the layers above `low_level`, up to `high_level`.
inline uint64_t GetLayerBytes(const RenditionSnapshot& rendition, uint32_t low_level, uint32_t high_level) {
  return GetReplicaBytes(rendition, std::max(low_level, high_level)) - GetReplicaBytes(rendition, low_level);
}

struct Plan {
  [[nodiscard]] double GetBudgetBytes() const {
    return settings.max_storage_overhead * static_cast<double>(snapshot.title_bytes);
  }
  [[nodiscard]] double GetUnspentBytes() const { return GetBudgetBytes() - static_cast<double>(snapshot.stored_bytes); }
  // Returns the part of the budget that is for extra replicas and mirror layers.
  [[nodiscard]] double GetAdditionBytes() const {
    return std::max(0.0, GetBudgetBytes() - static_cast<double>(snapshot.base_bytes));
  }
  // Returns what is kept free for a sudden demand, because reclaiming takes as long as the streams that pin the data.
  [[nodiscard]] double GetReserveBytes() const { return 0.04 * GetAdditionBytes(); }

  void SpendBytes(GroupIndex group, uint64_t byte_count) {
    snapshot.groups[group].writable_bytes -= byte_count;
    snapshot.stored_bytes += byte_count;
  }
  void AddAction(PolicyAction::Kind kind, const RenditionSnapshot& rendition, const ReplicaSnapshot& replica) {
    actions.push_back({kind, rendition.title_id, rendition.rendition, replica.group, replica.mirror_level});
  }
  void AddCopy(RenditionSnapshot& rendition, const ReplicaSnapshot& replica) {
    rendition.replicas.emplace_back(replica).is_copying = true;
    ++snapshot.groups[replica.group].active_copy_count;
    SpendBytes(replica.group, GetReplicaBytes(rendition, replica.mirror_level));
    AddAction(PolicyAction::Kind::kCopy, rendition, replica);
  }

  PolicySettings settings;
  // Reflects the additions in `actions`.
  DemandSnapshot snapshot;
  LoadForecast forecast;
  std::vector<BlockedAddition> blocked_additions;
  std::vector<PolicyAction> actions;
};

// Returns the value of an extra replica that serves `bitrate`, on the scale of the values of mirror layers.
inline double GetReplicaValue(double bitrate, uint64_t byte_count) {
  constexpr double kEquivalentCostSaving = 0.2;
  return bitrate * kEquivalentCostSaving / static_cast<double>(byte_count);
}

// Returns whether viewers of `rendition` are refused while `replica` makes most of the `utilization` of its group.
inline bool HasRefusedCrowd(const DemandSnapshot& snapshot, const RenditionSnapshot& rendition,
                            const ReplicaSnapshot& replica, double utilization) {
  constexpr double kMinRefusedShare = 0.002;  // Of the group's capacity.
  double refused_bitrate = rendition.demand;
  for (const ReplicaSnapshot& other : rendition.replicas) refused_bitrate -= other.admitted_bitrate;
  const double capacity = snapshot.groups[replica.group].capacity;
  return refused_bitrate > kMinRefusedShare * capacity &&
         replica.admitted_bitrate * GetReplicaCost(snapshot, replica) > utilization * capacity / 2;
}

PreparationStatus PlanPreparation(Plan& plan, const Preparation& preparation);
void PlanCopies(Plan& plan);
void PlanMirrors(Plan& plan);
void PlanSpaceReclamation(Plan& plan);
void PlanReclamation(Plan& plan);

}  // namespace stripecast
