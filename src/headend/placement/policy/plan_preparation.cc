#include <algorithm>
#include <cmath>
#include <optional>

#include "headend/placement/policy/plan.h"

namespace stripecast {
namespace {

// The share of a group's capacity that a crowd can use, because it loads the links unevenly.
// See journal/premiere-copies.md.
constexpr double kCrowdUtilization = 0.85;

// A group's mirror level for all renditions of the title; nullopt if it lacks one of them.
using Level = std::optional<uint32_t>;

// Chooses groups and mirror levels for one audience: at each step, the copy or layer with the most viewers per byte.
class PreparationPlanner {
 public:
  PreparationPlanner(Plan& plan, const Preparation& preparation)
      : plan_(plan), snapshot_(plan.snapshot), preparation_(preparation) {
    for (const size_t index : preparation.rendition_indexes) renditions_.push_back(&snapshot_.renditions[index]);
    for (GroupIndex group = 0; group < snapshot_.groups.size(); ++group) levels_.push_back(GetStoredLevel(group));
  }

  PreparationStatus PlanAdditions() {
    PreparationStatus status;
    while (CountViewers() < preparation_.viewer_count && TakeBestStep()) {
    }
    status.viewer_capacity = static_cast<uint32_t>(std::min<double>(CountViewers(), UINT32_MAX));
    for (GroupIndex group = 0; group < levels_.size(); ++group) {
      if (!levels_[group]) continue;
      status.groups.push_back(group);
      for (RenditionSnapshot* rendition : renditions_) {
        if (!RequestReplica(*rendition, group)) ++status.pending_replica_count;
      }
    }
    for (RenditionSnapshot* rendition : renditions_) rendition->is_reclaimable = false;
    return status;
  }

 private:
  static ReplicaSnapshot* FindReplica(RenditionSnapshot& rendition, GroupIndex group) {
    const auto replica = std::ranges::find(rendition.replicas, group, &ReplicaSnapshot::group);
    return replica == rendition.replicas.end() ? nullptr : &*replica;
  }

  [[nodiscard]] Level GetStoredLevel(GroupIndex group) const {
    Level level = snapshot_.groups[group].level_costs.size() - 1;
    for (RenditionSnapshot* rendition : renditions_) {
      const ReplicaSnapshot* replica = FindReplica(*rendition, group);
      level = std::min(level, replica == nullptr ? Level() : replica->mirror_level);
    }
    return level;
  }

  [[nodiscard]] double CountGroupViewers(GroupIndex index, Level level) const {
    if (!level) return 0;
    const GroupSnapshot& group = snapshot_.groups[index];
    return std::max(0.0, kCrowdUtilization - other_utilizations_[index]) * group.capacity /
           (preparation_.bitrate * group.level_costs[*level]);
  }

  [[nodiscard]] double CountViewers() const {
    double viewer_count = 0;
    for (GroupIndex group = 0; group < levels_.size(); ++group) {
      viewer_count += std::floor(CountGroupViewers(group, levels_[group]));
    }
    return viewer_count;
  }

  // Returns nullopt if the group cannot get that level.
  [[nodiscard]] std::optional<uint64_t> CountMissingBytes(GroupIndex index, Level level) const {
    if (!level) return 0;
    const GroupSnapshot& group = snapshot_.groups[index];
    uint64_t byte_count = 0;
    for (RenditionSnapshot* rendition : renditions_) {
      if (const ReplicaSnapshot* replica = FindReplica(*rendition, index)) {
        byte_count += GetLayerBytes(*rendition, replica->mirror_level, *level);
      } else if (snapshot_.groups[rendition->replicas.front().group].group_size == group.group_size) {
        byte_count += GetReplicaBytes(*rendition, *level);
      } else {
        return std::nullopt;
      }
    }
    return byte_count <= group.writable_bytes ? std::optional(byte_count) : std::nullopt;
  }

  // Returns false if no step adds viewers.
  bool TakeBestStep() {
    double best_value = 0;
    std::pair<GroupIndex, uint32_t> best_step;
    for (GroupIndex group = 0; group < levels_.size(); ++group) {
      const Level level = levels_[group];
      const uint32_t max_level = snapshot_.groups[group].level_costs.size() - 1;
      if (level == max_level) continue;
      uint32_t next_level = 0;
      if (level) next_level = plan_.settings.has_full_mirrors_only ? max_level : *level + 1;
      const auto is_refused = [&](const auto& refusal) {
        return refusal.first == group && refusal.second <= next_level;
      };
      const auto byte_count = CountMissingBytes(group, next_level);
      if (!byte_count || std::ranges::any_of(preparation_.refused_levels, is_refused)) continue;
      const double value = (CountGroupViewers(group, next_level) - CountGroupViewers(group, level)) /
                           static_cast<double>(*byte_count - CountMissingBytes(group, level).value_or(0));
      if (value <= best_value) continue;
      best_value = value;
      best_step = {group, next_level};
    }
    if (best_value > 0) levels_[best_step.first] = best_step.second;
    return best_value > 0;
  }

  // Returns whether the replica is complete already. One that is busy gets its further layers from a later plan.
  bool RequestReplica(RenditionSnapshot& rendition, GroupIndex group) {
    const uint32_t level = levels_[group].value_or(0);
    ReplicaSnapshot* replica = FindReplica(rendition, group);
    if (replica == nullptr) {
      plan_.AddCopy(rendition, {group, level, true});
      return false;
    }
    if (!replica->is_busy && replica->mirror_level < level) {
      plan_.SpendBytes(group, GetLayerBytes(rendition, replica->mirror_level, level));
      replica->mirror_level = level;
      replica->is_busy = true;
      plan_.AddAction(PolicyAction::Kind::kAddLayers, rendition, *replica);
    }
    return !replica->is_busy;
  }

  Plan& plan_;
  DemandSnapshot& snapshot_;
  const Preparation& preparation_;
  std::vector<RenditionSnapshot*> renditions_;
  std::vector<double> other_utilizations_ = GetCurrentUtilizations(snapshot_, preparation_.title_id);
  std::vector<Level> levels_;  // As planned so far, by group.
};

}  // namespace

PreparationStatus PlanPreparation(Plan& plan, const Preparation& preparation) {
  return PreparationPlanner(plan, preparation).PlanAdditions();
}

}  // namespace stripecast
