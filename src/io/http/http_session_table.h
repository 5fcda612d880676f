#pragma once

#include "io/http/client_connections.h"
#include "io/http/http_session.h"

namespace stripecast {

// Holds the sessions of one listener within its limits. Not thread-safe.
class HttpSessionTable {
 public:
  struct Limits {
    size_t max_connection_count = kMaxHttpConnectionCount;  // See kMaxHttpConnectionCount for the effect.
    size_t max_client_connection_count = SIZE_MAX;          // A further connection displaces the client's oldest.
  };

  HttpSessionTable(EventLoop& loop, Limits limits, HttpSession::HandlerFactory create_handler)
      : loop_(loop), limits_(limits), create_handler_(std::move(create_handler)) {}

  void AddConnection(std::unique_ptr<Connection> connection);
  // See HttpServer::SetSoftConnectionLimit.
  void SetSoftLimit(std::function<size_t()> get_limit) { get_soft_limit_ = std::move(get_limit); }
  // See HttpServer::Drain.
  void Drain(Callback<> on_drained);

 private:
  void CloseIdleSessions();
  void AssignClient(uint64_t id, ClientKey client);
  void RemoveSession(uint64_t id);

  EventLoop& loop_;
  Limits limits_;
  HttpSession::HandlerFactory create_handler_;
  ClientConnections clients_;
  std::map<uint64_t, HttpSession> sessions_;
  uint64_t last_session_id_ = 0;
  std::function<size_t()> get_soft_limit_ = [] { return SIZE_MAX; };
  uint64_t last_examined_id_ = 0;  // By CloseIdleSessions.
  Callback<> on_drained_;
};

}  // namespace stripecast
