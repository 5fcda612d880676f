#include "cli/session/client_session.h"

#include <csignal>

namespace stripecast {

ClientSession::ClientSession(const ClientConfig& config, Role role)
    : config_(config),
      role_(role),
      token_(config.LoadToken(role)),
      system_(GetValueOrThrow(SystemRuntime::Create(config.tls))),
      headends_(HeadendClient::Create(GetRuntime(), config.headends, token_)),
      http_(HttpClient::Create(GetRuntime())) {
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
    if (signal_number == SIGHUP && std::signal(SIGHUP, SIG_IGN) == SIG_IGN) continue;  // Started by nohup.
    system_->HandleSignal(signal_number, [this, signal_number] {
      received_signal_ = signal_number;
      system_->Stop();
    });
  }
}

void ClientSession::ReloadToken() {
  token_ = CatchError([&] { return config_.LoadToken(role_); }).value_or(token_);
  headends_->SetToken(token_);
}

Result<Json> ClientSession::TryCallApi(ApiRequest request) {
  auto result = AwaitResult<ApiResult>([&](auto done) { headends_->Call(std::move(request), std::move(done)); });
  if (!result) return std::unexpected<Error>(result.error());
  return std::move(*result);
}

Result<HttpResponse> ClientSession::SendHttpRequest(const std::string& server, HttpRequest request, Duration timeout) {
  return AwaitResult<Result<HttpResponse>>(
      [&](auto done) { http_->Send(server, std::move(request), timeout, std::move(done)); });
}

void ClientSession::Sleep(Duration duration) {
  const auto timer = GetRuntime().loop.CreateTimer([this] { system_->Stop(); });
  timer->StartAfter(duration);
  while (timer->IsRunning()) RunLoop();
}

void ClientSession::RunLoop() {
  system_->Run();
  if (received_signal_ != 0) throw InterruptedError(std::exchange(received_signal_, 0));
}

}  // namespace stripecast
