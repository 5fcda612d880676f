#include "headend/placement/move_planner.h"

#include <algorithm>
#include <ranges>

#include "headend/catalog/title_edits.h"

namespace stripecast {
namespace {

// A group takes no further move while this much is in progress, so that a copy of a hot title does not wait long.
constexpr size_t kMaxIncomingCount = 32;
constexpr uint64_t kMaxIncomingBytes = 1 << 30;
// Bounds the work of one plan for each source group.
constexpr size_t kMaxExaminedCount = 256;
// Outlasts the time for which `groups drain --wait` waits beside an obstacle.
constexpr Duration kRefusalDuration = 2min;

class MovePlanner {
 public:
  MovePlanner(GroupSpaces groups, const CatalogIndex& index, WallTime now, uint64_t rebalance_generation)
      : groups_(std::move(groups)), index_(index), now_(now), rebalance_generation_(rebalance_generation) {
    for (const auto& [id, title] : index.pending_replicas()) {
      const proto::ReplicaRecord& copy = *FindReplica(*title, id);
      const proto::ReplicaRecord* source = FindReplica(*title, ReplicaId{copy.write().replaced_replica_id()});
      if (source != nullptr && IsServing(*source)) CountMove(*title, *source, copy.info().group());
    }
  }

  MovePlan PlanMoves(bool is_rebalancing) {
    std::vector<GroupIndex> sources;
    for (const auto& [index, group] : groups_) {
      if (group.is_draining || (is_rebalancing && group.is_readable)) sources.push_back(index);
    }
    std::ranges::stable_sort(sources, std::greater(), [&](GroupIndex index) {
      return std::pair(groups_[index].is_draining, groups_[index].GetFill());
    });
    for (const GroupIndex source : sources) {
      size_t examined_count = 0;
      for (const auto& [id, title] : index_.GetGroupContents(source).replicas) {
        const proto::ReplicaRecord& replica = *FindReplica(*title, id);
        if (!IsServing(replica)) continue;
        if (!replica.is_damaged() && ++examined_count > kMaxExaminedCount) break;
        PlanMove(*title, replica);
      }
    }
    plan_.is_complete = incoming_.empty();
    return plan_;
  }

 private:
  struct Incoming {
    size_t move_count = 0;
    uint64_t byte_count = 0;
  };

  static uint64_t GetMovedBytes(const proto::TitleRecord& title, const proto::ReplicaRecord& replica) {
    return GetStoredBytes(*FindRendition(title, replica), GetPlannedMirrorLevel(replica));
  }

  void CountMove(const proto::TitleRecord& title, const proto::ReplicaRecord& source, GroupIndex target) {
    const uint64_t byte_count = GetMovedBytes(title, source);
    groups_[source.info().group()].used_bytes -= byte_count;
    ++incoming_[target].move_count;
    incoming_[target].byte_count += byte_count;
    moving_titles_.insert(title.title_id());
  }

  void PlanMove(const proto::TitleRecord& title, const proto::ReplicaRecord& replica) {
    if (moving_titles_.contains(title.title_id())) return;
    const GroupSpace& source = groups_[replica.info().group()];
    for (const auto& [index, group] : groups_) {
      const auto* existing = FindActiveReplica(title, replica.info().rendition(), index);
      if (source.is_draining && group.refusal_cause.empty() && existing != nullptr && IsServing(*existing) &&
          !existing->is_damaged()) {
        return plan_.moves.push_back({GetReplicaId(replica)});
      }
    }
    uint32_t mirror_level = GetPlannedMirrorLevel(replica);
    std::optional<GroupIndex> target = ChooseTarget(title, replica, mirror_level);
    if (!target && source.is_draining) target = ChooseTarget(title, replica, mirror_level = 0);
    if (!target || replica.is_damaged() || !source.is_readable) {
      if (source.is_draining) RecordObstacle(title, replica);
      return;
    }
    if (IsSaturated(*target)) return;
    const uint64_t byte_count = GetStoredBytes(*FindRendition(title, replica), mirror_level);
    const auto moved_bytes = static_cast<double>(byte_count);
    if (!source.is_draining && groups_[*target].GetFill(moved_bytes) > source.GetFill(-moved_bytes / 2)) return;
    plan_.moves.push_back({GetReplicaId(replica), target, mirror_level});
    groups_[*target].AddBytes(byte_count);
    CountMove(title, replica, *target);
  }

