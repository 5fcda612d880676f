#include "headend/accounts/record_transfer.h"

#include <ranges>

#include "protocol/group_config.h"

namespace stripecast {
namespace {

constexpr int kRequestRecordCount = 2000;
// A node returns its recently changed records of this many buckets with the first of them.
constexpr uint32_t kBucketsPerRecentFile = 256;

uint32_t GetLowestCursor(const std::map<SlotIndex, uint32_t>& cursors) {
  return cursors.empty() ? kBucketCount : std::ranges::min(cursors | std::views::values);
}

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
                     uint32_t first_bucket, std::span<const ShardIndex> shards)
    : context_(context), config_(config), next_bucket_(first_bucket) {
  request_.set_group_id(config.group_id());
  request_.set_max_age_ms(kRevocationRetention / 1ms);
  request_.set_requires_current(true);
  request_.mutable_shards()->Add(shards.begin(), shards.end());
  for (const SlotIndex slot : slots) cursors_[slot] = first_bucket - (first_bucket % kBucketsPerRecentFile);
}

Task<StreamRecordMap> GroupScan::ReadRecords(size_t max_node_count) {
  std::map<SlotIndex, Task<proto::StreamPage>> calls;
  request_.set_cursor(GetLowestCursor(cursors_));
  for (const auto& [slot, cursor] : cursors_) {
    if (cursor != request_.cursor() || calls.size() == max_node_count) continue;
    calls.emplace(slot, CallNode<proto::StreamPage>(context_, config_.slots(static_cast<int>(slot)), request_,
                                                    kRecordTransferTimeout));
  }
  for (const auto& [slot, call] : calls) {
    const auto page = co_await call;
    if (!page) {
      cursors_.erase(slot);
      continue;
    }
    for (const proto::StreamRecord& record : page->records()) {
      if (GetKeyBucket(GetStreamId(record)) >= next_bucket_) MergeStreamRecord(record, records_[GetStreamId(record)]);
    }
    cursors_[slot] = std::max(next_bucket_, page->next_cursor() == 0 ? kBucketCount : page->next_cursor());
  }
  if (const uint32_t quorum = GetQuorumPolicy(config_).GetReadQuorum(); cursors_.size() < quorum) {
    co_return MakeError(ErrorCode::kUnavailable, "fewer than {} nodes of group {} answer and have caught up", quorum,
                        config_.group());
  }
  next_bucket_ = std::max(next_bucket_, GetLowestCursor(cursors_));
  StreamRecordMap passed;
  while (!records_.empty() && GetKeyBucket(records_.begin()->first) < next_bucket_)
    passed.insert(passed.end(), records_.extract(records_.begin()));
  co_return passed;
}

Task<> ImportRecords(StreamContext context, uint64_t import_id, RecordsByGroup batches) {
  TaskGroup imports;
  for (const auto& [target, records] : batches) imports.AddTask(ImportIntoGroup(context, import_id, target, records));
  co_return co_await imports.WaitForResult();
}

}  // namespace stripecast
