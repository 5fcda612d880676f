#pragma once

#include <map>

#include "base/recent_counter.h"
#include "headend/streams/stream_context.h"
#include "protocol/experience.h"

namespace stripecast {

// Takes the viewers' experience reports from the nodes of an owned group, counts the stalls, and logs one record for
// each viewer that ends or falls silent. Playback does not depend on it. Not thread-safe.
class ExperienceCollector {
 public:
  ExperienceCollector(StreamContext context, GroupIndex group);

  // Sets stalled_viewers and recent_stall_count.
  void FillStatus(proto::AdmissionStatus& status) const;
  // The stream has moved. Its viewer's reports are totals, so the other group's owner logs its whole record.
  void ForgetStream(StreamId id);

 private:
  void PollNodes();
  void AddReport(proto::StreamExperience stream);
  void LogStream(const proto::StreamExperience& stream) const;

  StreamContext context_;
  GroupIndex group_;
  uint64_t collector_id_;
  // By stream id and start_unix_us. An ended viewer stays for a while, because other nodes may have earlier reports.
  // Silence is counted in polls, so that a pause of this process does not count.
  std::map<std::pair<uint64_t, int64_t>, proto::StreamExperience> entries_;
  uint32_t stalled_viewer_count_ = 0;
  RecentCounter recent_stalls_;
  std::unique_ptr<Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace stripecast
