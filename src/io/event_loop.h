#pragma once

#include <cstdint>
#include <memory>

#include "base/callback.h"
#include "base/time.h"

namespace stripecast {

// A one-shot timer that can be restarted. Destruction cancels it, also from inside its own callback.
class Timer {
 public:
  virtual ~Timer() = default;
  // Replaces any earlier expiry time. A time in the past fires on a later loop iteration.
  virtual void StartAt(TimePoint expiry_time) = 0;
  virtual void StartAfter(Duration delay) = 0;
  virtual void Cancel() = 0;
  [[nodiscard]] virtual bool IsRunning() const = 0;
};

// The clock, the scheduler and the source of randomness of one thread. All state of a component belongs to one loop.
// Components use no other clock, thread or random source, so that the simulator can replay them.
class EventLoop {
 public:
  virtual ~EventLoop() = default;

  [[nodiscard]] virtual TimePoint Now() const = 0;
  [[nodiscard]] virtual WallTime GetWallTime() const = 0;
  // For ids, seeds and jitter; not for keys.
  virtual uint64_t GenerateRandom() = 0;

  virtual std::unique_ptr<Timer> CreateTimer(Callback<> on_expiry) = 0;
  // Runs `task` on the loop after the current callback, in posting order. The only thread-safe method.
  virtual void Post(Callback<> task) = 0;
  // Runs the blocking or CPU-bound `work` on another thread, then `on_done` on the loop. `work` must own its data.
  virtual void RunOnWorker(Callback<> work, Callback<> on_done) = 0;
};

// Completes `completion` with `result` after the current callback.
template <typename T, typename Value>
void PostResult(EventLoop& loop, Completion<T> completion, Value result) {
  loop.Post([completion = std::move(completion), result = Result<T>(std::move(result))]() mutable {
    completion(std::move(result));
  });
}

}  // namespace stripecast
