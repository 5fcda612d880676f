#include "headend/streams/copy_requester.h"

#include <set>

#include "headend/placement/copy_opener.h"
#include "io/loop_tasks.h"
#include "rpc/rpc_tasks.h"

namespace stripecast {
namespace {

constexpr Duration kOpenTimeout = 1500ms;
constexpr Duration kRetryDelay = 250ms;

}  // namespace

Task<> CopyRequester::RequestCopy(const proto::Ticket& ticket, std::vector<GroupIndex> refusing_groups,
                                  std::vector<GroupIndex> link_limited_groups) {
  const TitleId title_id{ticket.title_id()};
  const proto::TitleRecord* title = context_.catalog.FindById(title_id);
  if (title == nullptr) co_return MakeError(ErrorCode::kUnavailable, "title {} is unknown", FormatId(title_id));
  const auto is_untried = [&](const proto::ReplicaRecord& replica) {
    return TakesStreams(replica) && std::ranges::count(refusing_groups, replica.info().group()) == 0;
  };
  if (std::ranges::any_of(title->replicas(), is_untried)) co_return {};

  if (!calls_.contains(title_id)) {
    const proto::ReplicaRecord* limited = FindFeedLimitedReplica(*title, link_limited_groups);
    const GroupView* source =
        limited == nullptr ? ChooseSource(*title) : context_.cluster.FindGroup(limited->write().feed().source_group());
    if (source == nullptr) co_return MakeError(ErrorCode::kResourceExhausted, "no other group has capacity");
    proto::OpenCopyRequest request;
    if (limited != nullptr) request.set_feed_limited_group(limited->info().group());
    request.set_title_id(ticket.title_id());
    request.set_title_version(ticket.title_version());
    request.set_source_group(source->config.group());
    request.mutable_refusing_groups()->Add(refusing_groups.begin(), refusing_groups.end());
    calls_[title_id].emplace();
    tasks_.AddTask(SendRequest(source->config.owner().rpc_address(), std::move(request)));
  }
  auto& waiters = calls_.at(title_id);
  if (!waiters) co_return MakeError(ErrorCode::kResourceExhausted, "a request for a copy has just failed");
  const auto call = CallAsync([&waiters](Completion<> done) { waiters->push_back(std::move(done)); });
  co_return co_await call;
}

const proto::ReplicaRecord* CopyRequester::FindFeedLimitedReplica(const proto::TitleRecord& title,
                                                                  const std::vector<GroupIndex>& groups) const {
  for (const proto::ReplicaRecord& replica : title.replicas()) {
    if (!IsPartial(replica) || !TakesStreams(replica) || std::ranges::count(groups, replica.info().group()) == 0)
      continue;
    const GroupView* group = context_.cluster.FindGroup(replica.info().group());
    if (group != nullptr && group->admission.utilization() < kMaxCopyTargetUtilization) return &replica;
  }
  return nullptr;
}

const GroupView* CopyRequester::ChooseSource(const proto::TitleRecord& title) const {
  const GroupView* source = nullptr;
  std::set<GroupIndex> admitting_groups;
  for (const proto::ReplicaRecord& replica : title.replicas()) {
    if (TakesStreams(replica)) admitting_groups.insert(replica.info().group());
    const GroupView* group = context_.cluster.FindGroup(replica.info().group());
    if (!IsServing(replica) || replica.is_damaged() || group == nullptr || !group->IsReadable() ||
        !group->admission.is_admitting())
      continue;
    if (source == nullptr || group->admission.utilization() < source->admission.utilization()) source = group;
  }
  const auto is_target = [&](const auto& entry) {
    return !admitting_groups.contains(entry.first) && entry.second.admission.is_admitting() &&
           entry.second.admission.utilization() < kMaxCopyTargetUtilization;
  };
  return std::ranges::any_of(context_.cluster.GetGroups(), is_target) ? source : nullptr;
}

Task<> CopyRequester::SendRequest(std::string address, proto::OpenCopyRequest request) {
  const TitleId title_id{request.title_id()};
  Result<> opened = co_await CallRpc(context_.rpc_client, address, request, kOpenTimeout);
  if (opened) opened = co_await CallAsync(&CatalogView::Refresh, context_.catalog);
  for (Completion<>& done : *calls_.at(title_id)) PostResult(context_.loop, std::move(done), opened);
  calls_.at(title_id).reset();
  if (!opened) co_await SleepFor(context_.loop, kRetryDelay);
  calls_.erase(title_id);
  co_return {};
}

}  // namespace stripecast
