#pragma once

#include "erasure/erasure_scheme.h"
#include "erasure/manifest.h"
#include "protocol/catalog.pb.h"

namespace stripecast {

// Returns the catalog's summary of a rendition that is striped with `scheme`. Its source_sha256 is that of
// the units. A rendition that is shorter than one stripe counts as one stripe.
proto::RenditionInfo SummarizeRendition(const Manifest& manifest, ErasureScheme scheme);

}  // namespace stripecast
