#pragma once

#include "headend/catalog/catalog_context.h"

namespace stripecast {

// Rewrites the preparations that version 0.2.0 stored only in etcd, so that the nodes get them too. It does nothing
// once they are rewritten. Call it periodically while the catalog is complete.
void MigrateRecords(const CatalogContext& context);

}  // namespace stripecast
