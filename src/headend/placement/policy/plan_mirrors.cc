#include <algorithm>
#include <cmath>
#include <queue>

#include "headend/placement/policy/plan.h"

namespace stripecast {
namespace {

constexpr uint32_t kMaxActiveMirrorsPerGroup = 16;
constexpr size_t kMaxBlockedAdditions = 64;
// The whole budget is released when a group's current demand would fill it with this share of its chains' traffic.
constexpr double kRemainingChainShare = 0.155;
// A layer that saves this share of a group's capacity may use the reserve and the unreleased budget.
constexpr double kMajorSaving = 0.002;
// A group that refuses viewers below this utilization is limited by its busiest link.
constexpr double kMaxSkewedUtilization = 0.9;

using State = ReplicaSnapshot::State;

// Indexes in DemandSnapshot::titles, and in that title's copies and parts.
struct ReplicaIndex {
  auto operator<=>(const ReplicaIndex&) const = default;

  size_t title = 0;
  size_t copy = 0;
  size_t part = 0;
};

// The next layers of one replica.
struct Upgrade {
  auto operator<=>(const Upgrade&) const = default;

  double value = 0;
  ReplicaIndex replica;
  uint32_t mirror_level = 0;
  uint64_t byte_count = 0;
};

// Returns each group's forecast utilization as if there were no mirrors.
std::vector<double> GetUnmirroredUtilizations(DemandSnapshot snapshot) {
  for (GroupSnapshot& group : snapshot.groups) {
    group.level_costs.resize(1);
    group.unlisted_load = group.unlisted_bitrate * group.level_costs.front();
  }
  return ForecastLoad(snapshot).utilizations;
}

class MirrorPlanner {
 public:
  explicit MirrorPlanner(Plan& plan) : plan_(plan), snapshot_(plan.snapshot) {
    const std::vector<double> utilizations = GetUnmirroredUtilizations(snapshot_);
    double released_share = 0;
    for (size_t group = 0; group < utilizations.size(); ++group) {
      const double cost = snapshot_.groups[group].level_costs.front();
      const double mirrored_utilization = utilizations[group] * std::lerp(1, cost, kRemainingChainShare) / cost;
      released_share = std::max(released_share, mirrored_utilization / snapshot_.growth_factor);
    }
    withheld_bytes_ = std::max(plan.GetReserveBytes(), (1 - released_share) * plan.GetAdditionBytes());
    for (size_t title = 0; title < snapshot_.titles.size(); ++title) {
      for (size_t copy = 0; copy < snapshot_.titles[title].copies.size(); ++copy) {
        if (utilizations[snapshot_.titles[title].copies[copy].group] > kBusyUtilization) QueueUpgrades(title, copy);
      }
    }
  }

  void AddLayers() {
    while (!upgrades_.empty() && plan_.blocked_additions.size() < kMaxBlockedAdditions) {
      const Upgrade upgrade = upgrades_.top();
      upgrades_.pop();
      TryUpgrade(upgrade);
    }
    for (const ReplicaIndex& index : upgraded_replicas_) {
      const TitleSnapshot& title = snapshot_.titles[index.title];
      plan_.AddAction(PolicyAction::Kind::kAddLayers, title, title.copies[index.copy], index.part);
    }
  }

 private:
  void QueueUpgrades(size_t title_index, size_t copy_index) {
    const TitleSnapshot& title = snapshot_.titles[title_index];
    const CopySnapshot& copy = title.copies[copy_index];
    // Layers would take the source's idle links from the copies, which admit far more of the crowd.
    if (std::ranges::any_of(title.copies, &CopySnapshot::is_copying) &&
        HasRefusedCrowd(snapshot_, title, copy, plan_.current_utilizations[copy.group])) {
      return;
    }
    for (size_t part = 0; part < title.parts.size(); ++part) {
      if (copy.replicas[part].state == State::kIdle) QueueUpgrade({title_index, copy_index, part});
    }
  }

  void QueueUpgrade(const ReplicaIndex& index) {
    const TitleSnapshot& title = snapshot_.titles[index.title];
    const PartSnapshot& part = title.parts[index.part];
    const uint32_t present_level = title.copies[index.copy].replicas[index.part].mirror_level;
    const std::vector<double>& costs = snapshot_.groups[title.copies[index.copy].group].level_costs;
    const auto max_level = static_cast<uint32_t>(costs.size() - 1);
    if (present_level >= max_level || part.demand <= 0) return;
    const uint32_t level = plan_.settings.has_full_mirrors_only ? max_level : present_level + 1;
    const uint64_t byte_count = GetLayerBytes(part, present_level, level);
    const double bitrate = part.demand / static_cast<double>(title.copies.size());
    const double value = bitrate * (costs[present_level] - costs[level]) / static_cast<double>(byte_count);
    upgrades_.push({value, index, level, byte_count});
  }

  // A short title with most of a group's viewers fills the busiest link long before the group, and each layer relieves
  // that link. Its part with the most demand may exceed the budget, by one upgrade for each plan, while its viewers are
  // refused.
  [[nodiscard]] bool PreventsRefusals(const ReplicaIndex& index) const {
    const TitleSnapshot& title = snapshot_.titles[index.title];
    const CopySnapshot& copy = title.copies[index.copy];
    const double utilization = plan_.current_utilizations[copy.group];
    return copy.replicas[index.part].state == State::kIdle && utilization < kMaxSkewedUtilization &&
           title.parts[index.part].demand >= std::ranges::max_element(title.parts, {}, &PartSnapshot::demand)->demand &&
           HasRefusedCrowd(snapshot_, title, copy, utilization);
  }

  void TryUpgrade(const Upgrade& upgrade) {
    CopySnapshot& copy = snapshot_.titles[upgrade.replica.title].copies[upgrade.replica.copy];
    ReplicaSnapshot& replica = copy.replicas[upgrade.replica.part];
    GroupSnapshot& group = snapshot_.groups[copy.group];
    if (upgrade.byte_count > group.writable_bytes) return;
    const auto byte_count = static_cast<double>(upgrade.byte_count);
    const bool is_major = upgrade.value * byte_count >= kMajorSaving * group.capacity;
    if (byte_count > plan_.GetUnspentBytes() - (is_major ? 0 : withheld_bytes_) && !PreventsRefusals(upgrade.replica)) {
      plan_.blocked_additions.push_back({upgrade.value, upgrade.byte_count});
      return;
    }
    if (replica.state == State::kIdle) {
      if (group.active_mirror_count >= kMaxActiveMirrorsPerGroup) {
        withheld_bytes_ += byte_count;  // For a later plan, not for less valuable layers in other groups.
        return;
      }
      ++group.active_mirror_count;
      replica.state = State::kBusy;
      upgraded_replicas_.push_back(upgrade.replica);
    }
    replica.mirror_level = upgrade.mirror_level;
    plan_.SpendBytes(copy.group, upgrade.byte_count);
    QueueUpgrade(upgrade.replica);
  }

  Plan& plan_;
  DemandSnapshot& snapshot_;
  double withheld_bytes_ = 0;
  std::priority_queue<Upgrade> upgrades_;
  std::vector<ReplicaIndex> upgraded_replicas_;
};

}  // namespace

void PlanMirrors(Plan& plan) {
  if (!plan.snapshot.groups.empty()) MirrorPlanner(plan).AddLayers();
}

}  // namespace stripecast
