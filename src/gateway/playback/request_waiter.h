#pragma once

#include <vector>

#include "base/callback.h"
#include "base/task.h"
#include "gateway/playback/retryable.h"
#include "gateway/playback/transfer_queue.h"
#include "io/event_loop.h"

namespace stripecast {

// How long one request of a player may wait.
struct RequestScope {
  // A load balancer takes a much longer wait for a failure of the gateway.
  static constexpr Duration kTimeout = 25s;

  AbortFlag is_aborted;
  TimePoint start_time;
};

// A condition variable for the requests of one playback. Not thread-safe.
class RequestWaiter {
 public:
  explicit RequestWaiter(EventLoop& loop)
      : loop_(loop), timer_(loop.CreateTimer([this] {
          wake_time_ = TimePoint::max();
          for (auto& waiter : std::exchange(waiters_, {})) waiter();
        })) {}

  // Wakes all waiters after the current callback.
  void NotifyAll() {
    if (!waiters_.empty()) WakeAt(loop_.Now());
  }

  // Returns a NotifyAll that any thread may call, also after the waiter's destruction.
  [[nodiscard]] std::function<void()> CreateNotifier() {
    return [&loop = loop_, notify = lifetime_.Bind([this] { NotifyAll(); })] { loop.Post(notify); };
  }

  // Waits for the next notification or `wake_time`; spurious wakeups are possible. Fails with kUnavailable if the
  // request is aborted or overdue. `cause` completes that error's message.
  Task<> Wait(const RequestScope& scope, std::string_view cause, TimePoint wake_time = TimePoint::max()) {
    const TimePoint now = loop_.Now();
    if (*scope.is_aborted) co_return MakeAbortError();
    if (now >= scope.start_time + RequestScope::kTimeout) {
      co_return MakeError(ErrorCode::kUnavailable, "the request has waited for {} s: {}",
                          ToSeconds(RequestScope::kTimeout), cause);
    }
    WakeAt(std::min(wake_time, now + kAbortCheckInterval));
    const auto wakeup = CallAsync([this](Callback<> on_wakeup) { waiters_.push_back(std::move(on_wakeup)); });
    co_return co_await wakeup;
  }

  // Waits until `transfer` may start. Fails as Wait does.
  Task<> AwaitTurn(const RequestScope& scope, std::string_view cause, TransferQueue& queue,
                   TransferQueue::Transfer transfer) {
    if (queue.TryAcquire(transfer.byte_count, loop_.Now())) co_return {};
    TransferQueue::Turn turn(queue, transfer, CreateNotifier(), loop_.Now());
    while (!turn.TryAcquire(loop_.Now())) {
      const Result<> woken = co_await Wait(scope, cause, turn.retry_time());
      if (!woken) co_return woken;
    }
    co_return {};
  }

 private:
  static constexpr Duration kAbortCheckInterval = 250ms;

  void WakeAt(TimePoint time) {
    if (time < wake_time_) timer_->StartAt(wake_time_ = time);
  }

  EventLoop& loop_;
  std::vector<Callback<>> waiters_;
  TimePoint wake_time_ = TimePoint::max();
  std::unique_ptr<Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace stripecast
