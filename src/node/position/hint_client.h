#pragma once

#include <optional>
#include <set>

#include "node/position/claim_acceptor.h"
#include "node/position/position_store.h"
#include "protocol/position_hints.pb.h"

namespace stripecast {

// In a group of three or four, sends each record that changes on this node to the HintStore of the group's owner, and
// stores the hints that this node may lack. No write waits for it. Not thread-safe.
class HintClient {
 public:
  // The referents must outlive this object. `on_settled` runs after each exchange that leaves IsSettled() true.
  HintClient(NodeContext context, const Membership& membership, const ClaimAcceptor& claims, PositionStore& store,
             Callback<> on_settled);

  // Requests all hints again. Call it whenever the node begins to catch up, or loses its slot.
  void Restart();
  // Returns true if the node has had all hints of the present owner since Restart, or has failed to get them.
  [[nodiscard]] bool IsSettled() const;

  // Includes the record of `id`, which is in memory, in the next exchange. With `is_urgent`, it is also sent at once,
  // so that it leaves the node before the sync that acknowledges it has ended.
  void AddRecord(StreamId id, bool is_urgent);

 private:
  [[nodiscard]] bool IsEnabled() const;
  // Returns a request with the records of `ids` that are still in memory.
  [[nodiscard]] proto::ExchangeHints MakeRequest(const std::set<StreamId>& ids) const;
  void SendUrgentRecords();
  void StartExchange();
  void StorePage(const std::string& address, const proto::HintPage& page);
  void FinishExchange(const std::string& address, bool has_succeeded, bool has_more);

  NodeContext context_;
  const Membership& membership_;
  const ClaimAcceptor& claims_;
  PositionStore& store_;
  Callback<> on_settled_;

  std::set<StreamId> unsent_ids_;
  std::set<StreamId> urgent_ids_;
  uint64_t store_id_ = 0;
  uint64_t last_sequence_ = 0;
  std::optional<std::string> settled_address_;
  std::unique_ptr<Timer> timer_;
  Lifetime lifetime_;
  Lifetime exchange_lifetime_;
};

}  // namespace stripecast
