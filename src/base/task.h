#pragma once

#include <coroutine>
#include <exception>
#include <functional>
#include <list>
#include <optional>
#include <utility>

#include "base/callback.h"

namespace stripecast {

// A coroutine that produces a Result<T>. It starts at once and runs until it first has to wait. Destroying the Task
// cancels the coroutine and every Task that it owns; do that only while it is suspended. A reference parameter must
// outlive the Task unless it is used only before the first co_await. Not thread-safe.
//
// g++ 12 destroys some temporaries of a co_await expression twice, so such an expression must contain no
// brace-initialized struct, no lambda that captures an object by value, and no conditional operator.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type {  // NOLINT(readability-identifier-naming)
    struct FinalAwaiter : std::suspend_always {
      void await_suspend(std::coroutine_handle<promise_type> handle) const noexcept {
        if (auto on_done = std::move(handle.promise().on_done)) on_done();
      }
    };

    // Keeps the promise from being aggregate-initialized with the coroutine's arguments.
    promise_type() = default;
    Task get_return_object() { return Task(std::coroutine_handle<promise_type>::from_promise(*this)); }
    std::suspend_never initial_suspend() { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void return_value(Result<T> value) { result.emplace(std::move(value)); }
    void unhandled_exception() { std::terminate(); }

    std::optional<Result<T>> result;
    Callback<> on_done;
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, nullptr)) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  [[nodiscard]] bool IsDone() const { return handle_.done(); }

  // Yields the result. Await a Task at most once.
  auto operator co_await() const {
    struct Awaiter {
      [[nodiscard]] bool await_ready() const { return handle.done(); }
      void await_suspend(std::coroutine_handle<> waiter) const { handle.promise().on_done = waiter; }
      [[nodiscard]] Result<T> await_resume() const { return std::move(*handle.promise().result); }
      std::coroutine_handle<promise_type> handle;
    };
    return Awaiter{handle_};
  }

 private:
  friend class TaskGroup;
  explicit Task(std::coroutine_handle<promise_type> handle) : handle_(handle) {}

  std::coroutine_handle<promise_type> handle_;
};

// Calls `function(arguments..., completion)` and returns a Task for the completion's result:
//   auto synced = co_await CallAsync(&Disk::SyncFile, disk, path);
// The completion also converts to a Callback<>, which counts as success.
template <typename T = void, typename Function, typename... Arguments>
Task<T> CallAsync(Function&& function, Arguments&&... arguments) {
  struct HandleRecorder : std::suspend_always {
    void await_suspend(std::coroutine_handle<> current) const { *destination = current; }
    std::coroutine_handle<>* destination;
  };
  std::coroutine_handle<> handle;
  std::optional<Result<T>> result;
  const Lifetime lifetime;
  std::invoke(std::forward<Function>(function), std::forward<Arguments>(arguments)...,
              lifetime.Bind([&](auto... value) {
                result.emplace(std::move(value)...);
                if (handle) handle.resume();
              }));
  const HandleRecorder recorder{{}, &handle};
  if (!result) co_await recorder;
  co_return std::move(*result);
}

// Returns the values of `tasks` in order. The first error in that order cancels the rest.
template <typename T>
Task<std::vector<T>> CollectResults(std::vector<Task<T>> tasks) {
  std::vector<T> values;
  for (const Task<T>& task : tasks) {
    auto value = co_await task;
    if (!value) co_return ForwardError(value);
    values.push_back(std::move(*value));
  }
  co_return values;
}

// Owns concurrent tasks and records the first error among them. Destruction cancels those that are still running.
class TaskGroup {
 public:
  TaskGroup() = default;
  TaskGroup(const TaskGroup&) = delete;
  TaskGroup& operator=(const TaskGroup&) = delete;

  void AddTask(Task<> task) {
    const auto position = tasks_.insert(tasks_.end(), std::move(task));
    if (position->IsDone()) return RemoveTask(position);
    position->handle_.promise().on_done = [this, position] { RemoveTask(position); };
  }

  [[nodiscard]] bool HasFailed() const { return !result_; }
  [[nodiscard]] size_t running_count() const { return tasks_.size(); }

  // Waits until every task has succeeded or one has failed. One call at a time.
  Task<> WaitForResult() {
    while (!tasks_.empty() && !HasFailed()) {
      const auto removal = CallAsync([this](Callback<> on_removed) { on_task_removed_ = std::move(on_removed); });
      co_await removal;
    }
    co_return result_;
  }

 private:
  void RemoveTask(std::list<Task<>>::iterator position) {
    if (result_) result_ = *position->handle_.promise().result;
    tasks_.erase(position);
    if (auto on_removed = std::exchange(on_task_removed_, nullptr)) on_removed();
  }

  Result<> result_;
  Callback<> on_task_removed_;
  std::list<Task<>> tasks_;
};

}  // namespace stripecast
