#include "headend/placement/move_planner.h"

#include <algorithm>
#include <ranges>

#include "base/hash.h"
#include "headend/catalog/title_edits.h"
#include "headend/placement/copy_settlement.h"
#include "protocol/group_config.h"

namespace stripecast {
namespace {

// A group takes no further move while this much is in progress, so that a copy of a hot title does not wait long.
constexpr size_t kMaxIncomingCount = 32;
constexpr uint64_t kMaxIncomingBytes = 1 << 30;
// Bounds the titles that one plan examines for each source group, and among the unsettled ones.
constexpr size_t kMaxExaminedCount = 256;

std::optional<ReplicaId> FindServingId(const TitleCopy& copy) {
  const auto replica = std::ranges::find_if(copy.replicas, [](const auto* record) { return IsServing(*record); });
  return replica == copy.replicas.end() ? std::nullopt : std::optional(GetReplicaId(**replica));
}

class MovePlanner {
 public:
  MovePlanner(GroupSpaces groups, const CatalogIndex& index, WallTime now, uint64_t rebalance_generation)
      : groups_(std::move(groups)), index_(index), now_(now), rebalance_generation_(rebalance_generation) {
    for (const auto& [title, replica] : index.pending_replicas() | std::views::values) {
      if (!IsCopying(*replica)) continue;
      Incoming& incoming = incoming_[replica->info().group()];
      incoming.title_ids.insert(title->title_id());
      incoming.byte_count += GetPlannedBytes(*FindVersion(*title, replica->version()), *replica);
      const proto::ReplicaRecord* source = index.FindReplica(ReplicaId{replica->write().replaced_replica_id()}).record;
      if (source != nullptr && IsServing(*source)) CountDeparture(*title, GetCopy(*title, *source));
    }
  }

  MovePlan PlanMoves(bool is_rebalancing) {
    SettleTitles();
    std::vector<GroupIndex> sources;
    for (const auto& [index, group] : groups_) {
      if (group.is_draining || (is_rebalancing && group.is_readable)) sources.push_back(index);
    }
    std::ranges::stable_sort(sources, std::greater(), [&](GroupIndex index) {
      return std::pair(groups_[index].is_draining, groups_[index].GetFill());
    });
    for (const GroupIndex source : sources) {
      std::set<uint64_t> examined_ids;
      for (const auto& [id, title] : index_.GetGroupContents(source).replicas) {
        if (!IsServing(*index_.FindReplica(id).record) || changed_ids_.contains(title->title_id()) ||
            examined_ids.contains(title->title_id())) {
          continue;
        }
        const TitlePlacement placement(groups_, *title, now_);
        if (placement.HasSources()) examined_ids.insert(title->title_id());
        if (examined_ids.size() > kMaxExaminedCount) break;
        PlanDeparture(placement, *placement.FindCopy(source));
      }
    }
    plan_.is_complete = departing_ids_.empty();
    return plan_;
  }

 private:
  struct Incoming {
    std::set<uint64_t> title_ids;
    uint64_t byte_count = 0;
  };

  // The scan starts at a random title, so that those which cannot be settled do not hide the others.
  void SettleTitles() {
    const auto& titles = index_.unsettled_titles();
    auto entry = titles.lower_bound(TitleId{MixHash(now_.time_since_epoch().count(), 0)});
    for (size_t count = std::min(titles.size(), kMaxExaminedCount); count > 0; --count, ++entry) {
      if (entry == titles.end()) entry = titles.begin();
      if (changed_ids_.contains(entry->second->title_id())) continue;
      const TitlePlacement placement(groups_, *entry->second, now_);
      for (const auto& [source, target] : ListCopyChanges(placement))
        target ? PlanArrival(placement, *target, source) : PlanRetirement(placement, *source);
    }
  }

  void PlanRetirement(const TitlePlacement& placement, const TitleCopy& copy) {
    const std::optional<ReplicaId> source = FindServingId(copy);
    if (!source) return;
    CopyMove& move = plan_.moves.emplace_back(CopyMove{TitleId{placement.title().title_id()}, source});
    move.min_successor_count = std::min(placement.CountSuccessors(copy), placement.CountRequiredCopies());
    if (placement.CountRequiredCopies() < placement.title().prepared_copy_count()) {
      for (const auto& [index, group] : groups_) {
        if (group.is_draining) move.draining_groups.push_back(index);
      }
    }
    changed_ids_.insert(placement.title().title_id());
  }

