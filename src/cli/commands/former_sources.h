#pragma once

#include "cli/commands/ingest_plan.h"

namespace stripecast {

// 0.2.0 took other segments from some MPDs, so its title of an unchanged package can have other source hashes.
//
// Succeeds, with a warning, if 0.2.0 saved `title` from its present files and it is intact; otherwise fails with
// `conflict`. It writes nothing. `title` and `client` must outlive the call.
void FindFormerTitle(EventLoop& loop, TitleClient& client, const PlannedTitle& title, const Error& conflict,
                     const std::function<void(Result<IngestResult>)>& done);

}  // namespace stripecast
