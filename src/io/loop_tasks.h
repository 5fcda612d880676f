#pragma once

#include "base/task.h"
#include "io/event_loop.h"

namespace stripecast {

inline Task<> SleepFor(EventLoop& loop, Duration delay) {
  std::unique_ptr<Timer> timer;
  const auto expiry = CallAsync([&](Callback<> on_expiry) { timer = loop.CreateTimer(std::move(on_expiry)); });
  timer->StartAfter(delay);
  co_return co_await expiry;
}

// Returns the Result of `work()`, which runs on a worker thread and must own its data.
template <typename Work, typename T = typename std::invoke_result_t<Work>::value_type>
Task<T> ComputeOnWorker(EventLoop& loop, Work work) {
  return CallAsync<T>([&](Completion<T> done) {
    const auto result = std::make_shared<std::optional<Result<T>>>();
    loop.RunOnWorker([result, work = std::move(work)]() mutable { result->emplace(work()); },
                     [result, done = std::move(done)]() mutable { done(std::move(**result)); });
  });
}

}  // namespace stripecast
