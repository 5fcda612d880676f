#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/exceptions.h"
#include "client/api/headend_client.h"
#include "io/system_runtime.h"

namespace stripecast {

struct ClusterAccess {
  std::vector<std::string> headend_urls;
  std::string token;
  TlsOptions tls;
};

// One thread's event loop and its client for the head-ends.
struct ClusterClient {
  explicit ClusterClient(const ClusterAccess& access)
      : system(GetValueOrThrow(SystemRuntime::Create(access.tls))),
        headends(HeadendClient::Create(system->GetRuntime(), access.headend_urls, access.token)) {}

  std::unique_ptr<SystemRuntime> system;
  std::unique_ptr<HeadendClient> headends;
};

}  // namespace stripecast
