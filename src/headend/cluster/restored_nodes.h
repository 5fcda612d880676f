// A node whose position log was restored from a backup lacks records that it has acknowledged. If too many others lack
// them as well, the disk of an unavailable node may have their last copy, and only an operator may discard it.
#pragma once

#include <string>

#include "headend/cluster/cluster_view.h"

namespace stripecast {

// Returns whether restored nodes of `group` may need a position or revocation that only the holder of `slot` has.
bool IsNeededByRestoredNodes(const GroupView& group, int slot);

// The same, or a whole write quorum is down, whose nodes may have been restored without having reported that yet. The
// others then still are a majority only in a group of nine or more, and too few to rebuild a slot.
bool MayBeNeededByRestoredNodes(const GroupView& group, int slot);

// Returns the suspected or unreachable slots for which IsNeededByRestoredNodes is true.
SlotMask FindIrreplaceableSlots(const GroupView& group);

// Returns the cause and the remedies for a `slot` for which IsNeededByRestoredNodes is true.
std::string DescribeIrreplaceableSlot(const GroupView& group, int slot);

// Returns the remedy for a read of `group` that may lack the records of an unavailable node.
std::string DescribeStaleReadRemedy(const ClusterView& cluster, GroupIndex group);

}  // namespace stripecast
