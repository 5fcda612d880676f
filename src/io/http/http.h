#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "io/runtime.h"

namespace stripecast {

constexpr size_t kMaxHttpHeaderLength = size_t{32} << 10;
constexpr size_t kMaxHttpRequestBodyLength = size_t{1} << 20;
// The limit for a request without a valid credential.
constexpr size_t kMaxAnonymousBodyLength = size_t{8} << 10;
constexpr size_t kMaxHttpResponseBodyLength = size_t{512} << 20;
// At this number, a further connection displaces the oldest of the client that has the most, if that client has more
// than kMinDisplacedClientConnectionCount. Otherwise the server closes it at once.
constexpr size_t kMaxHttpConnectionCount = 16384;
constexpr size_t kMinDisplacedClientConnectionCount = 16;
// A server closes a connection that takes longer to send a request.
constexpr Duration kHttpIdleTimeout = 60s;
// A server closes a connection whose handler takes longer to respond.
constexpr Duration kHttpHandlerTimeout = 10min;

using StringMap = std::map<std::string, std::string, std::less<>>;

struct HttpRequest {
  std::string method = "GET";
  std::string target;  // The percent-encoded path and query.
  StringMap headers;   // Names are lowercase.
  std::string body;
  StringMap parameters;  // Set by the server: the route's {placeholders} and the query parameters, decoded.
  // Set by the server: becomes true if the connection ends before the response. Any thread may read it.
  std::shared_ptr<const std::atomic<bool>> is_aborted;
  // Set by the server. Unless `is_aborted` is true at dispatch, the connection was still open at this time.
  TimePoint receive_time;
};

struct HttpResponse {
  unsigned status = 200;
  StringMap headers;  // Names are lowercase.
  Buffer body;
  std::vector<Buffer> body_parts;             // A server sends them after `body`, without copying them.
  std::shared_ptr<void> reservation;          // A server keeps it for as long as it holds any of the body.
  Duration write_timeout = kHttpIdleTimeout;  // A server closes a connection that accepts nothing for this long.
};

// Sends the response. It may be called at once or later, also after the connection or the server is gone.
using HttpResponder = Callback<HttpResponse>;
using HttpHandler = std::function<void(HttpRequest, HttpResponder)>;
// Identifies the holder of a credential.
using ClientKey = uint64_t;
// Returns nothing for a request without a valid credential.
using HttpAuthenticator = std::function<std::optional<ClientKey>(const HttpRequest&)>;

// An HTTP/1.1 server with keep-alive on a Transport.
class HttpServer {
 public:
  static Result<std::unique_ptr<HttpServer>> Listen(Runtime runtime, const std::string& address);
  virtual ~HttpServer() = default;
  // `pattern` is a path whose segments may be placeholders, such as "/v1/titles/{name}". The first matching route
  // wins. A GET route also serves HEAD.
  virtual void AddRoute(const std::string& method, const std::string& pattern, HttpHandler handler) = 0;
  // `authenticate` sees a request without its body and parameters, and lifts the limits on anonymous bodies and
  // connections. Handlers still authorize each request.
  virtual void SetAuthenticator(HttpAuthenticator authenticate) = 0;
  // While the server has more than `get_limit()` connections, each newly authenticated one closes some that have been
  // idle for a few seconds, instead of kHttpIdleTimeout.
  virtual void SetSoftConnectionLimit(std::function<size_t()> get_limit) = 0;
  // Stops listening, and closes each connection as soon as it has no partly written response. Calls `on_drained` when
  // none is left. GetAddress is invalid afterwards.
  virtual void Drain(Callback<> on_drained) = 0;
  [[nodiscard]] virtual std::string GetAddress() const = 0;
};

// An HTTP/1.1 client with a pool of keep-alive connections. Destruction drops the pending completions.
// If a reused connection fails before any byte of the response, any request but a POST is sent once more.
class HttpClient {
 public:
  static std::unique_ptr<HttpClient> Create(Runtime runtime);
  virtual ~HttpClient() = default;
  // `server` is "host:port", with or without a scheme; the Transport decides on TLS unless it is "https".
  // Returns a function that closes the request's connection and drops `done`, unless that has run. The client must
  // outlive a call of it.
  virtual Callback<> Send(const std::string& server, HttpRequest request, Duration timeout,
                          Completion<HttpResponse> done) = 0;
};

// Percent-encodes `text` for use as one path segment or query value.
std::string EncodeUrlComponent(std::string_view text);

// Adds GET /metrics, which needs no token, so `server` must not be public.
void AddMetricsRoute(HttpServer& server, Runtime runtime);
// Adds GET /healthz, which answers 200 while `is_ready` returns true and 503 otherwise.
void AddHealthRoute(HttpServer& server, Runtime runtime, std::function<bool()> is_ready);

}  // namespace stripecast
