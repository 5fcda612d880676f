#include "headend/placement/policy/load_forecast.h"

#include <algorithm>
#include <limits>

namespace stripecast {
namespace {

// The share of the admitted streams that is assumed to outlast the forecast. They cannot move to a new replica.
constexpr double kRemainingShare = 0.7;
// Arrivals are assigned in this many equal steps.
constexpr int kStepCount = 128;

double GetUtilization(const GroupSnapshot& group, double load) {
  return group.capacity > 0 ? load / group.capacity : 0;
}

// Returns the mean degraded cost on `copy` of the title's demand, which must not be 0.
double GetMeanCost(const DemandSnapshot& snapshot, const TitleSnapshot& title, const CopySnapshot& copy) {
  double load = 0;
  for (size_t part = 0; part < title.parts.size(); ++part) {
    load += title.parts[part].demand * GetLevelCost(snapshot.groups[copy.group], copy.replicas[part].mirror_level);
  }
  return load / GetDemand(title);
}

// The viewers of a title with several copies who arrive in one step.
struct Arrivals {
  size_t title_index = 0;
  double bitrate = 0;
  // For each copy, the utilization that they would add to its group.
  std::vector<double> utilizations;
};

double GetMeanUtilization(const DemandSnapshot& snapshot, const std::vector<double>& utilizations) {
  double load = 0;
  double capacity = 0;
  for (size_t group = 0; group < utilizations.size(); ++group) {
    load += utilizations[group] * snapshot.groups[group].capacity;
    capacity += snapshot.groups[group].capacity;
  }
  return capacity > 0 ? load / capacity : 0;
}

}  // namespace

double GetLevelCost(const GroupSnapshot& group, uint32_t mirror_level) {
  return group.level_costs[std::min<size_t>(mirror_level, group.level_costs.size() - 1)];
}

double GetDemand(const TitleSnapshot& title) {
  double demand = 0;
  for (const PartSnapshot& part : title.parts) demand += part.demand;
  return demand;
}

double GetAdmittedBitrate(const TitleSnapshot& title) {
  double bitrate = 0;
  for (const CopySnapshot& copy : title.copies) {
    for (const ReplicaSnapshot& replica : copy.replicas) bitrate += replica.admitted_bitrate;
  }
  return bitrate;
}

double GetAdmittedLoad(const DemandSnapshot& snapshot, const CopySnapshot& copy) {
  double load = 0;
  for (const ReplicaSnapshot& replica : copy.replicas) {
    load += replica.admitted_bitrate * GetLevelCost(snapshot.groups[copy.group], replica.mirror_level);
  }
  return load;
}

std::vector<double> GetCurrentUtilizations(const DemandSnapshot& snapshot) {
  std::vector<double> utilizations;
  for (const GroupSnapshot& group : snapshot.groups) utilizations.push_back(GetUtilization(group, group.unlisted_load));
  for (const TitleSnapshot& title : snapshot.titles) {
    for (const CopySnapshot& copy : title.copies) {
      utilizations[copy.group] += GetUtilization(snapshot.groups[copy.group], GetAdmittedLoad(snapshot, copy));
    }
  }
  return utilizations;
}

LoadForecast ForecastLoad(const DemandSnapshot& snapshot) {
  LoadForecast forecast{.utilizations = GetCurrentUtilizations(snapshot)};
  std::vector<double>& utilizations = forecast.utilizations;
  std::vector<double> usable_shares(utilizations.size(), 1);
  for (size_t group = 0; group < utilizations.size(); ++group) {
    if (snapshot.groups[group].is_limited_by_backlog && utilizations[group] > 0) {
      usable_shares[group] = std::min(1.0, utilizations[group]);
    }
    utilizations[group] *= kRemainingShare / usable_shares[group];
  }
  const auto get_added_utilization = [&](GroupIndex group, double load) {
    return GetUtilization(snapshot.groups[group], load) / usable_shares[group];
  };

  // Viewers of the omitted titles stay in their groups.
  std::vector<double> unreplicated_steps(utilizations.size());
  for (GroupIndex index = 0; index < snapshot.groups.size(); ++index) {
    const GroupSnapshot& group = snapshot.groups[index];
    const double cost =
        group.unlisted_bitrate > 0 ? group.unlisted_load / group.unlisted_bitrate : group.level_costs[0];
    const double bitrate =
        (group.unlisted_demand * snapshot.growth_factor) - (group.unlisted_bitrate * kRemainingShare);
    unreplicated_steps[index] = get_added_utilization(index, bitrate * cost / kStepCount);
  }
  std::vector<Arrivals> replicated_steps;
  for (size_t index = 0; index < snapshot.titles.size(); ++index) {
    const TitleSnapshot& title = snapshot.titles[index];
    std::vector<double>& arriving_bitrates = forecast.arriving_bitrates.emplace_back(title.copies.size());
    const double bitrate = (GetDemand(title) * snapshot.growth_factor) - (GetAdmittedBitrate(title) * kRemainingShare);
    if (bitrate <= 0) continue;
    Arrivals arrivals{index, bitrate / kStepCount};
    for (const CopySnapshot& copy : title.copies) {
      arrivals.utilizations.push_back(
          get_added_utilization(copy.group, arrivals.bitrate * GetMeanCost(snapshot, title, copy)));
    }
    if (title.copies.size() > 1) {
      replicated_steps.push_back(std::move(arrivals));
    } else {
      unreplicated_steps[title.copies.front().group] += arrivals.utilizations.front();
      arriving_bitrates.front() = bitrate;
    }
  }

  const auto get_admission_rank = [&](const CopySnapshot& copy) {
    return snapshot.groups[copy.group].capacity > 0 ? utilizations[copy.group]
                                                    : std::numeric_limits<double>::infinity();
  };
  for (int step = 0; step < kStepCount; ++step) {
    std::ranges::transform(utilizations, unreplicated_steps, utilizations.begin(), std::plus());
    for (const Arrivals& arrivals : replicated_steps) {
      const auto& copies = snapshot.titles[arrivals.title_index].copies;
      const auto copy = std::ranges::min_element(copies, {}, get_admission_rank);
      utilizations[copy->group] += arrivals.utilizations[copy - copies.begin()];
      forecast.arriving_bitrates[arrivals.title_index][copy - copies.begin()] += arrivals.bitrate;
    }
  }
  forecast.mean_utilization = GetMeanUtilization(snapshot, utilizations);
  return forecast;
}

}  // namespace stripecast
