#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "protocol/membership.pb.h"

namespace stripecast {

// The most recent events of each head-end, in memory. Event times rise strictly for each head-end.
class EventLog {
 public:
  static constexpr size_t kMaxEventCount = 200;

  void AddEvent(const std::string& headend, proto::ClusterEvent event);
  // Adds an event that another head-end has relayed, unless the log has it. It may be of this head-end's earlier run.
  void MergeEvent(proto::ClusterEvent event);
  // Returns 0 if `headend` has no events.
  [[nodiscard]] int64_t GetLastEventTime(const std::string& headend) const;
  [[nodiscard]] std::vector<proto::ClusterEvent> GetEventsAfter(const std::string& headend, int64_t time_unix_us) const;
  // Returns the latest events of all head-ends, oldest first.
  [[nodiscard]] std::vector<proto::ClusterEvent> GetRecentEvents() const;

 private:
  std::map<std::string, std::deque<proto::ClusterEvent>> events_;
};

}  // namespace stripecast
