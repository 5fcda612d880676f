#pragma once

#include "tools/load/http/gateway_client.h"

namespace stripecast {

// Returns the fetcher of `http_tuned`, which makes the requests of web/loader; tests/browser/test_loader_requests.py
// compares them. Without `has_playback`, the servers hold static files, which have no maps.
std::unique_ptr<Fetcher> CreateLoader(FetchContext context, bool has_playback,
                                      Duration silence_timeout = kSilenceTimeout);

}  // namespace stripecast
