#include "io/http/http.h"
#include "io/http/http_router.h"
#include "io/http/http_session_table.h"

namespace stripecast {
namespace {

class RoutingHandler final : public HttpSession::Handler {
 public:
  RoutingHandler(HttpSession& session, const HttpRouter& router, const HttpAuthenticator& authenticate)
      : session_(session), router_(router), authenticate_(authenticate) {}

  std::optional<ClientKey> Authenticate(const HttpRequest& request) override { return authenticate_(request); }

  void HandleRequest(HttpRequest request) override {
    router_.Dispatch(std::move(request),
                     lifetime_.Bind([this](HttpResponse response) { session_.SendResponse(std::move(response)); }));
  }

 private:
  HttpSession& session_;
  const HttpRouter& router_;
  const HttpAuthenticator& authenticate_;
  Lifetime lifetime_;
};

class HttpServerImpl final : public HttpServer {
 public:
  explicit HttpServerImpl(EventLoop& loop)
      : sessions_(loop, {}, [this](HttpSession& session) {
          return std::make_unique<RoutingHandler>(session, router_, authenticate_);
        }) {}

  Result<> StartListening(Transport& transport, const std::string& address) {
    auto listener = transport.Listen(address, std::bind_front(&HttpSessionTable::AddConnection, &sessions_));
    if (!listener) return ForwardError(listener);
    listener_ = std::move(*listener);
    return {};
  }

  void AddRoute(const std::string& method, const std::string& pattern, HttpHandler handler) override {
    router_.AddRoute(method, pattern, std::move(handler));
  }

  void SetAuthenticator(HttpAuthenticator authenticate) override { authenticate_ = std::move(authenticate); }

  void SetSoftConnectionLimit(std::function<size_t()> get_limit) override {
    sessions_.SetSoftLimit(std::move(get_limit));
  }

  void Drain(Callback<> on_drained) override {
    listener_.reset();
    sessions_.Drain(std::move(on_drained));
  }

  [[nodiscard]] std::string GetAddress() const override { return listener_->GetAddress(); }

 private:
  HttpRouter router_;
  HttpAuthenticator authenticate_ = [](const HttpRequest&) { return std::nullopt; };
  HttpSessionTable sessions_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace

Result<std::unique_ptr<HttpServer>> HttpServer::Listen(Runtime runtime, const std::string& address) {
  auto server = std::make_unique<HttpServerImpl>(runtime.loop);
  if (const auto started = server->StartListening(runtime.transport, address); !started) return ForwardError(started);
  return server;
}

}  // namespace stripecast
