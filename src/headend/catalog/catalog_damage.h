#pragma once

#include "headend/catalog/catalog_context.h"
#include "headend/cluster/damage_summary.h"

namespace stripecast {

// Returns the titles with a part that has no intact replica. It examines only those with a damaged replica or in an
// unreadable group.
std::set<const proto::TitleRecord*> FindDamagedTitles(const CatalogContext& context);
size_t CountTitlesInUnreadableGroups(const CatalogContext& context);

// Uses the nodes' reports as well as the catalog's records, which do not change while etcd is down.
DamageSummary SummarizeDamage(const CatalogContext& context);

}  // namespace stripecast
