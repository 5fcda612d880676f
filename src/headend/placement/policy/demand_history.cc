#include "headend/placement/policy/demand_history.h"

#include <algorithm>
#include <cmath>

namespace stripecast {
namespace {

constexpr Duration kTrendWindow = 5s;
constexpr Duration kForecastHorizon = 30s;
constexpr double kMaxGrowthFactor = 4;
constexpr double kNegligibleBitrate = 1000;

}  // namespace

void DemandHistory::UpdateSnapshot(TimePoint now, DemandSnapshot& snapshot) {
  const double decay = std::exp(-ToSeconds(now - update_time_) / ToSeconds(std::max<Duration>(reclaim_delay_, 1s)));
  update_time_ = now;
  for (auto& [key, entry] : entries_) entry.peak_demand *= decay;

  double total_demand = 0;
  for (RenditionSnapshot& rendition : snapshot.renditions) {
    Entry& entry = GetEntry(rendition.title_id, rendition.rendition);
    entry.peak_demand = std::max(entry.peak_demand, rendition.demand);
    rendition.recent_peak_demand = entry.peak_demand;
    rendition.is_reclaimable = now - entry.addition_time >= reclaim_delay_;
    total_demand += rendition.demand;
  }
  std::erase_if(entries_, [&](const auto& item) {
    return item.second.peak_demand < kNegligibleBitrate && now - item.second.addition_time >= reclaim_delay_;
  });
  snapshot.growth_factor = UpdateGrowthFactor(now, total_demand);
}

void DemandHistory::RecordActions(TimePoint now, std::span<const PolicyAction> actions) {
  for (const PolicyAction& action : actions) {
    if (action.IsAddition()) {
      GetEntry(action.title_id, action.rendition).addition_time = now;
    }
  }
}

DemandHistory::Entry& DemandHistory::GetEntry(TitleId title_id, uint32_t rendition) {
  return entries_.try_emplace({title_id, rendition}, Entry{.addition_time = start_time_}).first->second;
}

double DemandHistory::UpdateGrowthFactor(TimePoint now, double total_demand) {
  total_demands_.emplace_back(now, total_demand);
  while (total_demands_.size() > 2 && now - total_demands_.front().first > kTrendWindow) total_demands_.pop_front();
  const auto [first_time, first_demand] = total_demands_.front();
  if (total_demand <= first_demand || now == first_time) return 1;
  const double slope = (total_demand - first_demand) / ToSeconds(now - first_time);
  return std::min(kMaxGrowthFactor, 1 + (slope * ToSeconds(kForecastHorizon) / total_demand));
}

}  // namespace stripecast
