#pragma once

#include "ingest/planner/ingest_plan.h"

namespace stripecast {

// 0.2.0 took other segments from some MPDs, and saved sources that are now refused. A second ingest skips its titles
// too.
//
// Succeeds, with a warning, if an earlier version saved `title` from its present files and it is intact; otherwise
// fails with `error`, which is that of its ingest. It writes nothing. `title` and `client` must outlive the call.
void FindFormerTitle(EventLoop& loop, TitleClient& client, const PlannedTitle& title, const Error& error,
                     const std::function<void(Result<IngestResult>)>& done);

}  // namespace stripecast
