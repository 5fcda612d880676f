#include <algorithm>
#include <queue>

#include "headend/placement/policy/plan.h"

namespace stripecast {
namespace {

constexpr uint32_t kMaxActiveMirrorsPerGroup = 16;
constexpr size_t kMaxBlockedAdditions = 64;
// The whole budget is released when a group's current demand, priced without mirrors, reaches this utilization.
constexpr double kFullBudgetUtilization = 1.3;
// A layer that saves this share of a group's capacity may use the reserve and the unreleased budget.
constexpr double kMajorSaving = 0.002;
// A group that refuses viewers below this utilization is limited by its busiest link.
constexpr double kMaxSkewedUtilization = 0.9;

// The next layers of one replica.
struct Upgrade {
  auto operator<=>(const Upgrade&) const = default;

  double value = 0;
  size_t rendition_index = 0;
  size_t replica_index = 0;
  uint32_t mirror_level = 0;
  uint64_t byte_count = 0;
};

// Returns each group's forecast utilization as if there were no mirrors.
std::vector<double> GetUnmirroredUtilizations(DemandSnapshot snapshot) {
  for (GroupSnapshot& group : snapshot.groups) group.level_costs.resize(1);
  return ForecastLoad(snapshot).utilizations;
}

class MirrorPlanner {
 public:
  explicit MirrorPlanner(Plan& plan) : plan_(plan), snapshot_(plan.snapshot) {
    const std::vector<double> utilizations = GetUnmirroredUtilizations(snapshot_);
    const double released_share = std::ranges::max(utilizations) / snapshot_.growth_factor / kFullBudgetUtilization;
    withheld_bytes_ = std::max(plan.GetReserveBytes(), (1 - released_share) * plan.GetAdditionBytes());
    for (size_t index = 0; index < snapshot_.renditions.size(); ++index) {
      const auto& replicas = snapshot_.renditions[index].replicas;
      for (size_t i = 0; i < replicas.size(); ++i) {
        if (!replicas[i].is_busy && utilizations[replicas[i].group] > kBusyUtilization) QueueUpgrade(index, i);
      }
    }
  }

  void AddLayers() {
    while (!upgrades_.empty() && plan_.blocked_additions.size() < kMaxBlockedAdditions) {
      const Upgrade upgrade = upgrades_.top();
      upgrades_.pop();
      TryUpgrade(upgrade);
    }
    for (const auto& [rendition_index, replica_index] : upgraded_replicas_) {
      const RenditionSnapshot& rendition = snapshot_.renditions[rendition_index];
      plan_.AddAction(PolicyAction::Kind::kAddLayers, rendition, rendition.replicas[replica_index]);
    }
  }

 private:
  void QueueUpgrade(size_t rendition_index, size_t replica_index) {
    const RenditionSnapshot& rendition = snapshot_.renditions[rendition_index];
    const ReplicaSnapshot& replica = rendition.replicas[replica_index];
    const std::vector<double>& costs = snapshot_.groups[replica.group].level_costs;
    const auto max_level = static_cast<uint32_t>(costs.size() - 1);
    if (replica.mirror_level >= max_level || rendition.demand <= 0) return;
    // Layers would take the source's idle links from the copies, which admit far more of the crowd.
    if (std::ranges::any_of(rendition.replicas, &ReplicaSnapshot::is_copying) &&
        HasRefusedCrowd(snapshot_, rendition, replica, current_utilizations_[replica.group])) {
      return;
    }
    const uint32_t level = plan_.settings.has_full_mirrors_only ? max_level : replica.mirror_level + 1;
    const uint64_t byte_count = GetLayerBytes(rendition, replica.mirror_level, level);
    const double bitrate = rendition.demand / static_cast<double>(rendition.replicas.size());
    const double value = bitrate * (costs[replica.mirror_level] - costs[level]) / static_cast<double>(byte_count);
    upgrades_.push({value, rendition_index, replica_index, level, byte_count});
  }

  // A short title with most of a group's viewers fills the busiest link long before the group, and each layer relieves
  // that link. Such a replica may exceed the budget, by one upgrade for each plan, while its viewers are refused.
  [[nodiscard]] bool PreventsRefusals(const RenditionSnapshot& rendition, const ReplicaSnapshot& replica) const {
    const double utilization = current_utilizations_[replica.group];
    return !replica.is_busy && utilization < kMaxSkewedUtilization &&
           HasRefusedCrowd(snapshot_, rendition, replica, utilization);
  }

  void TryUpgrade(const Upgrade& upgrade) {
    ReplicaSnapshot& replica = snapshot_.renditions[upgrade.rendition_index].replicas[upgrade.replica_index];
    GroupSnapshot& group = snapshot_.groups[replica.group];
    if (upgrade.byte_count > group.writable_bytes) return;
    const auto byte_count = static_cast<double>(upgrade.byte_count);
    const bool is_major = upgrade.value * byte_count >= kMajorSaving * group.capacity;
    if (byte_count > plan_.GetUnspentBytes() - (is_major ? 0 : withheld_bytes_) &&
        !PreventsRefusals(snapshot_.renditions[upgrade.rendition_index], replica)) {
      plan_.blocked_additions.push_back({upgrade.value, upgrade.byte_count});
      return;
    }
    if (!replica.is_busy) {
      if (group.active_mirror_count >= kMaxActiveMirrorsPerGroup) {
        withheld_bytes_ += byte_count;  // For a later plan, not for less valuable layers in other groups.
        return;
      }
      ++group.active_mirror_count;
      replica.is_busy = true;
      upgraded_replicas_.emplace_back(upgrade.rendition_index, upgrade.replica_index);
    }
    replica.mirror_level = upgrade.mirror_level;
    plan_.SpendBytes(replica.group, upgrade.byte_count);
    QueueUpgrade(upgrade.rendition_index, upgrade.replica_index);
  }

  Plan& plan_;
  DemandSnapshot& snapshot_;
  std::vector<double> current_utilizations_ = GetCurrentUtilizations(snapshot_);
  double withheld_bytes_ = 0;
  std::priority_queue<Upgrade> upgrades_;
  std::vector<std::pair<size_t, size_t>> upgraded_replicas_;
};

}  // namespace

void PlanMirrors(Plan& plan) {
  if (!plan.snapshot.groups.empty()) MirrorPlanner(plan).AddLayers();
}

}  // namespace stripecast