  [[nodiscard]] std::optional<GroupIndex> ChooseTarget(const proto::TitleRecord& title,
                                                       const proto::ReplicaRecord& replica,
                                                       uint32_t mirror_level) const {
    const uint64_t byte_count = GetStoredBytes(*FindRendition(title, replica), mirror_level);
    std::optional<GroupIndex> target;
    for (const auto& [index, group] : groups_) {
      if (group.refusal_cause.empty() && FindActiveReplica(title, replica.info().rendition(), index) == nullptr &&
          group.scheme == groups_.at(replica.info().group()).scheme && group.free_bytes > byte_count &&
          !HasRefusedMove(title, replica, index) && (!target || group.GetFill() < groups_.at(*target).GetFill())) {
        target = index;
      }
    }
    return target;
  }

  [[nodiscard]] bool HasRefusedMove(const proto::TitleRecord& title, const proto::ReplicaRecord& replica,
                                    GroupIndex target) const {
    const bool is_rebalance_move = rebalance_generation_ != 0 && !groups_.at(replica.info().group()).is_draining;
    return std::ranges::any_of(title.refused_moves(), [&](const proto::RefusedMove& refusal) {
      if (refusal.group() != target) return false;
      if (is_rebalance_move) return refusal.rebalance_generation() == rebalance_generation_;
      return std::chrono::abs(now_ - WallTime(refusal.time_unix_ms() * 1ms)) < kRefusalDuration;
    });
  }

  void RecordObstacle(const proto::TitleRecord& title, const proto::ReplicaRecord& replica) {
    const GroupIndex source = replica.info().group();
    if (plan_.drain_obstacles.contains(source)) return;
    std::vector<std::string> causes;
    for (const auto& [index, group] : groups_) {
      if (index == source) continue;
      const proto::ReplicaRecord* existing = FindActiveReplica(title, replica.info().rendition(), index);
      std::string_view cause = group.refusal_cause;
      if (group.scheme != groups_[source].scheme) {
        cause = "has another size";
      } else if (group.is_rebuilding || (existing != nullptr && IsCopying(*existing))) {
        return;  // That ends by itself.
      } else if (cause.empty()) {
        cause = existing != nullptr ? "has a damaged copy" : "lacks the space";
      }
      if (causes.size() < kMaxListedCauseCount) causes.push_back(fmt::format("group {} {}", index, cause));
    }
    if (causes.empty()) causes = {"there is no other group"};
    if (replica.is_damaged()) causes = {"it is damaged; repair or delete it"};
    if (!groups_[source].is_readable) causes = {"two slots of its group are faulty"};
    plan_.drain_obstacles[source] = fmt::format("\"{}\" cannot move: {}", title.name(), fmt::join(causes, ", "));
  }

  [[nodiscard]] bool IsSaturated(GroupIndex target) const {
    const auto incoming = incoming_.find(target);
    return incoming != incoming_.end() &&
           (incoming->second.move_count >= kMaxIncomingCount || incoming->second.byte_count >= kMaxIncomingBytes);
  }

  GroupSpaces groups_;
  const CatalogIndex& index_;
  WallTime now_;
  uint64_t rebalance_generation_;
  std::map<GroupIndex, Incoming> incoming_;
  std::set<uint64_t> moving_titles_;
  MovePlan plan_;
};

}  // namespace

void RecordRefusedMove(GroupIndex group, WallTime now, proto::TitleRecord& title, uint64_t rebalance_generation) {
  EraseIf(*title.mutable_refused_moves(),
          [group](const proto::RefusedMove& earlier) { return earlier.group() == group; });
  proto::RefusedMove& refusal = *title.add_refused_moves();
  refusal.set_group(group);
  refusal.set_time_unix_ms(now.time_since_epoch() / 1ms);
  refusal.set_rebalance_generation(rebalance_generation);
}

MovePlan PlanMoves(GroupSpaces groups, const CatalogIndex& index, bool is_rebalancing, WallTime now,
                   uint64_t rebalance_generation) {
  MovePlan plan = MovePlanner(groups, index, now, rebalance_generation).PlanMoves(is_rebalancing);
  if (!is_rebalancing || !plan.is_complete) return plan;
  for (GroupSpace& group : groups | std::views::values) {
    if (group.is_draining) continue;
    if (!group.is_readable) plan.is_complete = false;  // Its size may be unknown.
    group.refusal_cause.clear();
  }
  plan.is_complete =
      plan.is_complete &&
      MovePlanner(std::move(groups), index, now, rebalance_generation).PlanMoves(is_rebalancing).is_complete;
  return plan;
}

}  // namespace stripecast
