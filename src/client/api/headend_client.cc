#include "client/api/headend_client.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>

#include "protocol/json_fields.h"

namespace stripecast {
namespace {

constexpr Duration kProbeInterval = 250ms;
constexpr Duration kMinProbeTimeout = 750ms;
constexpr Duration kMaxProbeTimeout = 3s;
constexpr Duration kAbortCheckInterval = 100ms;
constexpr Duration kMinRetryDelay = 25ms;
constexpr Duration kMaxRetryDelay = 200ms;
// Further concurrent calls are spread over the other head-ends.
constexpr size_t kMaxCallsOnCurrentServer = 16;

class HeadendClientImpl final : public HeadendClient {
 public:
  HeadendClientImpl(Runtime runtime, std::vector<std::string> urls, std::string token)
      : loop_(runtime.loop),
        http_(HttpClient::Create(runtime)),
        probe_http_(HttpClient::Create(runtime)),
        token_(std::move(token)) {
    for (std::string& url : urls) {
      auto timer = loop_.CreateTimer([this, index = servers_.size()] { ProbeServer(index); });
      servers_.push_back({.url = std::move(url), .probe_timer = std::move(timer)});
    }
    if (!servers_.empty()) current_index_ = loop_.GenerateRandom() % servers_.size();
  }

  void Call(ApiRequest request, Callback<ApiResult> done) override {
    EraseFieldsWithoutValue(request.body);
    if (request.is_command) return CallWithCommandNumber(std::move(request), std::move(done));
    const uint64_t id = ++last_call_id_;
    PendingCall& call = calls_[id];
    call.request = std::move(request);
    call.done = std::move(done);
    call.start_time = loop_.Now();
    call.deadline_timer = loop_.CreateTimer([this, id] { ExpireCall(id); });
    call.retry_timer = loop_.CreateTimer([this, id] { SendAttempt(id); });
    if (servers_.empty()) {
      call.last_failure = "no head-end URL is configured";
      return call.deadline_timer->StartAfter(0s);
    }
    call.deadline_timer->StartAfter(call.request.timeout);
    if (call.request.is_aborted) {
      call.abort_timer = loop_.CreateTimer([this, id] { CheckAbort(id); });
      call.abort_timer->StartAfter(kAbortCheckInterval);
    }
    SendAttempt(id);
  }

  [[nodiscard]] TimePoint GetMonotonicTime() const override { return loop_.Now(); }

  uint64_t GenerateRequestId() override { return loop_.GenerateRandom(); }

  void SetToken(std::string token) override { token_ = std::move(token); }

 private:
  struct PendingCall {
    ApiRequest request;
    Callback<ApiResult> done;
    TimePoint start_time;
    std::unique_ptr<Timer> deadline_timer;
    std::unique_ptr<Timer> retry_timer;
    std::unique_ptr<Timer> attempt_timer;
    std::unique_ptr<Timer> abort_timer;
    std::vector<Callback<>> attempt_cancelers;
    size_t failure_count = 0;
    Duration retry_delay = kMinRetryDelay;
    std::string last_failure = "no head-end answered";
    std::optional<std::string> last_api_error;  // It explains more than the connection error of another head-end.
  };

  struct Server {
    std::string url;
    std::unique_ptr<Timer> probe_timer;
    bool is_probing = false;
    bool is_silent = false;                     // It has not answered since a probe failed.
    Duration probe_timeout = kMinProbeTimeout;  // Doubles after a failure, for a client on a slow network.
    std::set<uint64_t> call_ids;
  };

  void CallWithCommandNumber(ApiRequest request, Callback<ApiResult> done) {
    ApiRequest number_request{.method = "POST", .target = "/v1/commands", .timeout = request.timeout};
    Call(std::move(number_request),
         [this, request = std::move(request), done = std::move(done)](ApiResult number) mutable {
           if (!number) return done(std::move(number));
           request.target += "?command=" + (*number)["command"].dump();
           request.is_command = false;
           Call(std::move(request), std::move(done));
         });
  }

  [[nodiscard]] size_t SelectServer() const {
    size_t selected_index = current_index_;
    if (servers_[selected_index].call_ids.size() < kMaxCallsOnCurrentServer) return selected_index;
    for (size_t index = 0; index < servers_.size(); ++index) {
      const Server& server = servers_[index];
      if (!server.is_silent && server.call_ids.size() < servers_[selected_index].call_ids.size())
        selected_index = index;
    }
    return selected_index;
  }

  void SendAttempt(uint64_t id) {
    PendingCall& call = calls_.at(id);
    // CheckAbort then completes the call, unless its caller is waiting again.
    if (call.abort_timer && call.request.is_aborted()) return call.retry_timer->StartAfter(kAbortCheckInterval);
    if (call.request.sends_age) call.request.body["age_ms"] = (loop_.Now() - call.start_time) / 1ms;
    const size_t index = call.failure_count == 0 ? SelectServer() : current_index_;
    Server& server = servers_[index];
    server.call_ids.insert(id);
    if (!server.is_probing && !server.probe_timer->IsRunning()) server.probe_timer->StartAfter(kProbeInterval);
    if (call.request.attempt_timeout) {
      call.attempt_timer = loop_.CreateTimer([this, id, index] { ExpireAttempt(id, index); });
      call.attempt_timer->StartAfter(*call.request.attempt_timeout);
    }
    HttpRequest request{.method = call.request.method,
                        .target = call.request.target,
                        .headers = {{"authorization", "Bearer " + token_}, {"content-type", "application/json"}},
                        .body = call.request.body.is_null() ? "" : SerializeJson(call.request.body)};
    call.attempt_cancelers.push_back(
        http_->Send(server.url, std::move(request), call.request.timeout,
                    [this, id, index, attempt = call.failure_count](const Result<HttpResponse>& response) {
                      HandleResponse(id, index, attempt, response);
                    }));
  }

