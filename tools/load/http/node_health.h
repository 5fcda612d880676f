#pragma once

#include <algorithm>

#include "tools/load/http/http_exchange.h"

namespace stripecast {

// The rules of web/loader/node_health.ts, which has their reasons. Change both together.
class NodeHealth {
 public:
  [[nodiscard]] bool IsSuspected(const ServerHandle& server) const {
    const auto node = nodes_.find(server.get());
    return node != nodes_.end() && node->second.probe_time;
  }
  [[nodiscard]] bool IsEveryNodeUnreachable() const { return unit_count_without_nodes_ >= kMaxUnitsWithoutNodes; }

  // Returns false if the node is suspected already, or has failed since `request_time`.
  bool SuspectNode(const ServerHandle& server, TimePoint request_time, TimePoint now) {
    if (IsSuspected(server) || request_time <= nodes_[server.get()].failure_time) return false;
    RecordFailure(nodes_[server.get()], now);
    return true;
  }
  void RecordHint(const ServerHandle& server, TimePoint now) {
    nodes_.try_emplace(server.get(), Node{2, now + kMinProbeInterval});
  }
  bool StartProbe(const ServerHandle& server, TimePoint now) {
    if (!IsSuspected(server) || now < nodes_[server.get()].probe_time) return false;
    nodes_[server.get()].probe_time = TimePoint::max();
    return true;
  }
  void FinishProbe(const ServerHandle& server, bool is_answered, TimePoint now) {
    Node& node = nodes_[server.get()];
    if (node.probe_time != TimePoint::max()) return;
    is_answered ? node.probe_time.reset() : RecordFailure(node, now);
  }
  void RecordNodeResponse() { unit_count_without_nodes_ = 0; }
  void RecordCompletedUnit(const ServerHandle& server, TimePoint request_time) {
    if (server->is_gateway) ++unit_count_without_nodes_;
    if (!server->is_gateway && request_time > nodes_[server.get()].failure_time) nodes_[server.get()] = {};
  }

 private:
  static constexpr Duration kMinProbeInterval = 5s;
  static constexpr uint32_t kMaxDoublingCount = 3;
  static constexpr uint32_t kMaxUnitsWithoutNodes = 6;

  struct Node {
    uint32_t failure_count = 0;
    std::optional<TimePoint> probe_time;
    TimePoint failure_time = TimePoint::min();
  };

  static void RecordFailure(Node& node, TimePoint now) {
    const uint32_t count = node.failure_count++;
    node.failure_time = now;
    node.probe_time = now + (count == 0 ? 0s : kMinProbeInterval * (1 << std::min(count - 1, kMaxDoublingCount)));
  }

  std::map<const HttpServerAddress*, Node> nodes_;
  uint32_t unit_count_without_nodes_ = 0;
};

}  // namespace stripecast
