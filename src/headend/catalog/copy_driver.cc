#include "headend/catalog/copy_driver.h"

#include <spdlog/spdlog.h>

#include "headend/catalog/copy_edits.h"
#include "headend/placement/move_planner.h"
#include "protocol/catalog_stamp.h"

namespace stripecast {
namespace {

constexpr Duration kRetryDelay = 1s;

std::vector<const proto::ReplicaRecord*> ListCopyingReplicas(const proto::TitleRecord& title, GroupIndex group) {
  std::vector<const proto::ReplicaRecord*> replicas;
  for (const proto::ReplicaRecord& replica : title.replicas()) {
    if (IsCopying(replica) && replica.info().group() == group) replicas.push_back(&replica);
  }
  return replicas;
}

}  // namespace

// The planner sees only a group's free space, but one slot's share of a replica can exceed the mean.
void RecordRefusedAddition(const Error& error, GroupIndex group, uint32_t mirror_level, proto::TitleRecord& title) {
  if (error.code != ErrorCode::kResourceExhausted || title.prepared_viewer_count() == 0) return;
  auto& refusals = *title.mutable_refused_additions();
  const auto is_as_low = [&](const proto::RefusedAddition& other) {
    return other.group() == group && other.mirror_level() <= mirror_level;
  };
  if (std::ranges::any_of(refusals, is_as_low)) return;
  proto::RefusedAddition& refusal = *refusals.Add();
  refusal.set_group(group);
  refusal.set_mirror_level(mirror_level);
}

void CopyDriver::StartRound() {
  std::erase_if(next_step_times_, [now = context_.loop.Now()](const auto& entry) { return entry.second <= now; });
}

void CopyDriver::StartStep(const proto::TitleRecord& title, const GroupView& group) {
  const CopyKey key(TitleId{title.title_id()}, group.config.group());
  if (!next_step_times_.try_emplace(key, context_.loop.Now()).second) return;
  auto requests = MakeRequests(title, group);
  if (requests && requests->empty()) return;

  next_step_times_[key] = TimePoint::max();
  std::vector<ReplicaId> ids;
  for (const auto* replica : ListCopyingReplicas(title, key.second)) ids.push_back(GetReplicaId(*replica));
  auto finish_copy = std::bind_front(&CopyDriver::FinishCopy, this, key, std::move(ids), HashAssignments(group.config));
  if (!requests) return finish_copy(ForwardError(requests));
  const auto on_copied = JoinCompletions(requests->size(), lifetime_.Bind(std::move(finish_copy)));
  for (proto::CopyReplicaRequest& request : *requests) {
    context_.CallSlots(group.config, ~group.GetFaultySlots(), std::move(request), kStorageJobTimeout, on_copied);
  }
}

Result<std::vector<proto::CopyReplicaRequest>> CopyDriver::MakeRequests(const proto::TitleRecord& title,
                                                                        const GroupView& group) const {
  std::vector<proto::CopyReplicaRequest> requests;
  for (const proto::ReplicaRecord* replica : ListCopyingReplicas(title, group.config.group())) {
    auto sources = context_.RankReplicas(title, replica->version(), GetPartIndex(*replica));
    std::erase_if(sources, [&](const proto::ReplicaRecord* source) { return !context_.IsIntact(*source); });
    // A faulty slot rebuilds its share when it gets the commit marker. A move would then have lowered the redundancy.
    if (sources.empty() || (IsMove(*replica) ? group.GetFaultySlots() != 0 : !group.IsReadable())) {
      return MakeError(ErrorCode::kUnavailable, "the group is degraded or no source is intact");
    }
    const std::optional<size_t> source_index = ChooseCopySource(title, *replica, sources.size());
    if (!source_index) return std::vector<proto::CopyReplicaRequest>();
    proto::CopyReplicaRequest& request = requests.emplace_back();
    *request.mutable_replica() = replica->info();
    request.set_manifest_sha256(FindStorageInfo(title, *replica)->manifest_sha256());
    *request.mutable_source() = context_.LocateReplica(*sources[*source_index]);
  }
  return requests;
}

void CopyDriver::FinishCopy(CopyKey key, std::vector<ReplicaId> ids, uint64_t assignment_hash, const Result<>& result) {
  if (!result && result.error().code == ErrorCode::kTimeout) {
    next_step_times_.erase(key);
    return;
  }
  const GroupIndex index = key.second;
  if (!result) spdlog::warn("cannot copy title {} to group {}: {}", FormatId(key.first), index, result.error().message);
  const auto finish = [this, index, ids, assignment_hash, result](CatalogStore::Draft& draft, const auto& replica) {
    if (!IsCopying(replica)) return;
    const GroupView* group = context_.cluster.FindGroup(index);
    if (result) {
      if (!RequireAssignments(group, assignment_hash, draft)) return;
      return PublishCopy(draft.title, group->config, ids, context_.GetReplicaIdGenerator());
    }
    if (result.error().code == ErrorCode::kResourceExhausted) {
      RecordRefusedMove(index, context_.loop.GetWallTime(), draft.title,
                        IsMove(replica) ? GetRebalanceGeneration(context_.store.state().stamp()) : 0);
    }
    RecordRefusedAddition(result.error(), index, /*mirror_level=*/0, draft.title);
    AbortCopy(draft.title, index);
  };
  context_.UpdateReplica(ids.front(), finish, lifetime_.Bind([this, key](const Result<>& updated) {
    next_step_times_[key] = context_.loop.Now() + (updated ? Duration() : kRetryDelay);
  }));
}

}  // namespace stripecast
