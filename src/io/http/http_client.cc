#include <deque>
#include <set>

#include "io/http/http.h"
#include "io/http/http_connection.h"

namespace stripecast {
namespace {

constexpr size_t kMaxConnectionsPerServer = 512;

bool IsHttps(std::string_view server) { return server.starts_with("https://"); }

// Returns the "host:port" of `server`, which may have a scheme and a trailing slash.
std::string GetServerAddress(std::string_view server) {
  const bool is_https = IsHttps(server);
  if (const size_t index = server.find("://"); index != std::string_view::npos) server.remove_prefix(index + 3);
  if (server.ends_with('/')) server.remove_suffix(1);
  if (server.contains(':') && !server.ends_with(']')) return std::string(server);
  return fmt::format("{}:{}", server, is_https ? 443 : 80);
}

HttpResponse ToResponse(HttpParser<false>::value_type message) {
  const auto body = std::make_shared<std::string>(std::move(message.body()));
  return {message.result_int(), ToHeaderMap(message),
          Buffer({body, reinterpret_cast<uint8_t*>(body->data())}, body->size())};
}

// Returns false if the server has closed the idle `connection`, or has sent something unrequested.
bool IsReusable(Connection& connection) {
  uint8_t byte = 0;
  return connection.Read(std::array{MutableByteSpan(&byte, 1)}) == size_t{0};
}

// The requests to one server and the connections that carry them. Requests beyond kMaxConnectionsPerServer wait.
class ServerPool {
 public:
  ServerPool(Runtime runtime, std::string address, bool is_https)
      : runtime_(runtime),
        address_(std::move(address)),
        is_https_(is_https),
        idle_timer_(runtime.loop.CreateTimer([this] { CloseExpiredConnections(); })) {}

  Callback<> Send(HttpRequest request, Duration timeout, Completion<HttpResponse> done) {
    request.headers["host"] = address_;
    auto head = FormatHttpHead(fmt::format("{} {} HTTP/1.1", request.method, request.target), request.headers,
                               request.body.size());
    done = lifetime_.Bind(std::move(done));
    const uint64_t id = ++last_id_;
    const auto cancel_request = [this, id] { RemoveExchange(id); };
    if (!head) {
      PostResult(runtime_.loop, std::move(done), ForwardError(head));
      return cancel_request;
    }

    auto timer = runtime_.loop.CreateTimer([this, id, timeout] {
      idle_connections_.clear();
      FinishExchange(exchanges_.at(id),
                     MakeError(ErrorCode::kTimeout, "{} did not answer within {} s", address_, ToSeconds(timeout)));
    });
    timer->StartAfter(timeout);
    exchanges_[id] = {id, std::move(*head), Buffer::CopyFrom(AsBytes(request.body)), std::move(done), std::move(timer)};
    queued_ids_.insert(id);
    StartQueuedExchange();
    return cancel_request;
  }

 private:
  struct Exchange {
    uint64_t id = 0;
    std::string head;
    Buffer body;
    Completion<HttpResponse> done;
    std::unique_ptr<Timer> timer;
    std::unique_ptr<HttpConnection> http;
    std::unique_ptr<HttpParser<false>> parser;
    bool is_connection_reused = false;
  };

  struct IdleConnection {
    std::unique_ptr<HttpConnection> http;
    TimePoint expiry_time;
  };

  // Requests take the most recently used connection, so those that only a burst needed expire.
  void CloseExpiredConnections() {
    while (!idle_connections_.empty() && idle_connections_.front().expiry_time <= runtime_.loop.Now()) {
      idle_connections_.pop_front();
    }
    if (!idle_connections_.empty()) idle_timer_->StartAt(idle_connections_.front().expiry_time);
  }

  void StartQueuedExchange() {
    if (queued_ids_.empty() || exchanges_.size() - queued_ids_.size() >= kMaxConnectionsPerServer) return;
    StartExchange(exchanges_.at(queued_ids_.extract(queued_ids_.begin()).value()));
  }

