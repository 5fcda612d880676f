#pragma once

#include <map>

#include "protocol/stream_record.h"

namespace stripecast {

// The players without reports that have come back after their reservations ended, and whose gateways wait for capacity.
// They may only have paused, so they come before new viewers. Not thread-safe.
class ReturningViewers {
 public:
  // `record` is that of a request for a reservation. A resume raises its viewer_epoch, and a new stream has no release.
  static bool IsReturning(const proto::StreamRecord& record) {
    return record.ticket().link_id() != 0 && record.released_epoch() >= record.viewer_epoch() &&
           !HasPlayerReport(record);
  }

  // Returns whether the request of `record` has to leave the group's capacity to a waiting player.
  [[nodiscard]] bool Blocks(const proto::StreamRecord& record, TimePoint now) {
    std::erase_if(expiry_times_, [now](const auto& entry) { return entry.second <= now; });
    return !expiry_times_.empty() && !IsReturning(record);
  }

  void RecordDecision(const proto::StreamRecord& record, bool is_admitted, TimePoint now) {
    if (is_admitted) {
      expiry_times_.erase(GetStreamId(record));
    } else if (IsReturning(record)) {
      expiry_times_[GetStreamId(record)] = now + kWaitTimeout;
    }
  }

 private:
  // A gateway repeats the request every second, and a player repeats its own a second after it has timed out.
  static constexpr Duration kWaitTimeout = 3s;

  std::map<StreamId, TimePoint> expiry_times_;
};

}  // namespace stripecast
