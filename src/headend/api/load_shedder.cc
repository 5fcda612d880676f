#include "headend/api/load_shedder.h"

namespace stripecast {
namespace {

constexpr Duration kMaxOverloadWait = 25ms;
constexpr Duration kMaxOverloadStartWait = 200ms;
// A run of refusals can empty the queue, which must not end the overload.
constexpr Duration kMaxBacklogGap = 500ms;

}  // namespace

LoadShedder::LoadShedder(EventLoop& loop) : loop_(loop), timer_(loop.CreateTimer([this] { ServeQueue(); })) {}

void LoadShedder::RequestPermit(RequestPriority priority, Callback<Permit> on_decided) {
  if (queue_.empty() && start_times_.size() < kMaxActiveCount) return on_decided(IssuePermit());
  const TimePoint now = loop_.Now();
  if (now - std::exchange(last_backlog_time_, now) > kMaxBacklogGap) backlog_start_time_ = now;
  const Duration max_wait = priority == RequestPriority::kStart ? kMaxOverloadStartWait : kMaxOverloadWait;
  if (!queue_.empty() && now - backlog_start_time_ > kMaxBurstWait && now - queue_.front().arrival_time > max_wait)
    return on_decided(nullptr);
  queue_.push_back({now, std::move(on_decided)});
  if (!timer_->IsRunning()) timer_->StartAt(now);
}

LoadShedder::Permit LoadShedder::IssuePermit() {
  start_times_[++last_id_] = loop_.Now();
  return {this, [this, token = lifetime_.GetToken(), id = last_id_](void* /*shedder*/) {
            if (token.expired()) return;
            start_times_.erase(id);
            if (!queue_.empty()) timer_->StartAfter({});
          }};
}

void LoadShedder::ServeQueue() {
  const TimePoint now = loop_.Now();
  while (!start_times_.empty() && start_times_.begin()->second + kMaxActiveTime <= now)
    start_times_.erase(start_times_.begin());
  while (!queue_.empty()) {
    const TimePoint deadline = queue_.front().arrival_time + kMaxBurstWait;
    if (now < deadline && start_times_.size() >= kMaxActiveCount)
      return timer_->StartAt(std::min(deadline, start_times_.begin()->second + kMaxActiveTime));
    Callback<Permit> on_decided = std::move(queue_.front().on_decided);
    queue_.pop_front();
    on_decided(now < deadline ? IssuePermit() : nullptr);
  }
}

}  // namespace stripecast
