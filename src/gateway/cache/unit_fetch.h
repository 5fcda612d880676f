#pragma once

#include <list>

#include "gateway/cache/source_layout.h"

namespace stripecast {

// Under which reservation a unit is fetched, and by when. Copies may be passed to other threads.
struct FetchClaim {
  // Returns whether the nodes serve this claim as reserved work while `other` may get only spare capacity.
  [[nodiscard]] bool Outranks(const FetchClaim& other, TimePoint now) const;

  std::string ticket;
  GroupIndex group = 0;
  std::optional<TimePoint> deadline;  // A start or a seek has none.
};

// Gets one verified unit from its holder, or from a node that reconstructs it.
//
// It asks the next sender after an error, and adds a hedged request when ShouldHedge says so. The first complete
// transfer cancels the others. Not thread-safe.
class UnitFetch {
 public:
  // `done` runs within kTimeout, and may destroy the fetch.
  UnitFetch(std::shared_ptr<GroupClient> group, std::shared_ptr<const SourceLayout> layout, UnitIndex unit,
            FetchClaim claim, Completion<Buffer> done);

  // Continues under `claim` if that outranks the present one. It must be for the same replica.
  void RaiseClaim(FetchClaim claim);

  [[nodiscard]] const FetchClaim& claim() const { return claim_; }

 private:
  static constexpr Duration kTimeout = 25s;

  struct Attempt {
    SlotIndex sender = 0;
    std::optional<NodeLink::Transfer> transfer;
    size_t round_start_length = 0;
  };

  // Returns false if no sender remains.
  bool StartAttempt();
  [[nodiscard]] std::optional<SlotIndex> ChooseAlternate(SlotMask avoided_slots) const;
  void HandleResult(std::list<Attempt>::iterator attempt, Result<Buffer> data);
  void OnTimerExpired();
  // Judges the latest attempt by its progress since `round_start_time_`.
  [[nodiscard]] bool NeedsHedge() const;

  std::shared_ptr<GroupClient> group_;
  EventLoop& loop_;
  std::shared_ptr<const SourceLayout> layout_;
  UnitIndex unit_;
  SlotIndex holder_;
  FetchClaim claim_;
  Completion<Buffer> done_;
  TimePoint start_time_;
  std::optional<TimePoint> round_start_time_;
  SlotMask asked_slots_ = 0;  // Since the last backoff.
  std::optional<Error> error_;
  RetryBackoff backoff_;
  std::list<Attempt> attempts_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace stripecast
