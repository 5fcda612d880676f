#include "headend/accounts/stream_search.h"

#include <bit>
#include <ranges>

#include "headend/accounts/account_streams.h"
#include "headend/cluster/restored_nodes.h"
#include "headend/streams/stream_id.h"
#include "io/loop_tasks.h"
#include "protocol/catalog_stamp.h"
#include "protocol/group_config.h"

namespace stripecast {
namespace {

// Merges the copies that several groups have of each stream.
class CopyMerger {
 public:
  void AddRecords(GroupIndex group, const StreamRecordMap& records) {
    for (const auto& [id, record] : records) {
      if (IsLinkRevocation(record)) continue;
      MergeStreamRecord(record, records_[id]);
      released_epochs_[{id, group}] = record.released_epoch();
    }
  }

  // Each group releases only its own reservation, and the stream's state is that in the group of its position.
  std::vector<proto::StreamRecord> TakeStreams(const ClusterView& cluster) {
    std::vector<proto::StreamRecord> streams;
    for (auto& [id, record] : records_) {
      if (record.ticket().resume_epoch() == 0 || IsPositionLost(cluster, record)) continue;
      record.set_released_epoch(released_epochs_[{id, record.ticket().group()}]);
      ReleaseIfGroupIsRemoved(cluster, record);
      streams.push_back(std::move(record));
    }
    return streams;
  }

 private:
  StreamRecordMap records_;
  std::map<std::pair<StreamId, GroupIndex>, uint64_t> released_epochs_;
};

StreamId GetImportMarkId(const proto::GroupConfig& config) {
  return DeriveStreamId(/*home_group=*/0, fmt::format("import of revocations {}", config.group_id()));
}

}  // namespace

Result<> CheckGroupRead(const ClusterView& cluster, GroupIndex group, const QuorumRead& read) {
  if (!read.is_current) {
    return MakeError(ErrorCode::kUnavailable, "the latest records of group {} may be on an unavailable node; {}", group,
                     DescribeStaleReadRemedy(cluster, group));
  }
  for (const GroupIndex listed_group : read.listed_groups) {
    if (IsGroupKnown(cluster, listed_group)) continue;
    return MakeError(ErrorCode::kUnavailable, "this head-end has not read group {} from etcd yet", listed_group);
  }
  return {};
}

Task<SearchResult> SearchGroups(StreamContext context, proto::FindStreams request, Duration group_interval) {
  std::map<GroupIndex, Task<QuorumRead>> searches;
  const auto& groups = context.cluster.GetGroups();
  for (auto group = groups.begin(); group != groups.end();) {
    const GroupIndex index = group->first;
    searches.emplace(index, SearchGroup(context, group->second.config, request));
    if (group_interval > 0s) co_await SleepFor(context.loop, group_interval);
    group = groups.upper_bound(index);  // The groups may have changed.
  }
  SearchResult result;
  CopyMerger merger;
  for (const auto& [index, search] : searches) {
    const Result<QuorumRead> read = co_await search;
    if (read) merger.AddRecords(index, read->records);
    if (result.completeness)
      result.completeness = read ? CheckGroupRead(context.cluster, index, *read) : ForwardError(read);
  }
  for (const auto& [index, group] : groups) {
    if (searches.contains(index)) continue;
    result.completeness = MakeError(ErrorCode::kUnavailable, "group {} was added during the search; retry", index);
  }
  result.streams = merger.TakeStreams(context.cluster);
  if (!request.includes_archive()) std::erase_if(result.streams, std::not_fn(IsStreamActive));
  SortByLatestStart(result.streams);
  co_return result;
}

proto::StreamRecord MakeImportMark(const proto::GroupConfig& config, WallTime now) {
  proto::StreamRecord mark;
  mark.mutable_ticket()->set_stream_id(std::to_underlying(GetImportMarkId(config)));
  mark.set_link_revocation_unix_ms(now.time_since_epoch() / 1ms);
  return mark;
}

bool HasStoredRevocations(ErasureScheme scheme, const QuorumRead& read) {
  if (read.is_current) return true;
  return !read.relies_on_restored_disks && QuorumPolicy(scheme).GetPositionWriteQuorum() >= scheme.parity_count() + 2;
}

// New groups get higher indexes, so the lowest one was there for every revocation, or has taken a removed group's.
bool HasAllRevocations(const ClusterView& cluster, const proto::GroupConfig& config, const QuorumRead& read) {
  const auto is_older = [&](GroupIndex group) { return group < config.group() && !cluster.IsGroupRemoved(group); };
  const proto::CatalogStamp& stamp = cluster.GetCatalogStamp();
  const auto may_be_lost = [&](const proto::GroupEntry& entry) {
    return entry.group() < config.group() && (!entry.is_removed() || entry.is_abandoned());
  };
  const bool is_oldest = std::ranges::none_of(read.listed_groups, is_older) &&
                         std::ranges::none_of(cluster.GetGroups() | std::views::keys, is_older) &&
                         (config.group() == 0 || FindGroupEntry(stamp, config.group()) != nullptr) &&
                         std::ranges::none_of(stamp.groups(), may_be_lost);
  return HasStoredRevocations(GetErasureScheme(config), read) &&
         (is_oldest || read.records.contains(GetImportMarkId(config)));
}

Task<> ConfirmRevocationsAreLost(StreamContext context) {
  const auto error = MakeError(ErrorCode::kUnavailable, "a group may have the revocations of URLs and accounts");
  std::vector<proto::GroupConfig> configs;
  for (const GroupView& group : context.cluster.GetGroups() | std::views::values) configs.push_back(group.config);
  const auto is_abandoned_predecessor = [&configs](const proto::GroupEntry& entry) {
    return entry.is_abandoned() && !configs.empty() && entry.group() < configs.front().group();
  };
  if (std::ranges::none_of(context.cluster.GetCatalogStamp().groups(), is_abandoned_predecessor)) co_return error;
  for (const proto::GroupConfig& config : configs) {
    proto::FindStreams request;
    request.add_stream_ids(std::to_underlying(GetImportMarkId(config)));
    const auto read = co_await SearchGroup(context, config, request);
    if (!read || !HasStoredRevocations(GetErasureScheme(config), *read) ||
        read->records.contains(GetImportMarkId(config))) {
      co_return error;
    }
  }
  co_return {};
}

Task<StreamRecordMap> ReadRevocations(StreamContext context, std::vector<StreamId> ids) {
  std::vector<proto::GroupConfig> configs;
  for (const bool is_reachable : {true, false}) {
    for (const auto& [index, group] : context.cluster.GetGroups()) {
      if (group.CanTolerate(group.unreachable_slots) == is_reachable) configs.push_back(group.config);
    }
  }
  for (const proto::GroupConfig& config : configs) {
    proto::FindStreams request;
    request.set_matches_revocations(ids.empty());
    for (const StreamId id : ids) request.add_stream_ids(std::to_underlying(id));
    if (!ids.empty()) request.add_stream_ids(std::to_underlying(GetImportMarkId(config)));
    auto read = co_await SearchGroup(context, config, request);
    if (read && HasAllRevocations(context.cluster, config, *read)) co_return std::move(read->records);
  }
  std::string cause = "no group that has all of them is available";
  for (const GroupView& group : context.cluster.GetGroups() | std::views::values | std::views::reverse) {
    const SlotMask slots = FindIrreplaceableSlots(group);
    if (slots != 0) cause = DescribeIrreplaceableSlot(group, std::countr_zero(slots));
  }
  co_return MakeError(ErrorCode::kUnavailable, "cannot read the revocations of URLs and accounts: {}", cause);
}

}  // namespace stripecast
