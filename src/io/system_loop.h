#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <random>

#include "io/event_loop.h"
#include "io/timer_queue.h"
#include "io/worker_pool.h"

namespace stripecast {

// The EventLoop of a real thread, on an io_context that must outlive it.
class SystemLoop final : public EventLoop {
 public:
  explicit SystemLoop(boost::asio::io_context& context);

  [[nodiscard]] TimePoint Now() const override;
  [[nodiscard]] WallTime GetWallTime() const override;
  uint64_t GenerateRandom() override { return random_(); }
  std::unique_ptr<Timer> CreateTimer(Callback<> on_expiry) override {
    return timers_.CreateTimer(std::move(on_expiry));
  }
  void Post(Callback<> task) override;
  void RunOnWorker(Callback<> work, Callback<> on_done) override;

 private:
  void SetWakeup(TimePoint time);

  boost::asio::io_context& context_;
  boost::asio::steady_timer wakeup_timer_;
  TimerQueue timers_;
  std::mt19937_64 random_;
  WorkerPool workers_;
};

}  // namespace stripecast
