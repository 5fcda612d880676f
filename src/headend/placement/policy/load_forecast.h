#pragma once

#include <vector>

#include "headend/placement/policy/snapshot.h"

namespace stripecast {

// Where the expected demand will be served if each new viewer is admitted to the least utilized copy.
struct LoadForecast {
  // Load over capacity for each group; above 1 if viewers will be refused.
  std::vector<double> utilizations;
  double mean_utilization = 0;
  // For each title and each of its copies, the bitrate of the viewers who are yet to be admitted there.
  std::vector<std::vector<double>> arriving_bitrates;
};

double GetLevelCost(const GroupSnapshot& group, uint32_t mirror_level);
double GetDemand(const TitleSnapshot& title);
double GetAdmittedBitrate(const TitleSnapshot& title);
// Returns the sum of admitted bitrate times degraded cost over the copy's replicas.
double GetAdmittedLoad(const DemandSnapshot& snapshot, const CopySnapshot& copy);

// Returns the utilization of each group by the streams that are admitted now.
std::vector<double> GetCurrentUtilizations(const DemandSnapshot& snapshot);

LoadForecast ForecastLoad(const DemandSnapshot& snapshot);

}  // namespace stripecast
