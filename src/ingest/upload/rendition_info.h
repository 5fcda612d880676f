#pragma once

#include "erasure/manifest.h"
#include "protocol/catalog.pb.h"

namespace stripecast {

// Returns the catalog's summary of a rendition that is striped over `group_size` slots. Its source_sha256 is that of
// the units. A rendition that is shorter than one stripe counts as one stripe.
proto::RenditionInfo SummarizeRendition(const Manifest& manifest, uint32_t group_size);

}  // namespace stripecast
