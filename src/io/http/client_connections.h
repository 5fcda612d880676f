#pragma once

#include <map>
#include <set>

#include "io/http/http.h"

namespace stripecast {

// Knows which client has the most connections. Later connections have higher ids. Not thread-safe.
class ClientConnections {
 public:
  void AddConnection(uint64_t id, ClientKey client) {
    RemoveConnection(id);
    clients_[id] = client;
    std::set<uint64_t>& ids = ids_by_client_[client];
    ranking_.erase({ids.size(), client});
    ids.insert(id);
    ranking_.emplace(ids.size(), client);
  }

  void RemoveConnection(uint64_t id) {
    const auto entry = clients_.extract(id);
    if (!entry) return;
    const ClientKey client = entry.mapped();
    std::set<uint64_t>& ids = ids_by_client_[client];
    ranking_.erase({ids.size(), client});
    ids.erase(id);
    if (ids.empty()) {
      ids_by_client_.erase(client);
    } else {
      ranking_.emplace(ids.size(), client);
    }
  }

  // Returns the oldest connection of the client that has the most, if those are more than `min_count`.
  [[nodiscard]] std::optional<uint64_t> FindExcessConnection(size_t min_count) const {
    if (ranking_.empty() || ranking_.rbegin()->first <= min_count) return std::nullopt;
    return *ids_by_client_.at(ranking_.rbegin()->second).begin();
  }

 private:
  std::map<uint64_t, ClientKey> clients_;  // By connection.
  std::map<ClientKey, std::set<uint64_t>> ids_by_client_;
  std::set<std::pair<size_t, ClientKey>> ranking_;  // By the number of connections.
};

}  // namespace stripecast
