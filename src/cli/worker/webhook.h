#pragma once

#include "cli/session/worker_config.h"
#include "cli/worker/attempt_result.h"

namespace stripecast {

// Throws unless `config` has a secret and allows the host of `url`.
void CheckWebhook(const WorkerConfig& config, const std::string& url);

// Posts the JSON text `body` once, with its signature. Blocks for at most 10 s. Throws as CheckWebhook does.
AttemptResult SendWebhook(const WorkerConfig& config, const std::string& url, const std::string& body);

}  // namespace stripecast
