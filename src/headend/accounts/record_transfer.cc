#include "headend/accounts/record_transfer.h"

#include "protocol/group_config.h"

namespace stripecast {
namespace {

constexpr int kRequestRecordCount = 2000;

Task<> ImportIntoGroup(StreamContext context, uint64_t import_id, GroupIndex target, const StreamRecordMap& records) {
  for (auto next = records.begin(); next != records.end() && !context.cluster.IsGroupRemoved(target);) {
    const GroupView* view = context.cluster.FindGroup(target);
    if (view == nullptr) co_return MakeError(ErrorCode::kUnavailable, "this head-end does not know group {}", target);
    proto::AccessShards request;
    request.set_group_id(view->config.group_id());
    request.set_map_version(import_id);
    request.set_durability(proto::AccessShards::IMPORTED);
    for (std::set<uint32_t> buckets; next != records.end() && request.records_size() < kRequestRecordCount; ++next) {
      buckets.insert(GetKeyBucket(next->first));
      if (buckets.size() > kImportBucketCount) break;
      *request.add_records() = next->second;
    }
    // Imported records get no hints, so every node of a group that uses hints must take them.
    const QuorumPolicy quorums = GetQuorumPolicy(view->config);
    const uint32_t quorum = quorums.UsesPositionHints() ? view->config.slots_size() : quorums.GetShardWriteQuorum();
    const auto import = CallAsync([&](Completion<> done) {
      CallWriteQuorum(context.rpc_client, view->config, request, kRecordTransferTimeout, std::move(done), quorum);
    });
    const Result<> imported = co_await import;
    if (!imported) co_return imported;
  }
  co_return {};
}

}  // namespace

GroupScan::GroupScan(StreamContext context, const proto::GroupConfig& config, std::span<const SlotIndex> slots,
                     KeyRange range, std::span<const ShardIndex> shards)
    : context_(context), config_(config), remaining_range_(range) {
  request_.set_group_id(config.group_id());
  request_.set_max_age_ms(kRevocationRetention / 1ms);
  request_.set_requires_current(true);
  request_.mutable_shards()->Add(shards.begin(), shards.end());
  for (const SlotIndex slot : slots) nodes_[slot].last_page = {range.begin, range.begin};
}

Task<StreamRecordMap> GroupScan::ReadRecords() {
  std::map<SlotIndex, Task<proto::StreamPage>> calls;
  for (const auto& [slot, progress] : nodes_) {
    if (!progress.NeedsPage(remaining_range_.begin, remaining_range_.end)) continue;
    request_.set_cursor(progress.last_page.end);
    calls.emplace(slot, CallNode<proto::StreamPage>(context_, config_.slots(static_cast<int>(slot)), request_,
                                                    kRecordTransferTimeout));
  }
  std::string cause;
  for (const auto& [slot, call] : calls) {
    const auto page = co_await call;
    if (!page) {
      cause = fmt::format("; {}: {}", config_.slots(static_cast<int>(slot)).node_name(), page.error().message);
      nodes_.erase(slot);
      continue;
    }
    for (const proto::StreamRecord& record : page->records()) {
      if (remaining_range_.Contains(GetStreamId(record))) MergeStreamRecord(record, records_[GetStreamId(record)]);
    }
    nodes_[slot].AddPage(DecodeNextCursor(page->next_cursor()));
  }
  if (const uint32_t quorum = GetQuorumPolicy(config_).GetReadQuorum(); nodes_.size() < quorum) {
    co_return MakeError(ErrorCode::kUnavailable, "fewer than {} nodes of group {} answer and have caught up{}", quorum,
                        config_.group(), cause);
  }
  remaining_range_.begin = remaining_range_.end;
  for (const auto& [slot, progress] : nodes_)
    remaining_range_.begin = std::min(remaining_range_.begin, progress.last_page.end);
  co_return ExtractRecordsBefore(remaining_range_.begin, records_);
}

StreamRecordMap ExtractRecordsBefore(KeyCursor cursor, StreamRecordMap& records) {
  StreamRecordMap extracted;
  while (!records.empty() && GetKeyCursor(records.begin()->first) < cursor)
    extracted.insert(extracted.end(), records.extract(records.begin()));
  return extracted;
}

Task<> ImportRecords(StreamContext context, uint64_t import_id, RecordsByGroup batches) {
  TaskGroup imports;
  for (const auto& [target, records] : batches) imports.AddTask(ImportIntoGroup(context, import_id, target, records));
  co_return co_await imports.WaitForResult();
}

}  // namespace stripecast
