#include "headend/streams/stream_id.h"

#include "protocol/catalog_stamp.h"
#include "protocol/stream_record.h"

namespace stripecast {
namespace {

constexpr uint32_t kTimeBitCount = 24;
constexpr uint32_t kShardBitCount = 12;
// The values of the low bits from this one on name a shard.
constexpr uint32_t kFirstShardValue = (1U << kHomeGroupBitCount) - kShardCount;
// It is odd, so it permutes the serial numbers, and spreads consecutive ones over the archive's files.
constexpr uint64_t kSerialMultiplier = 10'125;

uint32_t GetLowBits(StreamId id) { return std::to_underlying(id) % (1U << kHomeGroupBitCount); }

}  // namespace

std::optional<GroupIndex> GetHomeGroup(StreamId id) {
  return GetLowBits(id) < kFirstShardValue ? std::optional(GetLowBits(id)) : std::nullopt;
}

ShardIndex GetStreamShard(StreamId id) {
  if (!GetHomeGroup(id)) return GetLowBits(id) - kFirstShardValue;
  return (std::to_underlying(id) >> (kHomeGroupBitCount + kTimeBitCount)) % kShardCount;
}

StreamId MakeStreamId(GroupIndex home_group, ShardIndex shard, WallTime now, uint64_t serial_number) {
  const uint64_t seconds = static_cast<uint64_t>(now.time_since_epoch() / 1s) % (1U << kTimeBitCount);
  const uint64_t prefix = (serial_number * kSerialMultiplier) << kShardBitCount | shard;
  return StreamId{(prefix << kTimeBitCount | seconds) << kHomeGroupBitCount | home_group};
}

StreamId DeriveStreamId(std::string_view key, std::optional<ShardIndex> shard) {
  const StreamId hash = DeriveRecordId(key);
  return StreamId{std::to_underlying(hash) + kFirstShardValue + shard.value_or(GetStreamShard(hash))};
}

const GroupView* FindSuccessorGroup(const std::map<GroupIndex, GroupView>& groups, GroupIndex group) {
  if (const auto lower_end = groups.lower_bound(group); lower_end != groups.begin())
    return &std::prev(lower_end)->second;
  const auto higher = groups.upper_bound(group);
  return higher == groups.end() ? nullptr : &higher->second;
}

bool IsGroupKnown(const ClusterView& cluster, GroupIndex group) {
  return cluster.FindGroup(group) != nullptr || cluster.IsGroupRemoved(group);
}

const GroupView* ResolveGroup(const ClusterView& cluster, GroupIndex group) {
  const GroupView* view = cluster.FindGroup(group);
  return view != nullptr ? view : FindSuccessorGroup(cluster.GetGroups(), group);
}

bool IsGroupAbandoned(const ClusterView& cluster, GroupIndex group) {
  const proto::GroupEntry* entry = FindGroupEntry(cluster.GetCatalogStamp(), group);
  return cluster.IsGroupRemoved(group) && entry != nullptr && entry->is_abandoned();
}

bool IsPositionLost(const ClusterView& cluster, const proto::StreamRecord& record) {
  if (!cluster.IsGroupRemoved(record.ticket().group())) return false;
  // The pointers of 0.2.0 lack is_pointer.
  const proto::GroupEntry* entry = FindGroupEntry(cluster.GetCatalogStamp(), record.ticket().group());
  if (record.is_pointer() || IsGroupAbandoned(cluster, record.ticket().group())) return true;
  if (record.viewer().start_epoch() != 0 || (entry != nullptr && entry->removal_command() != 0)) return false;
  // 0.2.0 did not record its abandonments, but it removed a group only after the end of every reservation. A secondary
  // group's copy is released too, and has generation 0 because a player's reports went only to ticket.group. A record
  // that a removal handed over without a report since its last resume looks the same, so neither can be trusted.
  const bool may_be_secondary_copy = record.generation() == 0 && record.ticket().had_secondary_groups();
  return may_be_secondary_copy || HasReservation(record, record.ticket().group());
}

void ReleaseIfGroupIsRemoved(const ClusterView& cluster, proto::StreamRecord& record) {
  if (!cluster.IsGroupRemoved(record.ticket().group())) return;
  record.set_released_epoch(std::max(record.released_epoch(), record.ticket().resume_epoch()));
}

}  // namespace stripecast
