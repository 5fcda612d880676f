#include <optional>

#include "io/http/client_connections.h"
#include "io/http/http.h"
#include "io/http/http_connection.h"
#include "io/http/http_router.h"

namespace stripecast {
namespace {

namespace http = boost::beast::http;

// Closing a socket with unread input resets the connection, so a client gets this long to read a rejection.
constexpr Duration kRejectionLingerTime = 1s;
// A handler gets this long to respond to a client whose input has ended.
constexpr Duration kHalfCloseTimeout = 5s;

// Serves the requests of one connection, one at a time.
class ServerSession {
 public:
  // `destroy` must destroy the session. The session calls it only from its timer.
  ServerSession(EventLoop& loop, const HttpRouter& router, std::function<bool(const HttpRequest&)> has_credential,
                std::unique_ptr<Connection> connection, Callback<> destroy)
      : loop_(loop),
        router_(router),
        has_credential_(std::move(has_credential)),
        http_(std::move(connection)),
        close_timer_(loop.CreateTimer(std::move(destroy))) {
    WaitForRequest();
  }
  ~ServerSession() { AbortRequest(); }

 private:
  void WaitForRequest() {
    parser_ = std::make_unique<HttpParser<true>>();
    parser_->body_limit(kMaxHttpRequestBodyLength);
    is_head_request_ = false;
    close_timer_->StartAfter(kHttpIdleTimeout);
    if (http_.has_buffered_input()) return loop_.Post(lifetime_.Bind([this] { ReadRequest(); }));
    WaitForInput(&ServerSession::ReadRequest);
  }

  // Replaces the previous call's `on_input`.
  void WaitForInput(void (ServerSession::*on_input)()) {
    on_input_ = on_input;
    if (std::exchange(is_waiting_for_input_, true)) return;
    http_.connection().WaitReadable([this] {
      is_waiting_for_input_ = false;
      if (on_input_ != nullptr) std::invoke(std::exchange(on_input_, nullptr), this);
    });
  }

  void DetectAbort() {
    const auto has_room = http_.ReadAhead();
    if (!has_room) return AbortRequest();  // A client that has only ended its output still gets a response.
    if (*has_room) WaitForInput(&ServerSession::DetectAbort);
  }

  // Most clients read a rejection only after they have sent their whole body.
  void DiscardInput() {
    http_.DiscardInput();
    if (http_.ReadAhead()) WaitForInput(&ServerSession::DiscardInput);
  }

  void AbortRequest() {
    if (!is_aborted_) return;
    *is_aborted_ = true;
    close_timer_->StartAfter(kHalfCloseTimeout);
  }

  // Runs between the header and the body, so that no memory is allocated for an anonymous body.
  void AuthenticateRequest() {
    const auto& message = parser_->get();
    const bool is_long = parser_->content_length().value_or(0) > kMaxAnonymousBodyLength;
    if (!is_authenticated_ || is_long || parser_->chunked()) {
      is_authenticated_ = has_credential_({message.method_string(), message.target(), ToHeaderMap(message)});
      if (is_authenticated_) http_.connection().MarkAuthenticated();
    }
    if (!is_authenticated_ && is_long)
      return RejectRequest({ErrorCode::kResourceExhausted, "the request has no valid credential"});
    if (!is_authenticated_) parser_->body_limit(kMaxAnonymousBodyLength);
    parser_->eager(true);
    ReadRequest();
  }

  void ReadRequest() {
    const auto is_complete = http_.ReadMessage(*parser_);
    if (!is_complete) return RejectRequest(is_complete.error());
    if (*is_complete) return parser_->eager() ? DispatchRequest(parser_->release()) : AuthenticateRequest();
    if (parser_->is_header_done() && parser_->get().erase(http::field::expect) > 0) {
      http_.SetOutput("HTTP/1.1 100 Continue\r\n\r\n", {});
      return WriteOutput([this] { ReadRequest(); });
    }
    WaitForInput(&ServerSession::ReadRequest);
  }

  void RejectRequest(const Error& error) {
    if (error.code == ErrorCode::kUnavailable) return close_timer_->StartAfter({});
    close_delay_ = kRejectionLingerTime;
    if (error.code == ErrorCode::kInvalidArgument)
      return SendResponse(MakeProtocolErrorResponse(400, "invalid_argument", error.message));
    SendResponse(MakeProtocolErrorResponse(
        413, "invalid_argument",
        fmt::format("{}; the limits are {} bytes of headers and {} bytes of body, or {} without a credential",
                    error.message, kMaxHttpHeaderLength, kMaxHttpRequestBodyLength, kMaxAnonymousBodyLength)));
  }

