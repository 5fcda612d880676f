#pragma once

#include <set>

#include "base/task.h"
#include "headend/streams/stream_context.h"
#include "protocol/stream_operation.pb.h"

namespace stripecast {

// Exchanges a clock reading with every live head-end twice a second. That gives all of them one clock for the order of
// starts, whatever their wall clocks say, and shows which of them this one cannot reach. Not thread-safe.
class PeerMonitor {
 public:
  PeerMonitor(StreamContext context, RpcServer& server);

  // Returns a value for StreamViewer.start_epoch: the latest wall time of any head-end. It rises with each call.
  uint64_t ReadStartClock();
  // Returns the start epoch of a viewer that has asked to start at `start_time`. After a restart, the wall clocks may
  // be behind the epochs of earlier streams, so it first waits until a group's recovery, here or at a peer, has
  // restored the clock. It fails if none does within about a second, unless a peer that may own a group cannot be
  // asked.
  Task<uint64_t> IssueStartEpoch(TimePoint start_time);
  // Makes the clock of every head-end exceed a stored `start_epoch`, which an earlier process may have issued.
  void ObserveStartEpoch(uint64_t start_epoch);
  // Returns true if the head-end at `rpc_address` is live in etcd, but did not answer the last exchange.
  [[nodiscard]] bool IsUnreachable(const std::string& rpc_address) const {
    return unreachable_addresses_.contains(rpc_address);
  }

 private:
  void ExchangeReadings();
  void AdvanceStartClock(uint64_t unix_us);
  proto::StartClockReading MakeReading();
  void AdoptReading(const proto::StartClockReading& reading);

  StreamContext context_;
  std::string own_address_;
  uint64_t reading_unix_us_ = 0;
  TimePoint reading_time_;
  bool is_restored_ = false;  // See proto::StartClockReading.
  std::set<std::string> unreachable_addresses_;
  std::unique_ptr<Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace stripecast
