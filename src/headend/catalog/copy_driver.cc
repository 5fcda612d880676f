#include "headend/catalog/copy_driver.h"

#include <spdlog/spdlog.h>

#include "headend/catalog/copy_edits.h"
#include "headend/placement/move_planner.h"
#include "io/loop_tasks.h"
#include "protocol/catalog_stamp.h"
#include "rpc/rpc_tasks.h"

namespace stripecast {
namespace {

constexpr Duration kRequestTimeout = 5s;
constexpr Duration kRetryDelay = 1s;
// Each recorded step is a transaction of etcd.
constexpr float kFilledShareStep = 0.1;

// One step of one replica.
struct ReplicaStep {
  ReplicaId id{};
  bool is_copying = false;  // As opposed to withdrawn.
  proto::CopyReplicaRequest request;
  std::map<SlotIndex, Task<proto::CopyProgress>> calls;
  proto::CopyProgress progress;  // Of the slowest healthy slot.
  Result<> status;
};

// A partial replica keeps its source, whose group has reserved its feed, unless only another one is intact.
Result<proto::CopyReplicaRequest> MakeRequest(const CatalogContext& context, const proto::TitleRecord& title,
                                              const proto::ReplicaRecord& replica, const GroupView& group) {
  auto sources = context.RankReplicas(title, replica.version(), GetPartIndex(replica));
  const proto::CopyFeed& feed = replica.write().feed();
  const auto pinned = std::ranges::find(sources, ReplicaId{feed.source_replica_id()},
                                        [](const auto* source) { return GetReplicaId(*source); });
  const proto::ReplicaRecord* source = pinned == sources.end() ? nullptr : *pinned;
  std::erase_if(sources, [&](const proto::ReplicaRecord* other) { return !context.IsIntact(*other); });
  const auto [source_index, parent] = ChooseCopySource(title, replica, std::max<size_t>(sources.size(), 1));
  if (!sources.empty() && std::ranges::count(sources, source) == 0) source = sources[source_index];
  if (source == nullptr)
    return MakeError(context.CheckComplete() ? ErrorCode::kDataLoss : ErrorCode::kUnavailable, "no source is intact");
  // A faulty slot rebuilds its share when it gets the commit marker. A move would then have lowered the redundancy.
  if (IsMove(replica) ? group.GetFaultySlots() != 0 : !group.IsReadable())
    return MakeError(ErrorCode::kUnavailable, "the group is degraded");

  proto::CopyReplicaRequest request;
  *request.mutable_replica() = replica.info();
  request.set_manifest_sha256(FindStorageInfo(title, replica)->manifest_sha256());
  *request.mutable_source() = context.LocateReplica(*source);
  request.set_faulty_source_slots(context.cluster.FindGroup(source->info().group())->GetFaultySlots());
  if (parent != nullptr && context.IsIntact(*parent)) {
    *request.mutable_parent() = context.LocateReplica(*parent);
    request.set_faulty_parent_slots(context.cluster.FindGroup(parent->info().group())->GetFaultySlots());
  }
  if (!IsPartial(replica)) return request;
  request.set_is_opening(!feed.is_open());
  proto::ReadThroughSource& marked_source = *(*request.mutable_marker() = MakeMarker(title, replica)).mutable_source();
  *marked_source.mutable_replica() = source->info();
  *marked_source.mutable_group() = request.source().group();
  marked_source.set_bits_per_second(feed.bits_per_second());
  return request;
}

ReplicaStep StartReplicaStep(const CatalogContext& context, const proto::TitleRecord& title,
                             const proto::ReplicaRecord& replica, const GroupView& group) {
  ReplicaStep step{.id = GetReplicaId(replica), .is_copying = IsCopying(replica)};
  auto request = MakeRequest(context, title, replica, group);
  if (!request) {
    step.status = ForwardError(request);
    return step;
  }
  step.request = std::move(*request);
  for (SlotIndex slot = 0; slot < group.slots.size(); ++slot) {
    // A slot that is being rebuilt serves viewers too, but the copy does not wait for it.
    if (HasSlot(group.GetFaultySlots(), slot) && !(IsPartial(replica) && HasSlot(group.unrebuilt_slots, slot)))
      continue;
    *step.request.mutable_target() = GetSlotTarget(group.config, slot);
    auto call = CallRpc<proto::CopyProgress>(context.headend.rpc_client, GetSlotAddress(group.config, slot),
                                             step.request, kRequestTimeout);
    if (!HasSlot(group.GetFaultySlots(), slot)) step.calls.emplace(slot, std::move(call));
  }
  return step;
}

// A node that has only just failed does not keep viewers from the replica, but it does prevent the publication.
Task<> CollectProgress(ReplicaStep& step, SlotMask faulty_slots) {
  if (!step.status) co_return {};
  bool is_complete = true;
  float filled_share = 1;
  for (const auto& [slot, call] : step.calls) {
    const auto progress = co_await call;
    if (!progress && (step.status || step.status.error().code == ErrorCode::kTimeout))
      step.status = ForwardError(progress);
    if (!progress || !progress->is_open()) faulty_slots |= GetSlotBit(slot);
    if (progress) filled_share = std::min(filled_share, progress->filled_share());
    is_complete &= progress && progress->is_complete();
  }
  step.progress.set_is_open(step.request.has_marker() &&
                            GetErasureScheme(step.request.replica()).CanTolerate(faulty_slots));
  step.progress.set_filled_share(is_complete ? 1 : std::min(filled_share, 1 - (kFilledShareStep / 2)));
  step.progress.set_is_complete(is_complete);
  co_return {};
}

void RecordProgress(const ReplicaStep& step, proto::TitleRecord& title) {
  proto::ReplicaRecord* replica = FindMutableReplica(title, step.id);
  const proto::ReplicaRecord* source = FindReplica(title, ReplicaId{step.request.source().replica().replica_id()});
  if (replica == nullptr || !IsPartial(*replica) || !step.progress.is_open() || source == nullptr ||
      !IsPublished(*source))
    return;
  proto::CopyFeed& feed = *replica->mutable_write()->mutable_feed();
  feed.set_is_open(true);
  feed.set_source_replica_id(source->info().replica_id());
  feed.set_source_group(source->info().group());
  const float filled_share = step.progress.filled_share();
  if (filled_share == 1 || std::abs(filled_share - feed.filled_share()) >= kFilledShareStep)
    feed.set_filled_share(filled_share);
}

// A replica without viewers is given up at once, and the planner starts it again. A partial one outlasts an outage.
bool IsFatal(const Error& error, const proto::ReplicaRecord& replica) {
  if (!IsPartial(replica)) return error.code != ErrorCode::kTimeout;
  return error.code == ErrorCode::kResourceExhausted || error.code == ErrorCode::kInternal ||
         error.code == ErrorCode::kDataLoss;
}

void RecordSteps(const CatalogContext& context, const std::vector<ReplicaStep>& steps, GroupIndex index,
                 uint64_t assignment_hash, CatalogStore::Draft& draft) {
  std::vector<ReplicaId> written_ids;
  bool is_complete = true;
  for (const ReplicaStep& step : steps) {
    RecordProgress(step, draft.title);
    const proto::ReplicaRecord* replica = FindReplica(draft.title, step.id);
    if (replica == nullptr || !IsCopying(*replica)) continue;
    if (!step.status && IsFatal(step.status.error(), *replica)) {
      if (step.status.error().code == ErrorCode::kResourceExhausted) {
        RecordRefusedMove(index, context.store.index().GetGroupContents(index).GetWrittenBytes(),
                          context.loop.GetWallTime(), draft.title,
                          IsMove(*replica) ? GetRebalanceGeneration(context.store.state().stamp()) : 0);
      }
      RecordRefusedAddition(step.status.error(), index, /*mirror_level=*/0, draft.title);
      return AbortCopy(draft.title, index);
    }
    written_ids.push_back(step.id);
    is_complete &= step.progress.is_complete();
  }
  const GroupView* group = context.cluster.FindGroup(index);
  if (is_complete && !written_ids.empty() && RequireAssignments(group, assignment_hash, draft))
    PublishCopy(draft.title, group->config, written_ids, context.GetReplicaIdGenerator());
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

Task<> AdvanceCopy(const CatalogContext& context, TitleId title_id, GroupIndex group) {
  // 1. Ask the nodes.
  const proto::TitleRecord* title = context.store.FindById(title_id);
  const GroupView* view = context.cluster.FindGroup(group);
  if (title == nullptr || view == nullptr) co_return {};
  const uint64_t assignment_hash = HashAssignments(view->config);
  const SlotMask faulty_slots = view->GetFaultySlots();
  const auto steps = std::make_shared<std::vector<ReplicaStep>>();
  for (const proto::ReplicaRecord& replica : title->replicas()) {
    if (replica.info().group() == group && (IsCopying(replica) || IsWithdrawn(replica)))
      steps->push_back(StartReplicaStep(context, *title, replica, *view));
  }
  Result<> status = MakeError(ErrorCode::kNotFound, "no replica is being copied");
  if (std::ranges::any_of(*steps, &ReplicaStep::is_copying)) status = {};
  for (ReplicaStep& step : *steps) {
    co_await CollectProgress(step, faulty_slots);
    if (step.status || !status || !step.is_copying) continue;
    status = step.status;
    spdlog::warn("cannot copy title {} to group {}: {}", FormatId(title_id), group, status.error().message);
  }

  // 2. Record what has changed. Most steps change nothing, and need no request to etcd.
  title = context.store.FindById(title_id);
  if (title == nullptr) co_return status;
  const CatalogStore::TitleEdit edit = [&context, steps, group, assignment_hash](CatalogStore::Draft& draft) {
    RecordSteps(context, *steps, group, assignment_hash, draft);
    return Result<>();
  };
  CatalogStore::Draft draft{*title};
  RecordSteps(context, *steps, group, assignment_hash, draft);
  if (draft.title.SerializeAsString() == title->SerializeAsString()) co_return status;
  const Result<> updated = co_await CallAsync(&CatalogStore::UpdateTitle, context.store, title->name(), edit);
  co_return updated ? status : updated;
}

void CopyDriver::StartStep(TitleId title_id, GroupIndex group) {
  if (running_steps_.emplace(title_id, group).second) steps_.AddTask(RunStep({title_id, group}));
}

Task<> CopyDriver::RunStep(CopyKey key) {
  const Result<> advanced = co_await AdvanceCopy(context_, key.first, key.second);
  const Duration delay = advanced ? Duration() : kRetryDelay;
  co_await SleepFor(context_.loop, delay);
  running_steps_.erase(key);
  co_return {};
}

}  // namespace stripecast
