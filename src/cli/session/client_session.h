#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/exceptions.h"
#include "cli/session/client_config.h"
#include "client/api/headend_client.h"

namespace stripecast {

// Thrown by a wait after SIGINT, SIGTERM or SIGHUP, so that destructors clean up.
struct InterruptedError : std::runtime_error {
  explicit InterruptedError(int number) : std::runtime_error("interrupted"), signal_number(number) {}
  int signal_number;
};

// Gives a command blocking access to a cluster: each call runs the event loop until its result is there, and throws if
// that is an error.
class ClientSession {
 public:
  ClientSession(const ClientConfig& config, Role role);

  [[nodiscard]] Runtime GetRuntime() { return system_->GetRuntime(); }
  [[nodiscard]] HeadendClient& GetHeadends() { return *headends_; }
  [[nodiscard]] const std::string& GetToken() const { return token_; }
  // Follows a key rotation. Keeps the previous token if its file is unreadable.
  void ReloadToken();

  // Calls `start` with a completion, and returns the value that the completion receives.
  template <typename Value>
  Value AwaitResult(auto start) {
    auto value = std::make_shared<std::optional<Value>>();  // Outlives an interruption.
    start([this, value](Value received) {
      value->emplace(std::move(received));
      system_->Stop();
    });
    while (!value->has_value()) RunLoop();
    return std::move(**value);
  }

  template <typename T = void>
  T Await(auto start) {
    return GetValueOrThrow(AwaitResult<Result<T>>(std::move(start)));
  }

  Json CallApi(ApiRequest request) { return GetValueOrThrow(TryCallApi(std::move(request))); }
  Result<Json> TryCallApi(ApiRequest request);
  Result<HttpResponse> SendHttpRequest(const std::string& server, HttpRequest request, Duration timeout);
  void Sleep(Duration duration);

 private:
  void RunLoop();

  ClientConfig config_;
  Role role_;
  std::string token_;
  std::unique_ptr<SystemRuntime> system_;
  std::unique_ptr<HeadendClient> headends_;
  std::unique_ptr<HttpClient> http_;
  int received_signal_ = 0;
};

}  // namespace stripecast
