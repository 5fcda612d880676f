#pragma once

#include <deque>
#include <map>
#include <span>

#include "base/time.h"
#include "headend/placement/policy/snapshot.h"

namespace stripecast {

// The state that the demand policy keeps between snapshots: the trend of the total demand, which lets it act before a
// group is full, and each rendition's recent peak and last addition, which keep it from oscillating.
class DemandHistory {
 public:
  // Nothing is reclaimable within `reclaim_delay` of `start_time` or of an addition to the same rendition. Peaks decay
  // with the same time constant.
  DemandHistory(TimePoint start_time, Duration reclaim_delay)
      : reclaim_delay_(reclaim_delay), start_time_(start_time), update_time_(start_time) {}

  // Records the demand in `snapshot` and sets its derived fields.
  void UpdateSnapshot(TimePoint now, DemandSnapshot& snapshot);
  void RecordActions(TimePoint now, std::span<const PolicyAction> actions);

 private:
  struct Entry {
    double peak_demand = 0;
    TimePoint addition_time;
  };

  Entry& GetEntry(TitleId title_id, uint32_t rendition);
  double UpdateGrowthFactor(TimePoint now, double total_demand);

  Duration reclaim_delay_;
  TimePoint start_time_;
  TimePoint update_time_;
  std::map<std::pair<TitleId, uint32_t>, Entry> entries_;
  std::deque<std::pair<TimePoint, double>> total_demands_;
};

}  // namespace stripecast
