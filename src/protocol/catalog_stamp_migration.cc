#include "protocol/catalog_stamp_migration.h"

#include "protocol/catalog_stamp.h"
#include "protocol/legacy_catalog_stamp.pb.h"

namespace stripecast {

void MigrateStamp(proto::CatalogStamp& stamp) {
  using Entry = proto::StampEntry;
  proto::LegacyCatalogStamp legacy;
  std::ignore = legacy.ParseFromString(stamp.SerializeAsString());
  stamp.DiscardUnknownFields();
  const auto add_command = [&stamp](const StampKey& key, uint64_t command) {
    if (command != 0) MergeStampEntry(stamp, MakeStampEntry(key, command));
  };
  add_command({Entry::REBALANCE_REQUEST}, legacy.rebalance_command());
  add_command({Entry::PREPARATION_REQUEST}, legacy.preparation_command());
  Entry generation = MakeStampEntry({Entry::REBALANCE_GENERATION});
  generation.set_sequence(legacy.rebalance_generation());
  if (generation.sequence() != 0) MergeStampEntry(stamp, generation);
  for (const uint64_t node_id : legacy.retired_node_ids())
    MergeStampEntry(stamp, MakeStampEntry({Entry::RETIRED_NODE, node_id}));
  for (const auto& group : legacy.groups()) {
    if (group.drain_command() == 0) continue;
    Entry drain = MakeStampEntry({Entry::DRAIN, group.group_id()}, group.drain_command());
    drain.set_is_enabled(group.is_draining());
    MergeStampEntry(stamp, drain);
  }
  for (const auto& node : legacy.nodes()) {
    add_command({Entry::RETIRED_NAME, node.name()}, node.retirement_command());
    Entry mount = MakeStampEntry({Entry::MOUNT_POINT, node.name()});
    mount.set_epoch(node.epoch());
    mount.set_sequence(node.sequence());
    mount.set_node_id(node.node_id());
    mount.set_mount_point(node.mount_point());
    MergeStampEntry(stamp, mount);
  }
}

}  // namespace stripecast
