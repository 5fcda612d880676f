#include "headend/viewing/viewing_scan.h"

#include "headend/accounts/shard_entry.h"

namespace stripecast {

ViewingScan::ViewingScan(StreamContext context, ShardClient& shards, AccountDirectory& directory, KeyRange range,
                         Filter filter)
    : context_(context), shards_(shards), directory_(directory), remaining_range_(range), filter_(std::move(filter)) {}

Task<RecordList> ViewingScan::ReadStreams() {
  if (table_ == nullptr) {
    const Result<> started = co_await StartScans();
    if (!started) co_return ForwardError(started);
  }
  const size_t group_count = scans_.size();
  std::vector<GroupIndex> slowest_groups;
  for (const auto& [group, source] : scans_) {
    if (source.progress.NeedsPage(remaining_range_.begin, remaining_range_.end)) slowest_groups.push_back(group);
  }
  TaskGroup reads;
  for (const GroupIndex group : slowest_groups) reads.AddTask(ReadGroup(group));
  co_await reads.WaitForResult();
  if (const Result<> checked = scans_.size() < group_count ? CheckQuorums() : Result<>(); !checked)
    co_return ForwardError(checked);
  if (table_ != shards_.table())
    co_return MakeError(ErrorCode::kUnavailable,
                        "cannot read the viewing records: the account shards have moved; retry");

  remaining_range_.begin = remaining_range_.end;
  for (const auto& [group, source] : scans_)
    remaining_range_.begin = std::min(remaining_range_.begin, source.scan.next_cursor());
  const StreamRecordMap passed_copies = ExtractRecordsBefore(remaining_range_.begin, copies_);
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
    scans_.try_emplace(group, GroupScan(context_, view.config, slots, remaining_range_, shards),
                       ScanProgress{{remaining_range_.begin, remaining_range_.begin}});
  }
  co_return CheckQuorums();
}

Task<> ViewingScan::ReadGroup(GroupIndex group) {
  Source& source = scans_.at(group);
  const auto records = co_await source.scan.ReadRecords();
  if (!records) {
    scans_.erase(group);
    co_return {};
  }
  source.progress.AddPage(source.scan.next_cursor());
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
  for (const auto& [group, source] : scans_) answers[group] = ShardConsistency::kCurrent;
  for (ShardIndex shard = 0; shard < kShardCount; ++shard) {
    if (table_->EvaluateAnswers(context_.cluster, shard, answers) == ShardConsistency::kCurrent) continue;
    return MakeError(ErrorCode::kUnavailable,
                     "cannot read the viewing records: too few of the groups {} are available for account shard {}",
                     fmt::join(table_->ListHolders(shard), ", "), shard);
  }
  return {};
}

}  // namespace stripecast
