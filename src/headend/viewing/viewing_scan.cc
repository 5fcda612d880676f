#include "headend/viewing/viewing_scan.h"

#include "headend/accounts/shard_entry.h"

namespace stripecast {

ViewingScan::ViewingScan(StreamContext context, ShardClient& shards, AccountDirectory& directory, uint32_t first_bucket,
                         Filter filter)
    : context_(context),
      shards_(shards),
      directory_(directory),
      next_bucket_(first_bucket),
      filter_(std::move(filter)) {}

Task<RecordList> ViewingScan::ReadStreams() {
  if (table_ == nullptr) {
    const Result<> started = co_await StartScans();
    if (!started) co_return ForwardError(started);
  }
  const size_t group_count = scans_.size();
  std::vector<GroupIndex> slowest_groups;
  for (const auto& [group, scan] : scans_) {
    if (scan.next_bucket() == next_bucket_) slowest_groups.push_back(group);
  }
  TaskGroup reads;
  for (const GroupIndex group : slowest_groups) reads.AddTask(ReadGroup(group));
  co_await reads.WaitForResult();
  if (const Result<> checked = scans_.size() < group_count ? CheckQuorums() : Result<>(); !checked)
    co_return ForwardError(checked);
  if (table_ != shards_.table())
    co_return MakeError(ErrorCode::kUnavailable,
                        "cannot read the viewing records: the account shards have moved; retry");

  next_bucket_ = kBucketCount;
  for (const auto& [group, scan] : scans_) next_bucket_ = std::min(next_bucket_, scan.next_bucket());
  StreamRecordMap passed_copies;
  while (!copies_.empty() && GetKeyBucket(copies_.begin()->first) < next_bucket_)
    passed_copies.insert(copies_.extract(copies_.begin()));
  co_return co_await directory_.CompleteCopies(RestoreStreamRecords(passed_copies));
}

Task<> ViewingScan::StartScans() {
  co_await shards_.WaitForMap(ShardConsistency::kCurrent);
  table_ = shards_.table();
  if (table_ == nullptr)
    co_return MakeError(ErrorCode::kUnavailable, "cannot read the viewing records: no group has the shard map yet");
  std::map<GroupIndex, std::vector<ShardIndex>> shards_by_group;
  for (ShardIndex shard = 0; shard < kShardCount; ++shard) {
    for (const GroupIndex group : table_->ListHolders(shard)) shards_by_group[group].push_back(shard);
  }
  for (const auto& [group, shards] : shards_by_group) {
    if (!IsGroupAvailable(context_.cluster, group)) continue;
    const GroupView& view = *context_.cluster.FindGroup(group);
    std::vector<SlotIndex> slots;
    for (SlotIndex slot = 0; std::cmp_less(slot, view.config.slots_size()); ++slot) {
      if (view.awaits_reports || !HasSlot(view.suspected_slots | view.unreachable_slots, slot)) slots.push_back(slot);
    }
    scans_.try_emplace(group, context_, view.config, slots, next_bucket_, shards);
  }
  co_return CheckQuorums();
}

Task<> ViewingScan::ReadGroup(GroupIndex group) {
  const auto records = co_await scans_.at(group).ReadRecords(kMaxGroupSize);
  if (!records) {
    scans_.erase(group);
    co_return {};
  }
  for (const auto& [key, record] : *records) {
    // The shards of its account and its signed URLs may have further copies.
    const proto::ShardEntry& entry = record.shard_entry();
    if (IsShardCopy(record) && entry.shard() == GetStreamShard(StreamId{entry.stream_id()}) && filter_(record.ticket()))
      MergeStreamRecord(record, copies_[key]);
  }
  co_return {};
}

Result<> ViewingScan::CheckQuorums() const {
  HolderAnswers answers;
  for (const auto& [group, scan] : scans_) answers[group] = ShardConsistency::kCurrent;
  for (ShardIndex shard = 0; shard < kShardCount; ++shard) {
    if (table_->EvaluateAnswers(context_.cluster, shard, answers) == ShardConsistency::kCurrent) continue;
    return MakeError(ErrorCode::kUnavailable,
                     "cannot read the viewing records: too few of the groups {} are available for account shard {}",
                     fmt::join(table_->ListHolders(shard), ", "), shard);
  }
  return {};
}

}  // namespace stripecast
