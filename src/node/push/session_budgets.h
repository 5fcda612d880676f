#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>

#include "base/ids.h"
#include "base/result.h"
#include "base/token_bucket.h"

namespace stripecast {

// Limits what one session of a stream costs a node apart from media, across its connections. Not thread-safe.
class SessionBudget {
 public:
  explicit SessionBudget(TimePoint now);

  // Both fail with kResourceExhausted, without a charge, while the budget is spent.
  Result<> ChargeMessage(TimePoint now);
  Result<> ChargeSubscription(bool needs_description, TimePoint now);
  // Charges the timeline and media description that a subscription has received. The budget
  // covers a description of any length and its repetition.
  void ChargeDescription(size_t length, TimePoint now);
  // Returns for how long the units of this start or seek get only spare capacity. That is zero unless the session seeks
  // in a loop, and then so long that its seeks take no more than its playback would.
  Duration ChargeSeek(TimePoint now);

  [[nodiscard]] bool IsFull(TimePoint now) const;

 private:
  Result<> ChargeMessages(double count, TimePoint now);

  TokenBucket messages_;
  std::optional<TokenBucket> description_bytes_;  // From the first description on.
  TokenBucket seeks_;
};

// Keeps each session's budget until it is unused and full again. Not thread-safe.
class SessionBudgets {
 public:
  // The stream and its resume epoch.
  using Key = std::pair<StreamId, uint64_t>;

  std::shared_ptr<SessionBudget> GetBudget(const Key& key, TimePoint now);
  // Returns whether the node may send a media description of `length` now. Descriptions are not scheduled like units,
  // so the very long ones of all sessions together get only a small share of the link.
  bool TryAcquireDescription(size_t length, double link_bytes_per_second, TimePoint now);

 private:
  absl::flat_hash_map<Key, std::shared_ptr<SessionBudget>> budgets_;
  TimePoint next_cleanup_time_;
  TimePoint next_long_description_time_;
};

}  // namespace stripecast
