#pragma once

#include "ingest/title_client.h"

namespace stripecast {

// Ingests a title. If that replaces a version, the result warns of each of its audio and subtitle tracks that the new
// version lacks. `client` must outlive the operation.
void IngestAndCompareTracks(TitleClient& client, IngestRequest request, Completion<IngestResult> done);

}  // namespace stripecast
