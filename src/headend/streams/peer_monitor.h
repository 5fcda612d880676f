#pragma once

#include <set>

#include "headend/streams/stream_context.h"

namespace stripecast {

// Exchanges a clock reading with every live head-end twice a second. That gives all of them one clock for the order of
// starts, whatever their wall clocks say, and shows which of them this one cannot reach. Not thread-safe.
class PeerMonitor {
 public:
  PeerMonitor(StreamContext context, RpcServer& server);

  // Returns a value for StreamViewer.start_epoch: the latest wall time of any head-end. It rises with each call.
  uint64_t ReadStartClock();
  // Makes the clock of every head-end exceed a stored `start_epoch`, which an earlier process may have issued.
  void ObserveStartEpoch(uint64_t start_epoch);
  // Returns true if the head-end at `rpc_address` is live in etcd, but did not answer the last exchange.
  [[nodiscard]] bool IsUnreachable(const std::string& rpc_address) const {
    return unreachable_addresses_.contains(rpc_address);
  }

 private:
  void ExchangeReadings();
  void AdvanceStartClock(uint64_t unix_us);

  StreamContext context_;
  std::string own_address_;
  uint64_t reading_unix_us_ = 0;
  TimePoint reading_time_;
  std::set<std::string> unreachable_addresses_;
  std::unique_ptr<Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace stripecast
