#include "headend/placement/placement.h"

#include <algorithm>
#include <bit>
#include <limits>
#include <optional>

namespace stripecast {
namespace {

// Each node keeps this share of its disk, up to kMaxDiskReserve, for manifests, markers and positions.
constexpr uint64_t kDiskReserveDivisor = 100;
constexpr uint64_t kMaxDiskReserve = 256 << 20;

std::string GetRefusalCause(const GroupView& group) {
  if (group.config.is_draining()) return "is draining";
  const SlotMask down_slots = group.suspected_slots | group.unreachable_slots;
  if (down_slots != 0) return fmt::format("slot {} is down", std::countr_zero(down_slots));
  if (group.unrebuilt_slots != 0) return fmt::format("slot {} is rebuilding", std::countr_zero(group.unrebuilt_slots));
  return "";
}

double ToMebibytes(uint64_t byte_count) { return static_cast<double>(byte_count) / (1 << 20); }

}  // namespace

void GroupSpace::AddBytes(uint64_t byte_count) {
  used_bytes += byte_count;
  free_bytes -= std::min(free_bytes, byte_count);
}

double GroupSpace::GetFill(double added_bytes) const {
  return (static_cast<double>(used_bytes) + added_bytes) / static_cast<double>(std::max<uint64_t>(total_bytes, 1));
}

GroupSpaces GetGroupSpaces(const std::map<GroupIndex, GroupView>& groups, const CatalogIndex& index) {
  GroupSpaces spaces;
  for (const auto& [group_index, group] : groups) {
    uint64_t total_bytes = std::numeric_limits<uint64_t>::max();
    uint64_t free_bytes = total_bytes;
    const bool is_readable = group.IsReadable();
    for (SlotIndex slot_index = 0; slot_index < group.slots.size(); ++slot_index) {
      const SlotView& slot = group.slots[slot_index];
      // This head-end may have no status of a node that is down.
      if (is_readable && HasSlot(group.unreachable_slots, slot_index)) continue;
      total_bytes = std::min(total_bytes, slot.status.storage().total_bytes());
      free_bytes = std::min(free_bytes, slot.status.storage().free_bytes());
    }
    const ErasureScheme scheme = GetErasureScheme(group.config);
    const uint32_t group_size = scheme.group_size();
    const GroupContents& contents = index.GetGroupContents(group_index);
    const uint64_t reserve_bytes = std::min(kMaxDiskReserve, total_bytes / kDiskReserveDivisor);
    free_bytes -= std::min(free_bytes, reserve_bytes + (contents.unwritten_bytes / group_size));
    spaces[group_index] = {.scheme = scheme,
                           .is_draining = group.config.is_draining() && !group.is_config_outdated,
                           .refusal_cause = GetRefusalCause(group),
                           .accepts_copies = is_readable && !group.config.is_draining(),
                           .total_bytes = total_bytes * group_size,
                           .used_bytes = contents.stored_bytes - contents.reclaiming_bytes,
                           .free_bytes = free_bytes * group_size,
                           .written_bytes = contents.GetWrittenBytes(),
                           .is_readable = is_readable,
                           .is_rebuilding = !group.config.is_draining() && group.unrebuilt_slots != 0 &&
                                            (group.suspected_slots | group.unreachable_slots) == 0};
  }
  return spaces;
}

bool IsReplicaIntact(const std::map<GroupIndex, GroupView>& groups, const proto::ReplicaRecord& replica) {
  const auto group = groups.find(replica.info().group());
  const auto reports_damage = [&](const SlotView& slot) {
    return std::ranges::binary_search(slot.status.storage().damaged_replica_ids(), replica.info().replica_id());
  };
  return group != groups.end() && !replica.is_damaged() && group->second.IsReadable() &&
         std::ranges::none_of(group->second.slots, reports_damage);
}

uint64_t EstimateStoredBytes(uint64_t data_bytes, ErasureScheme scheme) {
  return data_bytes + (data_bytes * scheme.parity_count() / scheme.data_count());
}

Result<GroupIndex> ChooseIngestGroup(const GroupSpaces& groups, uint64_t data_bytes) {
  if (groups.empty()) return MakeError(ErrorCode::kUnavailable, "no group is ready to store it");
  std::optional<GroupIndex> best;
  std::vector<std::string> causes;
  ErrorCode code = ErrorCode::kResourceExhausted;
  for (const auto& [index, group] : groups) {
    const uint64_t byte_count = EstimateStoredBytes(data_bytes, group.scheme);
    if (!group.refusal_cause.empty()) {
      causes.push_back(fmt::format("group {} {}", index, group.refusal_cause));
      if (!group.is_draining) code = ErrorCode::kUnavailable;
    } else if (group.free_bytes <= byte_count) {
      causes.push_back(fmt::format("group {} has {:.0f} MiB of disk space free and needs {:.0f} MiB", index,
                                   ToMebibytes(group.free_bytes), ToMebibytes(byte_count)));
    } else if (!best || group.GetFill() < groups.at(*best).GetFill()) {
      best = index;
    }
  }
  if (best) return *best;
  causes.resize(std::min(causes.size(), kMaxListedCauseCount));
  return MakeError(code, "no group can store it ({}); repair or add nodes, or delete titles", fmt::join(causes, ", "));
}

}  // namespace stripecast
