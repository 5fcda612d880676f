#include "io/http/http_session_table.h"

namespace stripecast {
namespace {

// A playing viewer uses the connections that it needs more often.
constexpr Duration kMinIdleDuration = 5s;
// For each new connection. The count falls as long as one connection in this many is idle.
constexpr int kExaminedSessionCount = 32;

}  // namespace

void HttpSessionTable::AddConnection(std::unique_ptr<Connection> connection) {
  if (sessions_.size() >= limits_.max_connection_count) {
    const auto excess_id = clients_.FindExcessConnection(kMinDisplacedClientConnectionCount);
    if (!excess_id) return;
    RemoveSession(*excess_id);
  }
  const uint64_t id = ++last_session_id_;
  sessions_.try_emplace(id, loop_, std::move(connection), create_handler_,
                        std::bind_front(&HttpSessionTable::AssignClient, this, id), [this, id] { RemoveSession(id); });
}

void HttpSessionTable::Drain(Callback<> on_drained) {
  if (sessions_.empty()) return on_drained();
  on_drained_ = std::move(on_drained);
  for (auto& [id, session] : sessions_) session.CloseAfterResponse();
}

void HttpSessionTable::AssignClient(uint64_t id, ClientKey client) {
  if (sessions_.size() > get_soft_limit_()) CloseIdleSessions();
  clients_.AddConnection(id, client);
  const auto excess_id = clients_.FindExcessConnection(limits_.max_client_connection_count);
  if (!excess_id) return;
  clients_.RemoveConnection(*excess_id);
  sessions_.at(*excess_id).Abort();  // It may be the calling session, so it cannot be destroyed here.
}

void HttpSessionTable::CloseIdleSessions() {
  auto entry = sessions_.upper_bound(last_examined_id_);
  for (int count = 0; count < kExaminedSessionCount; ++count, ++entry) {
    if (entry == sessions_.end()) entry = sessions_.begin();
    last_examined_id_ = entry->first;
    entry->second.CloseIfIdle(kMinIdleDuration);
  }
}

void HttpSessionTable::RemoveSession(uint64_t id) {
  clients_.RemoveConnection(id);
  sessions_.erase(id);
  if (sessions_.empty() && on_drained_) std::exchange(on_drained_, nullptr)();
}

}  // namespace stripecast
