#pragma once

#include "headend/catalog/catalog_context.h"
#include "headend/catalog/catalog_restorer.h"

namespace stripecast {

// Adds the HTTP routes that read the catalog, and those that start a rebalance or a restore.
void AddCatalogRoutes(const CatalogContext& context, CatalogRestorer& restorer);

proto::CatalogSummary SummarizeCatalog(const CatalogContext& context);

}  // namespace stripecast
