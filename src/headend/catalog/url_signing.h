#pragma once

#include "headend/catalog/catalog_context.h"

namespace stripecast {

// Handles POST /v1/urls: returns the signed paths at which any gateway serves a title, or the whole catalog.
Result<Json> HandleSignUrls(const CatalogContext& context, const ApiCall& call);

}  // namespace stripecast
