#pragma once

#include "auth/key_ring.h"
#include "base/metrics.h"
#include "base/recent_counter.h"
#include "client/api/headend_client.h"
#include "gateway/gateway_options.h"
#include "gateway/playback/gateway_capacity.h"

namespace stripecast {

// Sends a summary of the gateway's metrics to each head-end once a second, and when a start needs a current limit.
// Their answers state what all gateways together may still admit. Failures are ignored.
class StatusReporter {
 public:
  // `keys` and `capacity` must outlive the reporter.
  StatusReporter(Runtime runtime, const KeyRing& keys, const GatewayOptions& options, GatewayCapacity& capacity);

 private:
  struct RecentIncrease {
    // Returns the increase of `counter` in the last kRecentPeriod.
    uint32_t SampleCounter(const prometheus::Counter& counter, TimePoint now);

    RecentCounter recent_count;
    double last_value = 0;
  };

  void SendStatus();
  // Runs `done` after the first answer to a later status, or once every head-end has failed.
  void RefreshLimit(Callback<> done);

  Runtime runtime_;
  const KeyRing& keys_;
  GatewayCapacity& capacity_;
  std::string name_;
  std::string machine_;
  std::string instance_id_;
  std::vector<std::unique_ptr<HeadendClient>> headends_;
  RecentIncrease stalls_;
  RecentIncrease refusals_;
  std::vector<Callback<>> waiters_;  // For the next status.
  uint64_t sent_status_id_ = 0;
  uint64_t completed_status_id_ = 0;  // The latest that has an answer, or has failed.
  std::unique_ptr<Timer> timer_;
};

}  // namespace stripecast
