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
  double total_demand = 0;
  for (const GroupSnapshot& group : snapshot.groups) total_demand += group.unlisted_demand;
  for (TitleSnapshot& title : snapshot.titles) {
    Entry& entry = GetEntry(title.title_id);
    const double decay = GetDecay(now, entry);
    entry.update_time = now;
    for (double& peak : entry.peak_demands) peak *= decay;
    for (PartSnapshot& part : title.parts) {
      if (part.index >= entry.peak_demands.size()) entry.peak_demands.resize(part.index + 1);
      part.recent_peak_demand = entry.peak_demands[part.index] = std::max(entry.peak_demands[part.index], part.demand);
      total_demand += part.demand;
    }
    title.is_reclaimable = now - entry.addition_time >= reclaim_delay_;
  }
  EraseExpiredEntries(now, std::min(entries_.size(), 2 * snapshot.titles.size()));
  snapshot.growth_factor = UpdateGrowthFactor(now, total_demand);
}

void DemandHistory::RecordActions(TimePoint now, std::span<const PolicyAction> actions) {
  for (const PolicyAction& action : actions) {
    if (action.IsAddition()) GetEntry(action.title_id).addition_time = now;
  }
}

DemandHistory::Entry& DemandHistory::GetEntry(TitleId title_id) {
  return entries_.try_emplace(title_id, Entry{.update_time = start_time_, .addition_time = start_time_}).first->second;
}

double DemandHistory::GetDecay(TimePoint now, const Entry& entry) const {
  return std::exp(-ToSeconds(now - entry.update_time) / ToSeconds(std::max<Duration>(reclaim_delay_, 1s)));
}

void DemandHistory::EraseExpiredEntries(TimePoint now, size_t count) {
  auto item = entries_.lower_bound(next_examined_id_);
  for (; count > 0; --count) {
    if (item == entries_.end()) item = entries_.begin();
    Entry& entry = item->second;
    const double decay = GetDecay(now, entry);
    for (double& peak : entry.peak_demands) {
      if (peak * decay < kNegligibleBitrate) peak = 0;
    }
    const bool has_peak = std::ranges::any_of(entry.peak_demands, [](double peak) { return peak > 0; });
    item = has_peak || now - entry.addition_time < reclaim_delay_ ? std::next(item) : entries_.erase(item);
  }
  next_examined_id_ = item == entries_.end() ? TitleId{} : item->first;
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
