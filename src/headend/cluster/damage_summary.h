#pragma once

#include <functional>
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
  // Of the titles with a part that has no intact replica. It examines every title of each unreadable group, and all
  // groups look so to an overloaded head-end, so no periodic task may call it.
  std::function<std::set<std::string>()> list_title_names = [] { return std::set<std::string>(); };
};

}  // namespace stripecast
