#pragma once

#include <deque>

#include "io/event_loop.h"
#include "io/timer_queue.h"
#include "tests/simulation/runtime/simulated_host.h"

namespace stripecast {

// The event loop of a simulated process. Its clock has a random origin and the host's rate.
class SimulatedLoop final : public EventLoop {
 public:
  SimulatedLoop(SimulatedWorld& world, SimulatedHost& host);

  [[nodiscard]] TimePoint Now() const override;
  [[nodiscard]] WallTime GetWallTime() const override { return wall_origin_ + (Now() - origin_); }
  void ShiftWallClock(Duration offset) { wall_origin_ += offset; }
  uint64_t GenerateRandom() override { return world_.random().Generate(); }
  std::unique_ptr<Timer> CreateTimer(Callback<> on_expiry) override {
    return timers_.CreateTimer(std::move(on_expiry));
  }
  void Post(Callback<> task) override;
  void RunOnWorker(Callback<> work, Callback<> on_done) override;

  // Posts `task` after `delay` of true time.
  void PostAfter(Duration delay, Callback<> task);
  // Charges a system call that transfers `byte_count` bytes. Later tasks wait for that time; a process has one core.
  void ChargeCall(size_t byte_count) {
    unpaid_cpu_seconds_ +=
        host_.cpu_costs.seconds_per_call + (host_.cpu_costs.seconds_per_byte * static_cast<double>(byte_count));
  }
  [[nodiscard]] double cpu_seconds() const { return cpu_seconds_; }
  void SetPaused(bool is_paused);
  // No callback runs afterwards, and the process's transport and disk have no further effect.
  void Kill() { is_killed_ = true; }
  [[nodiscard]] bool is_paused() const { return is_paused_; }
  [[nodiscard]] bool is_killed() const { return is_killed_; }

  [[nodiscard]] SimulatedWorld& world() const { return world_; }
  [[nodiscard]] SimulatedHost& host() const { return host_; }

 private:
  void SetWakeup(TimePoint time);
  void ScheduleTasks();
  void RunTasks();
  // Returns the time for which the calls that were charged so far keep the process from running.
  Duration SettleCpuTime();

  SimulatedWorld& world_;
  SimulatedHost& host_;
  double clock_rate_;
  TimePoint origin_;
  WallTime wall_origin_;
  TimerQueue timers_;
  double cpu_seconds_ = 0;
  double unpaid_cpu_seconds_ = 0;
  uint64_t wakeup_count_ = 0;
  bool are_tasks_scheduled_ = false;
  bool is_paused_ = false;
  bool is_killed_ = false;
  Lifetime lifetime_;
  std::map<uint64_t, Callback<>> delayed_tasks_;  // Held here, since a task may own objects that refer to the loop.
  uint64_t delayed_task_count_ = 0;
  std::deque<Callback<>> tasks_;
};

}  // namespace stripecast