  void CheckAbort(uint64_t id) {
    PendingCall& call = calls_.at(id);
    if (!call.request.is_aborted()) return call.abort_timer->StartAfter(kAbortCheckInterval);
    const std::string message = fmt::format("{} {} was aborted", call.request.method, call.request.target);
    CompleteCall(id, std::unexpected(ApiError{{ErrorCode::kUnavailable, message}}));
  }

  // An abandoned attempt still completes its call if it succeeds.
  void HandleResponse(uint64_t id, size_t server_index, size_t attempt, const Result<HttpResponse>& response) {
    if (response) servers_[server_index].is_silent = false;
    const auto call = calls_.find(id);
    if (call == calls_.end()) return;
    ApiResult result = response ? DecodeApiResult(*response)
                                : std::unexpected(ApiError{{ErrorCode::kUnavailable, response.error().message}});
    if (result) return CompleteCall(id, std::move(result));
    if (attempt != call->second.failure_count) return;
    const ErrorCode code = result.error().code;
    if (code != ErrorCode::kUnavailable && code != ErrorCode::kTimeout) return CompleteCall(id, std::move(result));
    if (response) call->second.last_api_error = result.error().message;
    RetryCall(id, server_index, result.error().message);
  }

  // Tries each head-end in turn, and waits after each full round.
  void RetryCall(uint64_t id, size_t server_index, const std::string& failure) {
    servers_[server_index].call_ids.erase(id);
    if (current_index_ == server_index) current_index_ = (server_index + 1) % servers_.size();
    PendingCall& call = calls_.at(id);
    call.last_failure = failure;
    call.attempt_timer.reset();
    if (++call.failure_count % servers_.size() != 0) return SendAttempt(id);
    const auto jitter = Duration(loop_.GenerateRandom() % call.retry_delay.count());
    call.retry_timer->StartAfter(call.retry_delay / 2 + jitter);
    call.retry_delay = std::min(2 * call.retry_delay, kMaxRetryDelay);
  }

  void ProbeServer(size_t index) {
    Server& server = servers_[index];
    if (server.call_ids.empty()) return;
    server.is_probing = true;
    probe_http_->Send(server.url, {.target = "/healthz"}, server.probe_timeout,
                      [this, index, &server](const Result<HttpResponse>& response) {
                        server.is_probing = false;
                        server.is_silent = !response;
                        server.probe_timeout =
                            response ? kMinProbeTimeout : std::min(2 * server.probe_timeout, kMaxProbeTimeout);
                        if (response) return server.probe_timer->StartAfter(kProbeInterval);
                        for (const uint64_t id : std::exchange(server.call_ids, {})) {
                          RetryCall(id, index, response.error().message);
                        }
                      });
  }

  void ExpireAttempt(uint64_t id, size_t server_index) {
    std::optional<Duration>& timeout = calls_.at(id).request.attempt_timeout;
    timeout = timeout.transform([](Duration previous) { return 2 * previous; });
    RetryCall(id, server_index, fmt::format("{} did not answer", servers_[server_index].url));
  }

  void ExpireCall(uint64_t id) {
    // A head-end that answers probes but no calls must not get the next call too.
    if (!servers_.empty() && servers_[current_index_].call_ids.contains(id)) {
      current_index_ = (current_index_ + 1) % servers_.size();
    }
    const PendingCall& call = calls_.at(id);
    const std::string message =
        fmt::format("{} {} failed for {} s: {}", call.request.method, call.request.target,
                    ToSeconds(call.request.timeout), call.last_api_error.value_or(call.last_failure));
    CompleteCall(id, std::unexpected(ApiError{{ErrorCode::kUnavailable, message}}));
  }

  void CompleteCall(uint64_t id, ApiResult result) {
    for (Server& server : servers_) server.call_ids.erase(id);
    PendingCall call = std::move(calls_.extract(id).mapped());
    // A head-end that was paused drops a request whose connection has ended.
    for (Callback<>& cancel_attempt : call.attempt_cancelers) cancel_attempt();
    call.done(std::move(result));
  }

  EventLoop& loop_;
  std::unique_ptr<HttpClient> http_;
  std::unique_ptr<HttpClient> probe_http_;  // Separate, so that probes never queue behind calls.
  std::string token_;
  std::vector<Server> servers_;
  size_t current_index_ = 0;
  std::map<uint64_t, PendingCall> calls_;
  uint64_t last_call_id_ = 0;
};

}  // namespace

std::unique_ptr<HeadendClient> HeadendClient::Create(Runtime runtime, std::vector<std::string> urls,
                                                     std::string token) {
  return std::make_unique<HeadendClientImpl>(runtime, std::move(urls), std::move(token));
}

}  // namespace stripecast
