#pragma once

#include "headend/catalog/catalog_context.h"
#include "headend/cluster/damage_summary.h"

namespace stripecast {

// Returns the titles with a rendition of which no serving replica satisfies `is_intact`. The predicate may reject only
// replicas that are damaged or in an unreadable group, so that the cost does not depend on the number of other titles.
std::set<const proto::TitleRecord*> FindDamagedTitles(const CatalogContext& context, const ReplicaPredicate& is_intact);

// Uses the nodes' reports as well as the catalog's records, which do not change while etcd is down.
DamageSummary SummarizeDamage(const CatalogContext& context);

}  // namespace stripecast
