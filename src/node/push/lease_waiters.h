#pragma once

#include <spdlog/spdlog.h>

#include <vector>

#include "node/positions/position_service.h"

namespace stripecast {

// Holds the streams that may send nothing until the node has its peers' leases again. One timer serves them all,
// because a lack of CPU time is one reason for which leases lapse. Not thread-safe.
class LeaseWaiters {
 public:
  // `positions` must outlive the object.
  LeaseWaiters(EventLoop& loop, const PositionService& positions)
      : positions_(positions), timer_(loop.CreateTimer([this] { CheckLease(); })) {}

  // Runs `on_leased` once the node has the leases, but not inside this call.
  void AddWaiter(Callback<> on_leased) {
    waiters_.push_back(std::move(on_leased));
    if (timer_->IsRunning()) return;
    spdlog::warn("this node sends no media, because it has leases from too few of its peers");
    timer_->StartAfter(kCheckInterval);
  }

 private:
  static constexpr Duration kCheckInterval = 50ms;

  void CheckLease() {
    if (!positions_.CheckLease()) return timer_->StartAfter(kCheckInterval);
    spdlog::info("this node has its peers' leases again");
    for (Callback<>& on_leased : std::exchange(waiters_, {})) on_leased();
  }

  const PositionService& positions_;
  std::vector<Callback<>> waiters_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace stripecast
