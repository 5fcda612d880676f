#pragma once

#include <functional>
#include <list>

#include "io/http/http.h"

namespace stripecast {

struct HttpServerAddress {
  std::string address;  // "host:port".
  bool is_https = false;
  bool is_gateway = false;
};

// Each request holds a copy, so the use count also measures the load that this process puts on the server.
using ServerHandle = std::shared_ptr<const HttpServerAddress>;

// `urls` are "host:port", with or without a scheme. The Transport decides on TLS unless that is "https".
std::vector<ServerHandle> CreateServers(const std::vector<std::string>& urls, bool is_gateway);

// One player's idle keep-alive connections.
class ConnectionPool {
 public:
  explicit ConnectionPool(Runtime runtime) : runtime_(runtime) {}

  [[nodiscard]] EventLoop& loop() const { return runtime_.loop; }
  // Returns null if `server` has no idle connection.
  std::unique_ptr<Connection> TakeConnection(const HttpServerAddress& server);
  [[nodiscard]] std::unique_ptr<Connection> OpenConnection(const HttpServerAddress& server) const;
  void ReturnConnection(const HttpServerAddress& server, std::unique_ptr<Connection> connection);
  void CloseConnections(const HttpServerAddress& server);

 private:
  Runtime runtime_;
  std::list<std::pair<const HttpServerAddress*, std::unique_ptr<Connection>>> idle_connections_;  // The latest first.
};

// Receives a part of the body of a 2xx response.
using BodyHandler = std::function<void(const HttpResponse& head, ByteSpan bytes)>;

// One HTTP/1.1 request. Unlike HttpClient, it streams the response, and times out only while no byte arrives.
// Destruction cancels it and closes its connection, also from inside `done`.
class HttpExchange {
 public:
  // Without `on_body`, or if the status is not 2xx, the response contains its body. Its only headers are those
  // that start with "stripecast-". A failure is kTimeout or kUnavailable. `pool` must outlive the exchange.
  static std::unique_ptr<HttpExchange> Start(ConnectionPool& pool, ServerHandle server, const HttpRequest& request,
                                             Duration idle_timeout, BodyHandler on_body, Completion<HttpResponse> done);
  virtual ~HttpExchange() = default;
};

}  // namespace stripecast
