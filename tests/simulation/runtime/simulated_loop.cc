#include "tests/simulation/runtime/simulated_loop.h"

namespace stripecast {
namespace {

constexpr WallTime kStartWallTime(1'800'000'000s);
// Less CPU time accumulates, which saves events.
constexpr double kMinSettledCpuSeconds = 200e-6;

}  // namespace

SimulatedLoop::SimulatedLoop(SimulatedWorld& world, SimulatedHost& host)
    : world_(world),
      host_(host),
      clock_rate_(host.clock_rate),
      origin_(world.random().DrawDuration(1s, 1000h)),
      wall_origin_(kStartWallTime + host.wall_clock_error),
      timers_(*this, [this](TimePoint time) { SetWakeup(time); }) {}

TimePoint SimulatedLoop::Now() const {
  return origin_ + std::chrono::duration_cast<Duration>(world_.Now().time_since_epoch() * clock_rate_);
}

void SimulatedLoop::Post(Callback<> task) {
  if (is_killed_) return;
  tasks_.push_back(std::move(task));
  ScheduleTasks();
}

void SimulatedLoop::RunOnWorker(Callback<> work, Callback<> on_done) {
  PostAfter(world_.random().DrawDuration(10us, 2ms), [work = std::move(work), on_done = std::move(on_done)]() mutable {
    std::exchange(work, nullptr)();
    on_done();
  });
}

void SimulatedLoop::PostAfter(Duration delay, Callback<> task) {
  delayed_tasks_[++delayed_task_count_] = std::move(task);
  world_.Schedule(delay, lifetime_.Bind([this, id = delayed_task_count_] {
    Post(std::move(delayed_tasks_.extract(id).mapped()));
  }));
}

void SimulatedLoop::SetPaused(bool is_paused) {
  is_paused_ = is_paused;
  ScheduleTasks();
}

void SimulatedLoop::SetWakeup(TimePoint time) {
  const Duration delay = std::chrono::ceil<Duration>(std::min<Duration>(time - Now(), 24h) / clock_rate_);
  world_.Schedule(delay, lifetime_.Bind([this, id = ++wakeup_count_] {
    if (id == wakeup_count_) Post([this] { timers_.RunExpired(); });
  }));
}

void SimulatedLoop::ScheduleTasks() {
  if (!std::exchange(are_tasks_scheduled_, true)) world_.Schedule({}, lifetime_.Bind([this] { RunTasks(); }));
}

void SimulatedLoop::RunTasks() {
  world_.running_host_name = host_.name;
  Duration busy_time{};
  while (!tasks_.empty() && !is_paused_ && !is_killed_ && busy_time == Duration::zero()) {
    Callback<> task = std::move(tasks_.front());
    tasks_.pop_front();
    task();
    busy_time = SettleCpuTime();
  }
  world_.running_host_name = {};
  are_tasks_scheduled_ = busy_time > Duration::zero();
  if (are_tasks_scheduled_) world_.Schedule(busy_time, lifetime_.Bind([this] { RunTasks(); }));
}

Duration SimulatedLoop::SettleCpuTime() {
  if (unpaid_cpu_seconds_ < kMinSettledCpuSeconds) return {};
  const double seconds = std::exchange(unpaid_cpu_seconds_, 0);
  cpu_seconds_ += seconds;
  const TimePoint now = world_.Now();
  return std::max(FromSeconds(seconds),
                  (host_.cpu_quota == nullptr ? now : host_.cpu_quota->Charge(seconds, now)) - now);
}

}  // namespace stripecast