  // `source` retires afterwards, unless it is null.
  void PlanArrival(const TitlePlacement& placement, GroupIndex target, const TitleCopy* source = nullptr,
                   bool keeps_layers = false) {
    Incoming& incoming = incoming_[target];
    if (incoming.title_ids.size() >= kMaxIncomingCount || incoming.byte_count >= kMaxIncomingBytes ||
        !placement.HasSources(target)) {
      return;
    }
    const uint64_t title_id = placement.title().title_id();
    const uint64_t byte_count = placement.CountMissingBytes(target, keeps_layers ? source : nullptr);
    plan_.moves.push_back(
        {TitleId{title_id}, source != nullptr ? FindServingId(*source) : std::nullopt, target, keeps_layers});
    groups_[target].AddBytes(byte_count);
    incoming.title_ids.insert(title_id);
    incoming.byte_count += byte_count;
    changed_ids_.insert(title_id);
    if (source != nullptr) CountDeparture(placement.title(), *source);
  }

  void CountDeparture(const proto::TitleRecord& title, const TitleCopy& source) {
    changed_ids_.insert(title.title_id());
    if (departing_ids_.insert(title.title_id()).second && groups_.contains(source.group)) {
      groups_[source.group].used_bytes -= CountServingBytes(source);
    }
  }

  void PlanDeparture(const TitlePlacement& placement, const TitleCopy& copy) {
    const GroupSpace& source = groups_[copy.group];
    if (source.is_draining && placement.CountSuccessors(copy) >= placement.CountRequiredCopies()) {
      return PlanRetirement(placement, copy);
    }
    // SettleTitles comes first for an incomplete copy.
    const bool can_move = placement.IsComplete(copy) && placement.HasSources() && source.is_readable;
    bool keeps_layers = true;
    auto target = placement.ChooseTarget(&copy, source.is_draining ? 0 : rebalance_generation_);
    if (!target && source.is_draining) {
      keeps_layers = false;
      target = placement.ChooseTarget();
    }
    if (source.is_draining && (!target || !placement.HasSources() || !source.is_readable))
      RecordObstacle(placement, copy.group);
    if (!target || !can_move) return;
    const auto moved_bytes = static_cast<double>(placement.CountMissingBytes(*target, &copy));
    if (source.is_draining || groups_[*target].GetFill(moved_bytes) <= source.GetFill(-moved_bytes / 2)) {
      PlanArrival(placement, *target, &copy, keeps_layers);
    }
  }

  void RecordObstacle(const TitlePlacement& placement, GroupIndex source) {
    if (plan_.drain_obstacles.contains(source)) return;
    std::vector<std::string> causes;
    for (const auto& [index, group] : groups_) {
      if (index == source) continue;
      const TitleCopy* existing = placement.FindCopy(index);
      if (group.is_rebuilding || (existing != nullptr && existing->GetParts(IsCopying).any()))
        return;  // That ends by itself.
      std::string_view cause = group.refusal_cause;
      if (cause.empty() && (existing == nullptr || !placement.IsComplete(*existing))) {
        cause = "lacks the space";
      } else if (cause.empty()) {
        cause = existing->GetParts(IsServingUndamaged) == existing->GetParts(IsServing)
                    ? "has one of its prepared copies"
                    : "has a damaged copy";
      }
      if (causes.size() < kMaxListedCauseCount) causes.push_back(fmt::format("group {} {}", index, cause));
    }
    if (causes.empty()) causes = {"there is no other group"};
    if (!placement.HasSources()) causes = {"it is damaged; repair or delete it"};
    if (!groups_[source].is_readable) causes = {"too many slots of its group are faulty"};
    plan_.drain_obstacles[source] =
        fmt::format("\"{}\" cannot move: {}", placement.title().name(), fmt::join(causes, ", "));
  }

  GroupSpaces groups_;
  const CatalogIndex& index_;
  WallTime now_;
  uint64_t rebalance_generation_;
  std::map<GroupIndex, Incoming> incoming_;
  // The titles with a move that has a source and a target, in progress or planned.
  std::set<uint64_t> departing_ids_;
  // Those, and the titles with any other planned move.
  std::set<uint64_t> changed_ids_;
  MovePlan plan_;
};

}  // namespace

void RecordRefusedMove(GroupIndex group, uint64_t written_bytes, WallTime now, proto::TitleRecord& title,
                       uint64_t rebalance_generation) {
  EraseIf(*title.mutable_refused_moves(),
          [group](const proto::RefusedMove& earlier) { return earlier.group() == group; });
  proto::RefusedMove& refusal = *title.add_refused_moves();
  refusal.set_group(group);
  refusal.set_written_bytes(written_bytes);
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
