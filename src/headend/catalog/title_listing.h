#pragma once

#include "headend/catalog/catalog_context.h"

namespace stripecast {

// Answers GET /v1/titles with one page. Its work follows the size of its result, except in a search; see TitleSearch.
Result<Json> ListTitles(const CatalogContext& context, const ApiCall& call);

}  // namespace stripecast
