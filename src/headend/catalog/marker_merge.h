#pragma once

#include <span>

#include "headend/catalog/title_record.h"

namespace stripecast {

// Merges the newest marker of each of several replicas of `title`. The resulting current version and its tracks do not
// depend on the order in which groups are merged.
void MergeMarkers(proto::TitleRecord& title, std::span<const proto::ReplicaMarker> markers);

}  // namespace stripecast
