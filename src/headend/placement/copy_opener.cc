#include "headend/placement/copy_opener.h"

#include <spdlog/spdlog.h>

#include "headend/catalog/copy_driver.h"
#include "headend/catalog/copy_edits.h"
#include "headend/catalog/refresh.pb.h"
#include "headend/placement/policy/plan.h"
#include "headend/placement/replica_planner.h"
#include "headend/placement/title_placement.h"
#include "metadata/group_fence.h"
#include "protocol/capacity.h"
#include "rpc/rpc_tasks.h"

namespace stripecast {
namespace {

// A title has a crowd in a group from both of these on.
constexpr size_t kMinCrowdStreamCount = 4;
constexpr double kMinCrowdShare = 0.02;
constexpr double kMinFeedStreamCount = 4;
// The source's own viewers, and further copies, keep the rest.
constexpr double kMaxSpareShare = 0.5;
// The opening, the final sync and the publication of a copy.
constexpr Duration kFillOverhead = 2s;
constexpr Duration kRefreshTimeout = 1s;

}  // namespace

CopyOpener::CopyOpener(const CatalogContext& context) : context_(context) {
  context.headend.rpc_server.AddMethod<proto::OpenCopyRequest>(
      Role::kServer, [this](proto::OpenCopyRequest request, RpcResponder responder) {
        requests_.AddTask(RespondWithResult(std::move(responder), OpenCopy(std::move(request))));
      });
}

Task<> CopyOpener::OpenCopy(proto::OpenCopyRequest request) {
  const TitleId title_id{request.title_id()};
  if (request.has_feed_limited_group()) {
    auto raised = co_await GrantFeed(request, &CopyOpener::RaiseFeed);
    const GroupView* group = context_.cluster.FindGroup(request.feed_limited_group());
    const proto::RefreshCatalogRequest refresh;
    if (raised && group != nullptr)
      co_return co_await CallRpc(context_.headend.rpc_client, group->config.owner().rpc_address(), refresh,
                                 kRefreshTimeout);
  }
  auto added = co_await GrantFeed(request, &CopyOpener::AddPartialCopy);
  if (!added) co_return added;

  const proto::TitleRecord* title = context_.store.FindById(title_id);
  const std::optional<GroupIndex> target = title == nullptr ? std::nullopt : FindUntriedCopy(*title, request);
  if (!target) co_return MakeError(ErrorCode::kUnavailable, "no group takes a copy of title {}", FormatId(title_id));
  const auto is_opening = [&](const proto::ReplicaRecord& replica) {
    return replica.info().group() == target && IsCopying(replica) && IsPartial(replica) && !TakesStreams(replica);
  };
  if (std::ranges::none_of(title->replicas(), is_opening)) co_return {};
  spdlog::info("opening a copy of \"{}\" in group {}, which reads through from group {}", title->name(), *target,
               request.source_group());
  co_await AdvanceCopy(context_, title_id, *target);
  co_return {};
}

Task<> CopyOpener::GrantFeed(proto::OpenCopyRequest request, Edit edit) {
  const auto lock = co_await grant_lock_.Acquire();
  const proto::TitleRecord* title = context_.store.FindById(TitleId{request.title_id()});
  const CatalogStore::TitleEdit checked_edit = [this, request, edit](CatalogStore::Draft& draft) -> Result<> {
    const GroupView* source = context_.cluster.FindGroup(request.source_group());
    if (draft.title.current_version() != request.title_version() || source == nullptr || !source->IsReadable()) {
      return MakeError(ErrorCode::kUnavailable, "group {} does not serve version {} of the title",
                       request.source_group(), request.title_version());
    }
    // Only the owner knows the source's load.
    draft.conditions.push_back(MakeOwnerCondition(source->config));
    return (this->*edit)(request, draft);
  };
  // Most refusals are of a full cluster, and must not cost a request to etcd.
  CatalogStore::Draft draft{title == nullptr ? proto::TitleRecord() : *title};
  if (auto possible = checked_edit(draft); !possible || title == nullptr) co_return possible;
  co_return co_await CallAsync(&CatalogStore::UpdateTitle, context_.store, title->name(), checked_edit);
}

std::optional<GroupIndex> CopyOpener::FindUntriedCopy(const proto::TitleRecord& title,
                                                      const proto::OpenCopyRequest& request) const {
  for (const proto::ReplicaRecord& replica : title.replicas()) {
    const GroupIndex group = replica.info().group();
    if (IsActive(replica) && IsPlayable(replica) && std::ranges::count(request.refusing_groups(), group) == 0 &&
        context_.IsIntact(replica))
      return group;
  }
  return std::nullopt;
}

// A copy admits viewers while their bitrates, times its missing share, fit in its feed. If they arrive at the group's
// start rate, that product peaks when the copy is half filled, at a quarter of those who arrive during the fill. The
// feed is twice that, because the source's load slows the fill.
Result<uint64_t> CopyOpener::ComputeFeedRate(const proto::TitleRecord& title, GroupIndex source_group) const {
  double stored_bits = 0;
  double stream_rate = 0;
  size_t stream_count = 0;
  for (const proto::ReplicaRecord& replica : title.replicas()) {
    if (!IsServing(replica) || replica.info().group() != source_group) continue;
    const proto::RenditionInfo& storage = *FindStorageInfo(title, replica);
    stored_bits += 8 * static_cast<double>(GetStoredBytes(storage, /*mirror_level=*/0));
    stream_rate = std::max(stream_rate, GetMeanBitrate(storage));
    stream_count = std::max(
        stream_count,
        context_.demand.GetReplicaPins(source_group, GetReplicaId(replica)).value_or(ReplicaPins()).reservation_count);
  }
  const auto capacity = context_.demand.GetFeedCapacity(source_group);
  if (!capacity || stream_count < kMinCrowdStreamCount ||
      static_cast<double>(stream_count) * stream_rate < kMinCrowdShare * capacity->total_bits_per_second) {
    return MakeError(ErrorCode::kResourceExhausted, "group {} has only {} streams of the title", source_group,
                     stream_count);
  }
  const double min_rate = kMinFeedStreamCount * stream_rate;
  const double max_rate = kMaxSpareShare * capacity->spare_bits_per_second;
  if (max_rate < min_rate)
    return MakeError(ErrorCode::kResourceExhausted, "group {} has no capacity for a feed", source_group);
  const double fill_s = ToSeconds(kFillOverhead) + (stored_bits / capacity->spare_bits_per_second);
  return static_cast<uint64_t>(
      std::clamp(capacity->total_bits_per_second / ToSeconds(kCrowdFillTime) * fill_s / 2, min_rate, max_rate));
}

// A copy that the planner has started is preferred, since it has a lead and needs no more space.
Result<GroupIndex> CopyOpener::ChooseTarget(const proto::TitleRecord& title) const {
  const GroupSpaces spaces = GetGroupSpaces(context_.cluster.GetGroups(), context_.store.index());
  const TitlePlacement placement(spaces, title, context_.loop.GetWallTime());
  std::map<GroupIndex, bool> is_usable_by_group;  // Of the groups that have the title.
  for (const proto::ReplicaRecord& replica : title.replicas()) {
    if (IsActive(replica))
      is_usable_by_group.try_emplace(replica.info().group(), true).first->second &=
          !IsPlayable(replica) && !IsMove(replica);
  }
  std::optional<std::tuple<bool, double, GroupIndex>> best;
  for (const auto& [index, group] : context_.cluster.GetGroups()) {
    const GroupSpace& space = spaces.at(index);
    const auto copy = is_usable_by_group.find(index);
    const bool is_new = copy == is_usable_by_group.end();
    const bool has_space =
        static_cast<double>(space.free_bytes) >= static_cast<double>(placement.CountMissingBytes(index)) +
                                                     (kMinAdditionShare * static_cast<double>(space.total_bytes));
    const bool is_usable = is_new ? has_space && MayAddReplicas(title) && placement.HasRoom(index) : copy->second;
    if (!is_usable || !space.accepts_copies || !group.admission.is_admitting() ||
        group.admission.utilization() >= kMaxCopyTargetUtilization)
      continue;
    const std::tuple rank(is_new, double{group.admission.utilization()}, index);
    best = std::min(rank, best.value_or(rank));
  }
  if (!best) return MakeError(ErrorCode::kResourceExhausted, "no other group has capacity and space for the title");
  return std::get<GroupIndex>(*best);
}

Result<> CopyOpener::AddPartialCopy(const proto::OpenCopyRequest& request, CatalogStore::Draft& draft) const {
  if (FindUntriedCopy(draft.title, request)) return {};
  const auto feed_rate = ComputeFeedRate(draft.title, request.source_group());
  if (!feed_rate) return ForwardError(feed_rate);
  const auto target = ChooseTarget(draft.title);
  if (!target) return ForwardError(target);
  StartCopyTo(context_, *target, /*replaced_replica=*/{}, draft);
  AddFeed(draft.title, *target, request.source_group(), *feed_rate);
  return {};
}

Result<> CopyOpener::RaiseFeed(const proto::OpenCopyRequest& request, CatalogStore::Draft& draft) const {
  const auto added_rate = ComputeFeedRate(draft.title, request.source_group());
  if (!added_rate) return ForwardError(added_rate);
  for (proto::ReplicaRecord& replica : *draft.title.mutable_replicas()) {
    if (!IsCopying(replica) || !IsPartial(replica) || replica.info().group() != request.feed_limited_group()) continue;
    proto::CopyFeed& feed = *replica.mutable_write()->mutable_feed();
    if (feed.source_group() == request.source_group())
      feed.set_bits_per_second(feed.bits_per_second() + (*added_rate / 2));
  }
  return {};
}

}  // namespace stripecast
