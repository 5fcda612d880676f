#include "headend/placement/policy/load_forecast.h"

#include <algorithm>
#include <limits>

namespace stripecast {
namespace {

// The share of the admitted streams that is assumed to outlast the forecast. They cannot move to a new replica.
constexpr double kRemainingShare = 0.7;
// Arrivals are assigned in this many equal steps.
constexpr int kStepCount = 128;

double GetUtilization(const DemandSnapshot& snapshot, const ReplicaSnapshot& replica, double bitrate) {
  const double capacity = snapshot.groups[replica.group].capacity;
  return capacity > 0 ? bitrate * GetReplicaCost(snapshot, replica) / capacity : 0;
}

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

double GetReplicaCost(const DemandSnapshot& snapshot, const ReplicaSnapshot& replica) {
  const std::vector<double>& costs = snapshot.groups[replica.group].level_costs;
  return costs[std::min<size_t>(replica.mirror_level, costs.size() - 1)];
}

std::vector<double> GetCurrentUtilizations(const DemandSnapshot& snapshot, std::optional<TitleId> ignored_title) {
  std::vector<double> utilizations(snapshot.groups.size());
  for (const RenditionSnapshot& rendition : snapshot.renditions) {
    if (rendition.title_id == ignored_title) continue;
    for (const ReplicaSnapshot& replica : rendition.replicas) {
      utilizations[replica.group] += GetUtilization(snapshot, replica, replica.admitted_bitrate);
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
  const auto get_added_utilization = [&](const ReplicaSnapshot& replica, double bitrate) {
    return GetUtilization(snapshot, replica, bitrate) / usable_shares[replica.group];
  };

  std::vector<double> unreplicated_steps(utilizations.size());
  std::vector<std::pair<size_t, double>> replicated_steps;  // A rendition's index and its bitrate for each step.
  for (size_t index = 0; index < snapshot.renditions.size(); ++index) {
    const RenditionSnapshot& rendition = snapshot.renditions[index];
    double bitrate = rendition.demand * snapshot.growth_factor;
    for (const ReplicaSnapshot& replica : rendition.replicas) bitrate -= replica.admitted_bitrate * kRemainingShare;
    if (rendition.replicas.size() == 1) {
      const ReplicaSnapshot& replica = rendition.replicas.front();
      unreplicated_steps[replica.group] += get_added_utilization(replica, bitrate / kStepCount);
      forecast.arriving_bitrates.push_back({bitrate});
    } else {
      if (bitrate > 0) replicated_steps.emplace_back(index, bitrate / kStepCount);
      forecast.arriving_bitrates.emplace_back(rendition.replicas.size());
    }
  }

  const auto get_admission_rank = [&](const ReplicaSnapshot& replica) {
    return snapshot.groups[replica.group].capacity > 0 ? utilizations[replica.group]
                                                       : std::numeric_limits<double>::infinity();
  };
  for (int step = 0; step < kStepCount; ++step) {
    std::ranges::transform(utilizations, unreplicated_steps, utilizations.begin(), std::plus());
    for (const auto& [index, bitrate] : replicated_steps) {
      const auto& replicas = snapshot.renditions[index].replicas;
      const auto replica = std::ranges::min_element(replicas, {}, get_admission_rank);
      utilizations[replica->group] += get_added_utilization(*replica, bitrate);
      forecast.arriving_bitrates[index][replica - replicas.begin()] += bitrate;
    }
  }
  forecast.mean_utilization = GetMeanUtilization(snapshot, utilizations);
  return forecast;
}

}  // namespace stripecast
