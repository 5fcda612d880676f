#pragma once

#include <optional>
#include <vector>

#include "headend/catalog/title_copy.h"
#include "headend/placement/placement.h"

namespace stripecast {

inline bool IsServingUndamaged(const proto::ReplicaRecord& replica) {
  return IsServing(replica) && !replica.is_damaged();
}

// Returns the bytes that `replica` will take with its planned mirror layers.
uint64_t GetPlannedBytes(const proto::TitleInfo& version, const proto::ReplicaRecord& replica);
// Sums those of the serving replicas of `copy`.
uint64_t CountServingBytes(const TitleCopy& copy);

// The copies of one title's current version, which must exist, and where a further one can go. It refers to its
// arguments.
class TitlePlacement {
 public:
  TitlePlacement(const GroupSpaces& groups, const proto::TitleRecord& title, WallTime now)
      : groups_(groups), title_(title), now_(now) {}

  [[nodiscard]] const GroupSpaces& groups() const { return groups_; }
  [[nodiscard]] const proto::TitleRecord& title() const { return title_; }
  [[nodiscard]] const std::vector<TitleCopy>& copies() const { return copies_; }
  // Returns the active copy in `group` with the most parts, which is the one that StartCopy completes; or null.
  [[nodiscard]] const TitleCopy* FindCopy(GroupIndex group) const;
  // Counts the replicas that are being copied.
  [[nodiscard]] bool IsComplete(const TitleCopy& copy) const { return GetMissingParts(&copy).none(); }
  // Counts the groups that are healthy and not draining, and have a complete, undamaged copy other than `source`.
  [[nodiscard]] size_t CountSuccessors(const TitleCopy& source) const;
  // Returns the prepared_copy_count, at least 1. A drain does not wait for more copies than there are other groups, so
  // it is at most the number of groups that are not draining.
  [[nodiscard]] size_t CountRequiredCopies() const;
  // Returns whether each part that `group` lacks, or each part at all, can be read from some group.
  [[nodiscard]] bool HasSources(std::optional<GroupIndex> group = std::nullopt) const;

  // Returns the bytes of the parts that `group` lacks, with the mirror levels of `model` unless that is null.
  [[nodiscard]] uint64_t CountMissingBytes(GroupIndex group, const TitleCopy* model = nullptr) const;
  // Returns whether they fit, and no disk of `group` has refused the title: recently and with no space freed since
  // or, unless `rebalance_generation` is 0, during that rebalance.
  [[nodiscard]] bool HasRoom(GroupIndex group, const TitleCopy* model = nullptr,
                             uint64_t rebalance_generation = 0) const;
  // Returns whether `group` is healthy and has no copy. A move to a group with an incomplete one would merge two
  // copies into one.
  [[nodiscard]] bool IsCandidate(GroupIndex group) const;
  // Returns the least filled candidate that has room.
  [[nodiscard]] std::optional<GroupIndex> ChooseTarget(const TitleCopy* model = nullptr,
                                                       uint64_t rebalance_generation = 0) const;
  // Counts the candidates that could get a copy now.
  [[nodiscard]] size_t CountPossibleTargets() const;

 private:
  [[nodiscard]] PartSet GetMissingParts(const TitleCopy* copy) const;

  const GroupSpaces& groups_;
  const proto::TitleRecord& title_;
  WallTime now_;
  const proto::TitleInfo& version_ = *FindCurrentVersion(title_);
  std::vector<uint32_t> current_parts_ = ListCurrentParts(version_);
  PartSet stored_parts_ = GetStoredParts(title_);
  std::vector<TitleCopy> copies_ = ListActiveCopies(title_);
};

}  // namespace stripecast
