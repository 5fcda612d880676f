#pragma once

#include <deque>
#include <map>
#include <span>

#include "base/time.h"
#include "headend/placement/policy/snapshot.h"

namespace stripecast {

// The state that the demand policy keeps between snapshots: the trend of the total demand, which lets it act before a
// group is full, and each part's recent peak and each title's last addition, which keep it from oscillating.
class DemandHistory {
 public:
  // Nothing is reclaimable within `reclaim_delay` of `start_time` or of an addition to the same title. Peaks decay
  // with the same time constant.
  DemandHistory(TimePoint start_time, Duration reclaim_delay)
      : reclaim_delay_(reclaim_delay), start_time_(start_time) {}

  // Records the demand in `snapshot` and sets its derived fields. The work is proportional to the snapshot.
  void UpdateSnapshot(TimePoint now, DemandSnapshot& snapshot);
  void RecordActions(TimePoint now, std::span<const PolicyAction> actions);

 private:
  struct Entry {
    // By the index of the part, at `update_time`.
    std::vector<double> peak_demands;
    TimePoint update_time;
    TimePoint addition_time;
  };

  Entry& GetEntry(TitleId title_id);
  [[nodiscard]] double GetDecay(TimePoint now, const Entry& entry) const;
  // Examines `count` entries in a circular order, and erases those that have no effect any more.
  void EraseExpiredEntries(TimePoint now, size_t count);
  double UpdateGrowthFactor(TimePoint now, double total_demand);

  Duration reclaim_delay_;
  TimePoint start_time_;
  std::map<TitleId, Entry> entries_;
  TitleId next_examined_id_{};
  std::deque<std::pair<TimePoint, double>> total_demands_;
};

}  // namespace stripecast
