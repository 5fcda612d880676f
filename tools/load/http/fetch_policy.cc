#include "tools/load/http/fetch_policy.h"

namespace stripecast {
namespace {

class DefaultFetchPolicy final : public FetchPolicy {
 public:
  DefaultFetchPolicy(const EventLoop& loop, ServerSelector& selector) : loop_(loop), selector_(selector) {}

  FetchAttempt PlanAttempt(const FetchState& state) override {
    return {selector_.SelectServer(state.location), loop_.Now(), kIdleTimeout};
  }
  void RecordSuccess(const FetchAttempt& /*attempt*/) override {}
  Duration RecordFailure(const FetchState& /*state*/, const FetchAttempt& attempt, const Error& /*error*/) override {
    selector_.AvoidServer(attempt.server);
    return kRetryDelay;
  }

 private:
  static constexpr Duration kIdleTimeout = 10s;
  static constexpr Duration kRetryDelay = 1s;

  const EventLoop& loop_;
  ServerSelector& selector_;
};

// After an error or a short silence, asks the next server for the remainder. A server that has answered another request
// meanwhile is alive and may be waiting for its own source, so it gets a second attempt. The timeout doubles after
// every second one, so that an overloaded server still completes a response.
class LoaderFetchPolicy final : public FetchPolicy {
 public:
  LoaderFetchPolicy(const EventLoop& loop, ServerSelector& selector, Duration idle_timeout)
      : loop_(loop), selector_(selector), idle_timeout_(idle_timeout) {}

  FetchAttempt PlanAttempt(const FetchState& state) override {
    const Duration timeout = idle_timeout_ * (1 << std::min(state.timeout_count / 2, kMaxDoublingCount));
    return {selector_.SelectServer(state.location), loop_.Now(), timeout, /*requests_remainder=*/true};
  }

  void RecordSuccess(const FetchAttempt& attempt) override {
    answering_server_ = attempt.server.get();
    answer_time_ = loop_.Now();
  }

  Duration RecordFailure(const FetchState& state, const FetchAttempt& attempt, const Error& error) override {
    const bool is_timeout = error.code == ErrorCode::kTimeout;
    const bool is_alive = answering_server_ == attempt.server.get() && answer_time_ > attempt.start_time;
    if (!is_timeout || !is_alive || state.timeout_count % 2 == 1) selector_.AvoidServer(attempt.server);
    return is_timeout ? 0s : kErrorRetryDelay;
  }

 private:
  static constexpr uint32_t kMaxDoublingCount = 3;
  static constexpr Duration kErrorRetryDelay = 100ms;

  const EventLoop& loop_;
  ServerSelector& selector_;
  Duration idle_timeout_;
  const HttpServerAddress* answering_server_ = nullptr;
  TimePoint answer_time_;
};

}  // namespace

std::unique_ptr<FetchPolicy> CreateFetchPolicy(PlayerKind kind, const EventLoop& loop, ServerSelector& selector,
                                               Duration loader_idle_timeout) {
  if (kind == PlayerKind::kHttpDefault) return std::make_unique<DefaultFetchPolicy>(loop, selector);
  return std::make_unique<LoaderFetchPolicy>(loop, selector, loader_idle_timeout);
}

}  // namespace stripecast
