#pragma once

#include "protocol/api_error.h"
#include "tools/load/http/fetcher.h"

namespace stripecast {

// Sends a request that admits a playback. That is not idempotent, so the gateways are asked one at a time, and any
// response is final. Destruction cancels it, also from inside `done`.
class PlaybackOpener {
 public:
  PlaybackOpener(FetchContext context, HttpRequest request, Completion<HttpResponse> done)
      : context_(context), request_(std::move(request)), done_(std::move(done)) {
    AskGateway(context.servers.ListServers({}).size() - 1);
  }

 private:
  // The wait before the next gateway is asked, and the wait for the last gateway.
  static constexpr Duration kOpenTimeout = 2s;
  static constexpr Duration kLastOpenTimeout = 15s;

  void AskGateway(size_t remaining_count) {
    const ServerHandle gateway = context_.servers.ListServers({}).front();
    auto handle_response = [=, this](const Result<HttpResponse>& response) {
      if (!response || response->status != 200) context_.servers.AvoidServer(gateway);
      if (response || remaining_count == 0) return std::exchange(done_, nullptr)(response);
      RecordRetry(context_.log, *gateway, response);
      AskGateway(remaining_count - 1);
    };
    exchange_ = HttpExchange::Start(context_.pool, gateway, request_,
                                    remaining_count > 0 ? kOpenTimeout : kLastOpenTimeout, nullptr, handle_response);
  }

  FetchContext context_;
  HttpRequest request_;
  Completion<HttpResponse> done_;
  std::unique_ptr<HttpExchange> exchange_;
};

}  // namespace stripecast
