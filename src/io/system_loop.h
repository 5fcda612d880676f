#pragma once

#include <ev++.h>

#include <atomic>
#include <condition_variable>
#include <deque>
#include <list>
#include <mutex>
#include <random>

#include "base/token_bucket.h"
#include "io/event_loop.h"
#include "io/io_threads.h"
#include "io/timer_queue.h"
#include "io/worker_pool.h"

namespace stripecast {

// The EventLoop of a real thread, on libev.
//
// Waking up for each message costs more than handling it, so a loop with many sockets collects events for a few
// milliseconds. See journal/cpu-per-viewer.md.
//
// The first message of a kind in a wakeup also costs several times as much as the next, whose code is in the cache. A
// viewer's messages are seconds apart and have seconds of slack, so such a loop *defers* their sockets: it polls them
// only once in kDeferralInterval. The tasks that their callbacks post do not wake another loop that does the same. See
// journal/server-cpu-time.md.
class SystemLoop final : public EventLoop {
 public:
  static constexpr Duration kDeferralInterval = 19ms;
  // With fewer sockets, most polls would find no message.
  static constexpr size_t kMinDeferringSocketCount = 128;

  SystemLoop();

  [[nodiscard]] TimePoint Now() const override;
  [[nodiscard]] WallTime GetWallTime() const override;
  uint64_t GenerateRandom() override { return random_(); }
  std::unique_ptr<Timer> CreateTimer(Callback<> on_expiry) override {
    return timers_.CreateTimer(std::move(on_expiry));
  }
  void Post(Callback<> task) override;
  void RunOnWorker(Callback<> work, Callback<> on_done) override;

  IoThreads& io_threads() { return *io_threads_; }

  // See SystemRuntime.
  void HandleSignal(int signal_number, Callback<> handler);
  void Run();
  void Stop();

 private:
  friend class Socket;

  struct SignalWatcher {
    explicit SignalWatcher(ev::loop_ref loop) : watcher(loop) {}
    void OnSignal() { handler(); }

    ev::sig watcher;
    Callback<> handler;
  };

  struct PostedTask {
    Callback<> callback;
    bool is_deferred = false;
  };

  // Polls once, and returns whether any event is pending.
  bool PollEvents(int poll_flags);
  void RunDeferredEvents();
  void RunTasks();
  void WaitForWork();
  // Reports time without a core as idle time, because moving work to other threads would then only cost more CPU.
  void RecordPreemptedTime();
  // Requires mutex_.
  void EndWait();

  ev::dynamic_loop events_{ev::EPOLL};
  ev::async task_watcher_{events_};
  ev::timer timeout_watcher_{events_};
  std::list<SignalWatcher> signal_watchers_;
  size_t socket_count_ = 0;
  ev::dynamic_loop deferred_events_{ev::EPOLL};
  size_t deferred_socket_count_ = 0;
  TimePoint deferred_poll_time_;
  TokenBucket wakeups_;

  TimePoint wakeup_time_ = TimePoint::max();
  TimePoint cpu_sample_time_;
  Duration accounted_time_{};  // The thread's CPU time at cpu_sample_time_, less its waits since.
  TimerQueue timers_;
  std::mt19937_64 random_;

  std::mutex mutex_;
  std::condition_variable task_posted_;
  std::deque<PostedTask> tasks_;  // Guarded by mutex_.
  bool is_wait_bounded_ = false;  // By deferred_poll_time_. Guarded by mutex_.
  std::atomic<bool> is_waiting_ = false;
  std::atomic<bool> is_stopping_ = false;
  WorkerPool workers_;
  std::unique_ptr<IoThreads> io_threads_ = std::make_unique<IoThreads>(*this);
};

}  // namespace stripecast
