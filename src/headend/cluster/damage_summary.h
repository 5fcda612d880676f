#pragma once

#include <map>
#include <set>
#include <string>

#include "base/ids.h"

namespace stripecast {

// What the cluster's status says about lost data. The catalog computes it.
struct DamageSummary {
  [[nodiscard]] size_t CountReplicas(GroupIndex group) const {
    const auto entry = replica_counts.find(group);
    return entry == replica_counts.end() ? 0 : entry->second;
  }

  std::map<GroupIndex, size_t> replica_counts;  // Of the serving replicas that have a lost piece.
  std::set<std::string> title_names;            // Of the titles with a rendition that has no intact replica.
};

}  // namespace stripecast
