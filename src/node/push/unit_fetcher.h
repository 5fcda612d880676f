#pragma once

#include <optional>

#include "node/push/delivery_context.h"
#include "node/reconstruction/input_selector.h"
#include "protocol/unit_plan.h"

namespace stripecast {

// Brings one stored unit into this node's memory, verified: from its disk, from the peer that stores it, or through a
// chain. A unit that cannot be read is reconstructed instead, and so is one whose peer is late. Destruction cancels the
// work. Not thread-safe.
class UnitFetcher {
 public:
  struct Source {
    ReplicaHandle replica;
    UnitIndex unit = 0;
    bool is_reconstructed = false;
    // The rest applies to a reconstruction. See LostUnit.
    uint32_t mirror_level = 0;
    SlotMask avoided_slots = 0;
    uint32_t prefix_length = 0;
    uint32_t q_prefix_length = 0;
    bool is_collector = false;  // See ChainExecutor::Request.
  };

  struct Priorities {
    Priority read;
    Priority chain;
  };

  // `on_done` runs once, later, and may destroy the fetcher. `context` must outlive it.
  UnitFetcher(const DeliveryContext& context, Source source, const Priorities& priorities, Completion<> on_done);
  UnitFetcher(const UnitFetcher&) = delete;
  UnitFetcher& operator=(const UnitFetcher&) = delete;
  ~UnitFetcher() { Cancel(); }

  void SetPriorities(const Priorities& priorities);

  // After a success: the unit, plus the viewer's prefixes with `weights`.
  [[nodiscard]] const Buffer& data() const { return data_; }
  [[nodiscard]] const PrefixWeights& weights() const { return weights_; }
  // See ReplicaStore::IsLost.
  [[nodiscard]] bool IsLost() const;

 private:
  void ReadLocally();
  void FetchFromPeer();
  void Reconstruct();
  // Returns whether the cache has the result, with which the fetcher then finishes.
  bool TakeKeptUnit(const PrefixWeights& weights);
  ChainExecutor::RequestId StartChain(std::vector<Term> terms, Callback<ChainExecutor::Outcome> done);
  // Finishes if `outcome` is correct. Otherwise it returns false, and `outcome` has an error.
  bool TryFinishChain(ChainExecutor::Outcome& outcome, const PrefixWeights& weights);
  void Finish(Result<Buffer> data, const PrefixWeights& weights);
  void Cancel();

  const DeliveryContext& context_;
  Source source_;
  Priorities priorities_;
  Completion<> on_done_;
  DiskScheduler::OperationId read_id_ = 0;
  std::optional<ChainExecutor::RequestId> peer_request_;
  std::optional<ChainExecutor::RequestId> chain_request_;
  std::unique_ptr<Timer> peer_timer_;
  InputSelector input_selector_;
  Buffer data_;
  PrefixWeights weights_;
  Lifetime lifetime_;
};

}  // namespace stripecast
