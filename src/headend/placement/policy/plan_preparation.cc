#include <algorithm>
#include <cmath>
#include <optional>
#include <utility>

#include "headend/placement/policy/plan.h"

namespace stripecast {
namespace {

// The share of a group's capacity that a crowd can use, because it loads the links unevenly.
// See journal/premiere-copies.md.
constexpr double kCrowdUtilization = 0.85;

// A group's mirror level for the largest part of the title; nullopt if it has no usable copy.
using Level = std::optional<uint32_t>;

// Chooses groups and mirror levels for one audience: at each step, the copy or layer with the most viewers per byte.
class PreparationPlanner {
 public:
  PreparationPlanner(Plan& plan, const Preparation& preparation)
      : plan_(plan),
        snapshot_(plan.snapshot),
        preparation_(preparation),
        title_(snapshot_.titles[preparation.title_index]),
        levels_(snapshot_.groups.size()) {
    for (const CopySnapshot& copy : title_.copies) {
      const GroupSnapshot& group = snapshot_.groups[copy.group];
      if (group.capacity > 0) other_utilizations_[copy.group] -= GetAdmittedLoad(snapshot_, copy) / group.capacity;
      if (!IsUsable(copy)) continue;
      const auto has_level = [&](uint32_t level) {
        return std::ranges::all_of(std::views::iota(size_t{0}, title_.parts.size()), [&](size_t part) {
          return copy.replicas[part].mirror_level >= GetPartLevel(copy.group, part, level);
        });
      };
      auto level = static_cast<uint32_t>(group.level_costs.size() - 1);
      while (!has_level(level)) --level;
      levels_[copy.group] = level;
    }
  }

  PreparationStatus PlanAdditions() {
    PreparationStatus status;
    while (CountViewers() < preparation_.viewer_count && TakeBestStep()) {
    }
    status.viewer_capacity = static_cast<uint32_t>(std::min<double>(CountViewers(), UINT32_MAX));
    for (GroupIndex group = 0; group < levels_.size(); ++group) {
      if (!levels_[group]) continue;
      status.groups.push_back(group);
      status.pending_replica_count += RequestCopy(group);
    }
    title_.is_protected = true;
    return status;
  }

 private:
  [[nodiscard]] CopySnapshot* FindCopy(GroupIndex group) const {
    const auto copy = std::ranges::find(title_.copies, group, &CopySnapshot::group);
    return copy == title_.copies.end() ? nullptr : &*copy;
  }

  // Returns the lowest level at which a viewer of `part` costs no more than one of the largest part at `level`.
  [[nodiscard]] uint32_t GetPartLevel(GroupIndex group, size_t part, uint32_t level) const {
    const std::vector<double>& costs = snapshot_.groups[group].level_costs;
    const double share = static_cast<double>(title_.parts[part].data_bytes) / static_cast<double>(largest_bytes_);
    uint32_t part_level = 0;
    while (part_level < level && share * costs[part_level] > costs[level]) ++part_level;
    return plan_.settings.has_full_mirrors_only && part_level != 0 ? level : part_level;
  }

  [[nodiscard]] double CountGroupViewers(GroupIndex index, Level level) const {
    if (!level) return 0;
    const GroupSnapshot& group = snapshot_.groups[index];
    return std::max(0.0, kCrowdUtilization - other_utilizations_[index]) * group.capacity /
           ((preparation_.bitrate * group.level_costs[*level]) + (preparation_.audio_bitrate * group.level_costs[0]));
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
    const CopySnapshot* copy = FindCopy(index);
    if (copy != nullptr ? !IsUsable(*copy) : !can_be_copied_) return std::nullopt;
    uint64_t byte_count = 0;
    for (size_t part = 0; part < title_.parts.size(); ++part) {
      const uint32_t part_level = GetPartLevel(index, part, *level);
      byte_count += copy != nullptr ? GetLayerBytes(title_.parts[part], copy->replicas[part].mirror_level, part_level)
                                    : GetReplicaBytes(title_.parts[part], part_level);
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
      if (level == max_level || (!level && copy_count_ >= title_.max_copy_count)) continue;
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
    if (best_value <= 0) return false;
    if (!std::exchange(levels_[best_step.first], best_step.second)) ++copy_count_;
    return true;
  }

  // Returns the number of replicas that are not complete yet. One that is busy gets its further layers from a later
  // plan.
  uint32_t RequestCopy(GroupIndex group) {
    using State = ReplicaSnapshot::State;
    const auto get_level = [&](size_t part) { return GetPartLevel(group, part, levels_[group].value_or(0)); };
    if (FindCopy(group) == nullptr) plan_.AddCopy(title_, MakeNewCopy(title_, group, get_level));
    CopySnapshot& copy = *FindCopy(group);
    for (size_t part = 0; part < title_.parts.size(); ++part) {
      const uint32_t level = get_level(part);
      ReplicaSnapshot& replica = copy.replicas[part];
      if (replica.state != State::kIdle || replica.mirror_level >= level) continue;
      plan_.SpendBytes(group, GetLayerBytes(title_.parts[part], replica.mirror_level, level));
      replica.mirror_level = level;
      replica.state = State::kBusy;
      plan_.AddAction(PolicyAction::Kind::kAddLayers, title_, copy, part);
    }
    return std::ranges::count(copy.replicas, State::kBusy, &ReplicaSnapshot::state);
  }

  Plan& plan_;
  DemandSnapshot& snapshot_;
  const Preparation& preparation_;
  TitleSnapshot& title_;
  uint64_t largest_bytes_ = std::ranges::max_element(title_.parts, {}, &PartSnapshot::data_bytes)->data_bytes;
  bool can_be_copied_ = CanBeCopied(title_);
  size_t copy_count_ = title_.copies.size();  // As planned so far.
  std::vector<double> other_utilizations_ = plan_.current_utilizations;
  std::vector<Level> levels_;  // As planned so far, by group.
};

}  // namespace

PreparationStatus PlanPreparation(Plan& plan, const Preparation& preparation) {
  return PreparationPlanner(plan, preparation).PlanAdditions();
}

}  // namespace stripecast
