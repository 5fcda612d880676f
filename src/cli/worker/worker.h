#pragma once

#include "cli/session/worker_config.h"

namespace stripecast {

// Runs ingest jobs and their webhooks, one at a time. At SIGINT, SIGTERM or SIGHUP it gives its job back and returns.
void RunWorker(const WorkerConfig& config);

}  // namespace stripecast
