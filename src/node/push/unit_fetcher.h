#pragma once

#include <list>

#include "node/push/delivery_context.h"
#include "node/reconstruction/input_selector.h"
#include "protocol/unit_plan.h"

namespace stripecast {

// Brings one stored unit into this node's memory, verified: from its disk, from the peer that stores it, or through a
// chain. A unit that cannot be read is reconstructed instead. If a peer or a hop holds up a unit that is about to be
// due, a second chain bypasses it as far as the parities allow, and the first result counts. Destruction cancels the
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
  // See ReplicaStore::IsLost. Only the slot that stores the unit knows that, and a peer says so if it was asked.
  [[nodiscard]] bool IsLost() const;

 private:
  void ReadLocally();
  void FetchFromPeer();
  // Starts a chain without the slots that have failed, and if possible without `distrusted_slots` and the suspected
  // ones. With `is_bypass`, only a chain without `distrusted_slots` is started. Returns whether one was.
  bool TryReconstruct(SlotMask distrusted_slots, bool is_bypass);
  void Reconstruct();
  // Finishes with the cache's result if it has one.
  void StartChain(std::vector<Term> terms, const PrefixWeights& weights);
  void HandleOutcome(ChainExecutor::Outcome outcome, const PrefixWeights& weights);
  // Starts the timer if another chain could bypass a slot of the latest.
  void WatchChain();
  void CheckProgress();
  void BypassSlot(SlotIndex slot);
  void Finish(Result<Buffer> data, const PrefixWeights& weights);
  void Cancel();

  const DeliveryContext& context_;
  Source source_;
  Priorities priorities_;
  Completion<> on_done_;
  DiskScheduler::OperationId read_id_ = 0;
  std::list<ChainExecutor::RequestId> chains_;  // Those in progress, the latest last.
  bool awaits_peer_ = false;                    // No reconstruction has joined FetchFromPeer yet.
  bool is_lost_on_peer_ = false;
  int bypass_count_ = 0;
  std::unique_ptr<Timer> progress_timer_;
  InputSelector input_selector_;
  Buffer data_;
  PrefixWeights weights_;
  Lifetime lifetime_;
};

}  // namespace stripecast
