#include "headend/streams/stream_id.h"

#include "base/sha256.h"
#include "protocol/catalog_stamp.h"
#include "protocol/stream_record.h"

namespace stripecast {
namespace {

constexpr uint32_t kGroupBitCount = 14;
constexpr uint32_t kTimeBitCount = 24;

}  // namespace

GroupIndex GetHomeGroup(StreamId id) { return std::to_underlying(id) % (1U << kGroupBitCount); }

StreamId MakeStreamId(GroupIndex home_group, WallTime now, uint64_t random) {
  const uint64_t seconds = static_cast<uint64_t>(now.time_since_epoch() / 1s) % (1U << kTimeBitCount);
  return StreamId{(random << kTimeBitCount | seconds) << kGroupBitCount | home_group};
}

StreamId DeriveStreamId(GroupIndex home_group, std::string_view key) {
  const uint64_t hash = std::stoull(ComputeSha256(AsBytes(key)).substr(0, 16), nullptr, 16);
  return StreamId{hash << kGroupBitCount | home_group};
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