  void StartExchange(Exchange& exchange) {
    while (!idle_connections_.empty() && !IsReusable(idle_connections_.back().http->connection()))
      idle_connections_.pop_back();
    exchange.is_connection_reused = !idle_connections_.empty();
    if (exchange.is_connection_reused) {
      exchange.http = std::move(idle_connections_.back().http);
      idle_connections_.pop_back();
    } else {
      exchange.http = std::make_unique<HttpConnection>(is_https_ ? runtime_.transport.ConnectWithTls(address_)
                                                                 : runtime_.transport.Connect(address_));
    }
    exchange.parser = std::make_unique<HttpParser<false>>();
    exchange.parser->eager(true);
    exchange.parser->body_limit(kMaxHttpResponseBodyLength);
    exchange.parser->skip(exchange.head.starts_with("HEAD "));
    exchange.http->SetOutput(exchange.head, {exchange.body});
    WriteRequest(exchange);
  }

  // After a write error, the read side delivers an early response or reports the failure.
  void WriteRequest(Exchange& exchange) {
    if (exchange.http->FlushOutput().value_or(true)) return WaitForResponse(exchange);
    exchange.http->connection().WaitWritable([this, &exchange] { WriteRequest(exchange); });
  }

  void WaitForResponse(Exchange& exchange) {
    exchange.http->connection().WaitReadable([this, &exchange] {
      const auto is_complete = exchange.http->ReadMessage(*exchange.parser);
      if (!is_complete) return RetryOrFail(exchange, is_complete.error());
      if (!*is_complete) return WaitForResponse(exchange);
      if (exchange.parser->keep_alive() && !exchange.http->has_buffered_input()) {
        idle_connections_.push_back({std::move(exchange.http), runtime_.loop.Now() + (kHttpIdleTimeout / 2)});
        CloseExpiredConnections();
      }
      FinishExchange(exchange, ToResponse(exchange.parser->release()));
    });
  }

  void RetryOrFail(Exchange& exchange, const Error& error) {
    idle_connections_.clear();
    // The server may have applied the request, so only an idempotent one is repeated (RFC 9110, 9.2.2).
    if (exchange.is_connection_reused && !exchange.parser->got_some() && !exchange.head.starts_with("POST ")) {
      return StartExchange(exchange);
    }
    FinishExchange(exchange, MakeError(ErrorCode::kUnavailable, "request to {} failed: {}", address_, error.message));
  }

  void FinishExchange(Exchange& exchange, Result<HttpResponse> result) {
    auto done = std::move(exchange.done);
    RemoveExchange(exchange.id);
    done(std::move(result));
  }

  void RemoveExchange(uint64_t id) {
    queued_ids_.erase(id);
    if (exchanges_.erase(id) > 0) StartQueuedExchange();
  }

  Runtime runtime_;
  std::string address_;
  bool is_https_;
  std::map<uint64_t, Exchange> exchanges_;
  std::set<uint64_t> queued_ids_;
  uint64_t last_id_ = 0;
  std::deque<IdleConnection> idle_connections_;  // In ascending order of expiry_time.
  std::unique_ptr<Timer> idle_timer_;
  Lifetime lifetime_;
};

class HttpClientImpl final : public HttpClient {
 public:
  explicit HttpClientImpl(Runtime runtime) : runtime_(runtime) {}

  Callback<> Send(const std::string& server, HttpRequest request, Duration timeout,
                  Completion<HttpResponse> done) override {
    ServerPool& pool = pools_.try_emplace(server, runtime_, GetServerAddress(server), IsHttps(server)).first->second;
    return pool.Send(std::move(request), timeout, std::move(done));
  }

 private:
  Runtime runtime_;
  std::map<std::string, ServerPool> pools_;
};

}  // namespace

std::unique_ptr<HttpClient> HttpClient::Create(Runtime runtime) { return std::make_unique<HttpClientImpl>(runtime); }

}  // namespace stripecast
