#include "io/system_loop.h"

#include "io/thread_cpu_time.h"

namespace stripecast {
namespace {

// High enough that jobs which block, such as writes to a pipe, do not delay the others.
constexpr size_t kMaxWorkerCount = 256;
// Tasks that post more tasks keep sockets and timers waiting for at most about this long.
constexpr Duration kMaxTaskBatchDuration = 2ms;

constexpr size_t kMinBatchingSocketCount = 500;
constexpr double kMaxWakeupsPerSecond = 173;  // Not in step with the kernel's tick, which samples CPU time.
constexpr double kMaxWakeupBurst = 50;

// libev's first poll returns at most this many events, so more may be ready.
constexpr unsigned kMinFullPollEventCount = 64;

// Whether this thread runs the callback of a deferred socket, or a task that such a callback has caused.
thread_local bool is_work_deferred = false;  // NOLINT(*-avoid-non-const-global-variables)

uint64_t GenerateSeed() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>()(device);
}

// The callback of a watcher that only ends the wait for events.
template <typename Watcher>
void IgnoreEvent(Watcher& /*watcher*/, int /*events*/) {}

}  // namespace

SystemLoop::SystemLoop()
    : wakeups_(kMaxWakeupsPerSecond, kMaxWakeupBurst, Now()),
      timers_(*this, [this](TimePoint time) { wakeup_time_ = time; }),
      random_(GenerateSeed()),
      workers_(kMaxWorkerCount) {
  for (const ev::loop_ref loop : {ev::loop_ref(events_), ev::loop_ref(deferred_events_)})
    ev_set_invoke_pending_cb(loop, [](struct ev_loop* /*loop*/) {});  // Run invokes the callbacks.
  timeout_watcher_.set<IgnoreEvent<ev::timer>>();
  task_watcher_.set<IgnoreEvent<ev::async>>();
  task_watcher_.start();
}

TimePoint SystemLoop::Now() const { return std::chrono::floor<Duration>(std::chrono::steady_clock::now()); }

WallTime SystemLoop::GetWallTime() const { return std::chrono::floor<Duration>(std::chrono::system_clock::now()); }

void SystemLoop::Post(Callback<> task) {
  const std::scoped_lock lock(mutex_);
  tasks_.push_back({std::move(task), is_work_deferred});
  if (is_waiting_ && !(is_work_deferred && is_wait_bounded_)) EndWait();
}

void SystemLoop::RunOnWorker(Callback<> work, Callback<> on_done) {
  workers_.Submit([this, work = std::move(work), on_done = std::move(on_done)]() mutable {
    std::exchange(work, nullptr)();
    Post(std::move(on_done));
  });
}

void SystemLoop::HandleSignal(int signal_number, Callback<> handler) {
  SignalWatcher& entry = signal_watchers_.emplace_back(events_);
  entry.handler = std::move(handler);
  entry.watcher.set<SignalWatcher, &SignalWatcher::OnSignal>(&entry);
  entry.watcher.start(signal_number);
}

void SystemLoop::Run() {
  while (!is_stopping_) {
    if (Now() >= wakeup_time_) {
      wakeup_time_ = TimePoint::max();
      timers_.RunExpired();
    }
    if (deferred_socket_count_ > 0 && Now() >= deferred_poll_time_) RunDeferredEvents();
    RunTasks();
    if (is_stopping_) break;
    if (!PollEvents(EVRUN_NOWAIT)) {
      const TimePoint start_time = Now();
      WaitForWork();
      const TimePoint end_time = Now();
      accounted_time_ -= end_time - start_time;
      io_threads_->RecordIdleTime(start_time, end_time);
    }
    RecordPreemptedTime();
    ev_invoke_pending(events_);
  }
  const std::scoped_lock lock(mutex_);  // Waits until Stop has returned, so that the caller may destroy the loop.
  is_stopping_ = false;
}

void SystemLoop::Stop() {
  const std::scoped_lock lock(mutex_);
  is_stopping_ = true;
  EndWait();
}

bool SystemLoop::PollEvents(int poll_flags) {
  events_.run(poll_flags);
  is_waiting_ = false;
  return ev_pending_count(events_) > 0;
}

void SystemLoop::RunDeferredEvents() {
  deferred_events_.run(EVRUN_NOWAIT);
  if (ev_pending_count(deferred_events_) < kMinFullPollEventCount) deferred_poll_time_ = Now() + kDeferralInterval;
  is_work_deferred = true;
  ev_invoke_pending(deferred_events_);
  is_work_deferred = false;
}

void SystemLoop::RecordPreemptedTime() {
  constexpr Duration kSampleInterval = 10ms;
  const TimePoint now = Now();
  if (now - cpu_sample_time_ < kSampleInterval) return;
  const auto cpu_time = std::chrono::duration_cast<Duration>(GetThreadCpuTime());
  const Duration elapsed = now - std::exchange(cpu_sample_time_, now);
  const Duration preempted_time = elapsed - (cpu_time - std::exchange(accounted_time_, cpu_time));
  if (preempted_time > Duration::zero()) io_threads_->RecordIdleTime(now - preempted_time, now);
}

void SystemLoop::RunTasks() {
  const TimePoint end_time = Now() + kMaxTaskBatchDuration;
  std::unique_lock lock(mutex_);
  const size_t initial_task_count = tasks_.size();
  for (size_t i = 0; !tasks_.empty() && !is_stopping_ && (i < initial_task_count || Now() < end_time); ++i) {
    PostedTask task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    is_work_deferred = task.is_deferred;
    std::exchange(task.callback, nullptr)();
    lock.lock();
  }
  is_work_deferred = false;
}

void SystemLoop::WaitForWork() {
  Duration batching_delay{};
  if (socket_count_ >= kMinBatchingSocketCount) batching_delay = wakeups_.GetDelay(1, Now());
  {
    std::unique_lock lock(mutex_);
    const auto has_work = [this] { return !tasks_.empty() || is_stopping_; };
    if (has_work()) return;
    is_waiting_ = true;
    is_wait_bounded_ = deferred_socket_count_ > 0;
    if (batching_delay > Duration::zero() && task_posted_.wait_for(lock, batching_delay, has_work)) return;
  }
  if (socket_count_ >= kMinBatchingSocketCount) wakeups_.Consume(1, Now());
  ev_now_update(events_);
  const TimePoint end_time = deferred_socket_count_ > 0 ? std::min(wakeup_time_, deferred_poll_time_) : wakeup_time_;
  timeout_watcher_.start(ToSeconds(end_time - Now()));
  PollEvents(EVRUN_ONCE);
  timeout_watcher_.stop();
}

void SystemLoop::EndWait() {
  is_waiting_ = false;
  task_posted_.notify_one();
  task_watcher_.send();
}

}  // namespace stripecast
