#include "headend/cluster/event_log.h"

#include <algorithm>

namespace stripecast {

void EventLog::AddEvent(const std::string& headend, proto::ClusterEvent event) {
  event.set_time_unix_us(std::max(event.time_unix_us(), GetLastEventTime(headend) + 1));
  event.set_headend(headend);
  MergeEvent(std::move(event));
}

void EventLog::MergeEvent(proto::ClusterEvent event) {
  auto& events = events_[event.headend()];
  const auto next = std::ranges::lower_bound(events, event.time_unix_us(), {}, &proto::ClusterEvent::time_unix_us);
  if (next != events.end() && next->time_unix_us() == event.time_unix_us()) return;
  events.insert(next, std::move(event));
  if (events.size() > kMaxEventCount) events.pop_front();
}

int64_t EventLog::GetLastEventTime(const std::string& headend) const {
  const auto events = events_.find(headend);
  return events == events_.end() ? 0 : events->second.back().time_unix_us();
}

std::vector<proto::ClusterEvent> EventLog::GetEventsAfter(const std::string& headend, int64_t time_unix_us) const {
  const auto events = events_.find(headend);
  if (events == events_.end()) return {};
  return {std::ranges::upper_bound(events->second, time_unix_us, {}, &proto::ClusterEvent::time_unix_us),
          events->second.end()};
}

std::vector<proto::ClusterEvent> EventLog::GetRecentEvents() const {
  std::vector<proto::ClusterEvent> merged;
  for (const auto& [headend, events] : events_) merged.insert(merged.end(), events.begin(), events.end());
  std::ranges::stable_sort(merged, {}, &proto::ClusterEvent::time_unix_us);
  if (merged.size() > kMaxEventCount) merged.erase(merged.begin(), merged.end() - kMaxEventCount);
  return merged;
}

}  // namespace stripecast
