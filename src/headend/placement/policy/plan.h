#pragma once

#include <algorithm>
#include <ranges>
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

inline uint64_t GetReplicaBytes(const PartSnapshot& part, uint32_t mirror_level) {
  return part.data_bytes + part.parity_bytes + SumMirrorBytes(part.mirror_layer_bytes, part.parity_bytes, mirror_level);
}

// Returns the bytes of the layers above `low_level`, up to `high_level`.
inline uint64_t GetLayerBytes(const PartSnapshot& part, uint32_t low_level, uint32_t high_level) {
  return GetReplicaBytes(part, std::max(low_level, high_level)) - GetReplicaBytes(part, low_level);
}

inline uint64_t GetCopyBytes(const TitleSnapshot& title, const CopySnapshot& copy) {
  uint64_t byte_count = 0;
  for (size_t part = 0; part < title.parts.size(); ++part) {
    byte_count += GetReplicaBytes(title.parts[part], copy.replicas[part].mirror_level);
  }
  return byte_count;
}

// Returns a copy that is being written to `group`. `get_level` gives the mirror level for an index in `title.parts`.
inline CopySnapshot MakeNewCopy(const TitleSnapshot& title, GroupIndex group, const auto& get_level) {
  CopySnapshot copy{.group = group, .is_copying = true};
  for (size_t part = 0; part < title.parts.size(); ++part) {
    copy.replicas.push_back({get_level(part), ReplicaSnapshot::State::kBusy});
  }
  return copy;
}

inline bool IsUsable(const CopySnapshot& copy) {
  return std::ranges::count(copy.replicas, ReplicaSnapshot::State::kUnusable, &ReplicaSnapshot::state) == 0;
}

// Returns whether the title has room for a further copy, and a usable replica of each part.
inline bool CanBeCopied(const TitleSnapshot& title) {
  if (title.copies.size() >= title.max_copy_count) return false;
  return std::ranges::all_of(std::views::iota(size_t{0}, title.parts.size()), [&](size_t part) {
    return std::ranges::any_of(title.copies, [&](const CopySnapshot& copy) {
      return copy.replicas[part].state != ReplicaSnapshot::State::kUnusable;
    });
  });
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
  void AddAction(PolicyAction::Kind kind, const TitleSnapshot& title, const CopySnapshot& copy, size_t part) {
    actions.push_back({kind, title.title_id, title.parts[part].index, copy.group, copy.replicas[part].mirror_level});
  }
  void AddCopy(TitleSnapshot& title, const CopySnapshot& copy) {
    title.copies.push_back(copy);
    ++snapshot.groups[copy.group].active_copy_count;
    SpendBytes(copy.group, GetCopyBytes(title, copy));
    for (size_t part = 0; part < title.parts.size(); ++part) AddAction(PolicyAction::Kind::kCopy, title, copy, part);
  }

  PolicySettings settings;
  // Reflects the additions in `actions`.
  DemandSnapshot snapshot;
  // By the streams that are admitted now, before any addition.
  std::vector<double> current_utilizations = GetCurrentUtilizations(snapshot);
  LoadForecast forecast;
  std::vector<BlockedAddition> blocked_additions;
  std::vector<PolicyAction> actions;
};

// Returns the value of an extra copy that serves `bitrate`, on the scale of the values of mirror layers.
inline double GetCopyValue(double bitrate, uint64_t byte_count) {
  constexpr double kEquivalentCostSaving = 0.2;
  return bitrate * kEquivalentCostSaving / static_cast<double>(byte_count);
}

// Returns whether viewers of `title` are refused while `copy` makes most of the `utilization` of its group.
inline bool HasRefusedCrowd(const DemandSnapshot& snapshot, const TitleSnapshot& title, const CopySnapshot& copy,
                            double utilization) {
  constexpr double kMinRefusedShare = 0.002;  // Of the group's capacity.
  const double capacity = snapshot.groups[copy.group].capacity;
  return GetAdmittedLoad(snapshot, copy) > utilization * capacity / 2 &&
         GetDemand(title) - GetAdmittedBitrate(title) > kMinRefusedShare * capacity;
}

PreparationStatus PlanPreparation(Plan& plan, const Preparation& preparation);
void PlanCopies(Plan& plan);
void PlanMirrors(Plan& plan);
void PlanSpaceReclamation(Plan& plan);
void PlanReclamation(Plan& plan);

}  // namespace stripecast
