#include "headend/placement/title_placement.h"

#include <limits>
#include <ranges>
#include <set>

#include "protocol/group_config.h"

namespace stripecast {
namespace {

// Outlasts the time for which `groups drain --wait` waits beside an obstacle.
constexpr Duration kRefusalDuration = 2min;

}  // namespace

uint64_t GetPlannedBytes(const proto::TitleInfo& version, const proto::ReplicaRecord& replica) {
  return GetStoredBytes(GetStorageInfo(version, replica.info()), GetPlannedMirrorLevel(replica),
                        GetErasureScheme(replica.info()));
}

uint64_t CountServingBytes(const TitleCopy& copy) {
  uint64_t byte_count = 0;
  for (const proto::ReplicaRecord* replica : copy.replicas) {
    if (IsServing(*replica)) byte_count += GetPlannedBytes(*copy.version, *replica);
  }
  return byte_count;
}

const TitleCopy* TitlePlacement::FindCopy(GroupIndex group) const {
  const TitleCopy* largest = nullptr;
  for (const TitleCopy& copy : copies_) {
    if (copy.group != group) continue;
    if (largest == nullptr || copy.GetParts(IsActive).count() > largest->GetParts(IsActive).count()) largest = &copy;
  }
  return largest;
}

size_t TitlePlacement::CountSuccessors(const TitleCopy& source) const {
  std::set<GroupIndex> groups;
  for (const TitleCopy& copy : copies_) {
    if (&copy != &source && groups_.contains(copy.group) && groups_.at(copy.group).refusal_cause.empty() &&
        copy.GetParts(IsServingUndamaged) == stored_parts_) {
      groups.insert(copy.group);
    }
  }
  return groups.size();
}

size_t TitlePlacement::CountRequiredCopies() const {
  const size_t group_count = std::ranges::count(groups_ | std::views::values, false, &GroupSpace::is_draining);
  return std::max<size_t>(std::min<size_t>(title_.prepared_copy_count(), group_count), 1);
}

bool TitlePlacement::HasSources(std::optional<GroupIndex> group) const {
  PartSet missing_parts = GetMissingParts(group ? FindCopy(*group) : nullptr);
  for (const TitleCopy& copy : copies_) {
    if (groups_.contains(copy.group) && groups_.at(copy.group).is_readable)
      missing_parts &= ~copy.GetParts(IsServingUndamaged);
  }
  return missing_parts.none();
}

uint64_t TitlePlacement::CountMissingBytes(GroupIndex group, const TitleCopy* model) const {
  const PartSet missing_parts = GetMissingParts(FindCopy(group));
  const ErasureScheme scheme = groups_.at(group).scheme;
  uint64_t byte_count = 0;
  for (const uint32_t part : current_parts_) {
    if (!missing_parts.test(part)) continue;
    const proto::ReplicaRecord* replica = model == nullptr ? nullptr : model->FindPart(part);
    const uint32_t level =
        replica == nullptr ? 0 : std::min(GetPlannedMirrorLevel(*replica), scheme.GetMaxMirrorLevel());
    byte_count += GetStoredBytes(GetStorageInfo(version_, part), level, scheme);
  }
  return byte_count;
}

bool TitlePlacement::HasRoom(GroupIndex group, const TitleCopy* model, uint64_t rebalance_generation) const {
  const auto is_refusal = [&](const proto::RefusedMove& refusal) {
    if (refusal.group() != group) return false;
    if (rebalance_generation != 0) return refusal.rebalance_generation() == rebalance_generation;
    return groups_.at(group).written_bytes >= refusal.written_bytes() &&
           std::chrono::abs(now_ - WallTime(refusal.time_unix_ms() * 1ms)) < kRefusalDuration;
  };
  return groups_.at(group).free_bytes > CountMissingBytes(group, model) &&
         std::ranges::none_of(title_.refused_moves(), is_refusal);
}

bool TitlePlacement::IsCandidate(GroupIndex group) const {
  return groups_.at(group).refusal_cause.empty() && FindCopy(group) == nullptr;
}

std::optional<GroupIndex> TitlePlacement::ChooseTarget(const TitleCopy* model, uint64_t rebalance_generation) const {
  std::optional<GroupIndex> target;
  double target_fill = std::numeric_limits<double>::infinity();
  for (const auto& [index, group] : groups_) {
    if (group.GetFill() >= target_fill || !IsCandidate(index) || !HasRoom(index, model, rebalance_generation)) continue;
    target = index;
    target_fill = group.GetFill();
  }
  return target;
}

PartSet TitlePlacement::GetMissingParts(const TitleCopy* copy) const {
  return copy == nullptr ? stored_parts_ : stored_parts_ & ~copy->GetParts(IsActive);
}

size_t TitlePlacement::CountPossibleTargets() const {
  if (!MayAddReplicas(title_)) return 0;
  return std::ranges::count_if(groups_ | std::views::keys, [this](GroupIndex group) {
    return IsCandidate(group) && HasRoom(group) && HasSources(group);
  });
}

}  // namespace stripecast
