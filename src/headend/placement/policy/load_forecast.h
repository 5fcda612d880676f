#pragma once

#include <optional>
#include <vector>

#include "headend/placement/policy/snapshot.h"

namespace stripecast {

// Where the expected demand will be served if each new viewer is admitted to the least utilized replica.
struct LoadForecast {
  // Load over capacity for each group; above 1 if viewers will be refused.
  std::vector<double> utilizations;
  double mean_utilization = 0;
  // For each rendition and each of its replicas, the bitrate of the viewers who are yet to be admitted there.
  std::vector<std::vector<double>> arriving_bitrates;
};

double GetReplicaCost(const DemandSnapshot& snapshot, const ReplicaSnapshot& replica);

// Returns the utilization of each group by the streams that are admitted now, except those of `ignored_title`.
std::vector<double> GetCurrentUtilizations(const DemandSnapshot& snapshot,
                                           std::optional<TitleId> ignored_title = std::nullopt);

LoadForecast ForecastLoad(const DemandSnapshot& snapshot);

}  // namespace stripecast