  void DispatchRequest(http::request<http::string_body> message) {
    if (!message.keep_alive()) close_delay_ = Duration::zero();
    is_head_request_ = message.method() == http::verb::head;
    close_timer_->StartAfter(kHttpHandlerTimeout);
    is_aborted_ = std::make_shared<std::atomic<bool>>(false);
    const TimePoint receive_time = loop_.Now();
    DetectAbort();  // After a pause of this process, the end of the connection may already follow the request.
    router_.Dispatch({message.method_string(),
                      message.target(),
                      ToHeaderMap(message),
                      std::move(message.body()),
                      {},
                      is_aborted_,
                      receive_time},
                     lifetime_.Bind([this](HttpResponse response) { SendResponse(std::move(response)); }));
  }

  void SendResponse(HttpResponse response) {
    is_aborted_.reset();
    on_input_ = nullptr;
    response.headers["connection"] = close_delay_ ? "close" : "keep-alive";
    const std::string_view reason = http::obsolete_reason(http::int_to_status(response.status));
    response.body_parts.insert(response.body_parts.begin(), std::move(response.body));
    size_t content_length = 0;
    for (const Buffer& part : response.body_parts) content_length += part.size();
    const auto head =
        FormatHttpHead(fmt::format("HTTP/1.1 {} {}", response.status, reason), response.headers, content_length);
    if (!head) return SendResponse(MakeProtocolErrorResponse(500, "internal", head.error().message));
    if (is_head_request_ || response.status == 204) response.body_parts.clear();
    http_.SetOutput(*head, std::move(response.body_parts));
    write_timeout_ = response.write_timeout;
    output_reservation_ = std::move(response.reservation);
    WriteOutput([this] {
      output_reservation_.reset();
      write_timeout_ = kHttpIdleTimeout;
      if (!close_delay_) return WaitForRequest();
      close_timer_->StartAfter(*close_delay_);
      WaitForInput(&ServerSession::DiscardInput);
    });
  }

  void WriteOutput(Callback<> on_written) {
    const auto is_written = http_.FlushOutput();
    if (!is_written) return close_timer_->StartAfter({});
    if (*is_written) return on_written();
    close_timer_->StartAfter(write_timeout_);
    http_.connection().WaitWritable(
        [this, on_written = std::move(on_written)]() mutable { WriteOutput(std::move(on_written)); });
  }

  EventLoop& loop_;
  const HttpRouter& router_;
  std::function<bool(const HttpRequest&)> has_credential_;
  HttpConnection http_;
  void (ServerSession::*on_input_)() = nullptr;
  bool is_waiting_for_input_ = false;
  bool is_authenticated_ = false;
  std::shared_ptr<std::atomic<bool>> is_aborted_;  // Set while a handler has not responded.
  std::shared_ptr<void> output_reservation_;
  Duration write_timeout_ = kHttpIdleTimeout;
  std::unique_ptr<HttpParser<true>> parser_;
  bool is_head_request_ = false;
  std::optional<Duration> close_delay_;  // Set if the connection ends after the current response.
  std::unique_ptr<Timer> close_timer_;
  Lifetime lifetime_;
};

class HttpServerImpl final : public HttpServer {
 public:
  Result<> StartListening(Runtime runtime, const std::string& address) {
    auto listener = runtime.transport.Listen(address, [this, runtime](std::unique_ptr<Connection> connection) {
      if (sessions_.size() >= kMaxHttpConnectionCount) {
        const auto excess_id = clients_.FindExcessConnection(kMinDisplacedClientConnectionCount);
        if (!excess_id) return;
        RemoveSession(*excess_id);
      }
      const uint64_t id = ++last_session_id_;
      sessions_.try_emplace(id, runtime.loop, router_, std::bind_front(&HttpServerImpl::AuthenticateSession, this, id),
                            std::move(connection), [this, id] { RemoveSession(id); });
    });
    if (!listener) return ForwardError(listener);
    listener_ = std::move(*listener);
    return {};
  }

  void AddRoute(const std::string& method, const std::string& pattern, HttpHandler handler) override {
    router_.AddRoute(method, pattern, std::move(handler));
  }

  void SetAuthenticator(HttpAuthenticator authenticate) override { authenticate_ = std::move(authenticate); }

  [[nodiscard]] std::string GetAddress() const override { return listener_->GetAddress(); }

 private:
  bool AuthenticateSession(uint64_t id, const HttpRequest& request) {
    const std::optional<ClientKey> client = authenticate_(request);
    if (client) clients_.AddConnection(id, *client);
    return client.has_value();
  }

  void RemoveSession(uint64_t id) {
    clients_.RemoveConnection(id);
    sessions_.erase(id);
  }

  HttpRouter router_;
  HttpAuthenticator authenticate_ = [](const HttpRequest&) { return std::nullopt; };
  ClientConnections clients_;
  std::map<uint64_t, ServerSession> sessions_;
  uint64_t last_session_id_ = 0;
  std::unique_ptr<Listener> listener_;
};

}  // namespace

Result<std::unique_ptr<HttpServer>> HttpServer::Listen(Runtime runtime, const std::string& address) {
  auto server = std::make_unique<HttpServerImpl>();
  if (const auto started = server->StartListening(runtime, address); !started) return ForwardError(started);
  return server;
}

}  // namespace stripecast
