#include "headend/placement/copy_settlement.h"

#include <algorithm>

#include "headend/catalog/title_edits.h"

namespace stripecast {
namespace {

bool IsDraining(const TitlePlacement& placement, GroupIndex group) {
  return placement.groups().contains(group) && placement.groups().at(group).is_draining;
}

bool IsReadable(const TitlePlacement& placement, GroupIndex group) {
  return placement.groups().contains(group) && placement.groups().at(group).is_readable;
}

bool AcceptsMissingParts(const TitlePlacement& placement, GroupIndex group) {
  return placement.groups().contains(group) && placement.groups().at(group).accepts_copies &&
         placement.HasRoom(group) && MayAddReplicas(placement.title());
}

bool IsCopyInProgress(const TitlePlacement& placement) {
  return std::ranges::any_of(placement.copies(), [&](const TitleCopy& copy) {
    return copy.GetParts(IsCopying).any() && IsReadable(placement, copy.group);
  });
}

// For a title without a complete copy: the group of the largest copy that has room, or else a new group.
std::optional<GroupIndex> ChooseReunionTarget(const TitlePlacement& placement) {
  const TitleCopy* largest = nullptr;
  for (const TitleCopy& copy : placement.copies()) {
    if (AcceptsMissingParts(placement, copy.group) &&
        (largest == nullptr || CountServingBytes(copy) > CountServingBytes(*largest))) {
      largest = &copy;
    }
  }
  return largest != nullptr ? largest->group : placement.ChooseTarget();
}

// The copies of a replaced version are erased once no copy of its successor can start. The successor therefore also
// takes a group with tolerated faults, which might otherwise lose its copy and get none.
std::optional<GroupIndex> ChooseNewTarget(const TitlePlacement& placement) {
  if (!MayAddReplicas(placement.title())) return std::nullopt;
  if (const auto target = placement.ChooseTarget(); target || !IsWithdrawalPending(placement.title())) return target;
  for (const auto& [group, space] : placement.groups()) {
    if (placement.FindCopy(group) == nullptr && AcceptsMissingParts(placement, group)) return group;
  }
  return std::nullopt;
}

// For a title with a complete copy. Keeps each copy that lacks only added tracks, and as many other incomplete ones as
// are required. The rest are what a reunion or a repair has left.
std::vector<CopyChange> SettleIncompleteCopies(const TitlePlacement& placement) {
  const auto is_largest_in_group = [&](const TitleCopy& copy) { return &copy == placement.FindCopy(copy.group); };
  const auto is_always_kept = [&](const TitleCopy& copy) {
    return is_largest_in_group(copy) && (placement.IsComplete(copy) || copy.LacksOnlyAddedTracks());
  };
  const size_t required_count = placement.CountRequiredCopies();
  size_t kept_count = std::ranges::count_if(placement.copies(), [&](const TitleCopy& copy) {
    return is_always_kept(copy) && !IsDraining(placement, copy.group);
  });
  const PartSet stored_parts = GetStoredParts(placement.title());
  const size_t complete_count = CountCopyGroups(
      placement.title(), [&](const TitleCopy& copy) { return copy.GetParts(IsServing) == stored_parts; });
  bool may_move = !IsCopyInProgress(placement);
  std::vector<CopyChange> changes;
  for (const TitleCopy& copy : placement.copies()) {
    if (!is_always_kept(copy)) {
      if (!is_largest_in_group(copy) || kept_count >= required_count) {
        // It may have a track that a kept copy has yet to fetch, as when it retired during that track's upload.
        const bool is_needed = is_largest_in_group(copy) && complete_count < required_count;
        if (!is_needed && placement.CountSuccessors(copy) > 0) changes.push_back({.source = &copy});
        continue;
      }
      if (!IsDraining(placement, copy.group)) ++kept_count;
    }
    if (placement.IsComplete(copy) || !IsReadable(placement, copy.group)) continue;
    if (AcceptsMissingParts(placement, copy.group)) {
      changes.push_back({.target = copy.group});
    } else if (placement.CountSuccessors(copy) >= required_count) {
      changes.push_back({.source = &copy});
    } else if (const auto target = placement.ChooseTarget(); target && std::exchange(may_move, false)) {
      changes.push_back({&copy, target});
    }
  }
  return changes;
}

}  // namespace

std::vector<CopyChange> ListCopyChanges(const TitlePlacement& placement) {
  std::vector<CopyChange> changes;
  std::optional<GroupIndex> target;
  if (std::ranges::none_of(placement.copies(), std::bind_front(&TitlePlacement::IsComplete, &placement))) {
    target = ChooseReunionTarget(placement);
  } else {
    changes = SettleIncompleteCopies(placement);
    if (changes.empty() && placement.copies().size() < placement.title().prepared_copy_count())
      target = ChooseNewTarget(placement);
  }
  if (target) changes.push_back({.target = target});
  std::erase_if(changes,
                [&](const CopyChange& change) { return change.target && !placement.HasSources(change.target); });
  return changes;
}

bool AwaitsPreparedCopies(const TitlePlacement& placement) {
  return LacksPreparedCopies(placement.title()) && (IsCopyInProgress(placement) || !ListCopyChanges(placement).empty());
}

}  // namespace stripecast
