#pragma once

#include <array>
#include <string>

#include "io/system_runtime.h"

namespace stripecast {

// The keys that every daemon's configuration file has besides those of its server.
struct DaemonOptions {
  std::string key_file = "keys.json";
  std::string log_level = "info";
  TlsOptions tls;

  void VisitFields(auto&& visit) {
    visit("key_file", key_file);
    visit("log_level", log_level, std::array{"trace", "debug", "info", "warning", "warn", "error", "err", "critical"});
    visit("tls", tls);
  }
};

template <typename ServerOptions>
struct DaemonConfig {
  ServerOptions server;
  DaemonOptions daemon;

  void VisitFields(auto&& visit) {
    server.VisitFields(visit);
    daemon.VisitFields(visit);
  }
};

}  // namespace stripecast
