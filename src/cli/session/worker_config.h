#pragma once

#include "cli/session/client_config.h"
#include "ingest/remote/transfer_client.h"

namespace stripecast {

// The configuration file of `stripecast worker`; docs/configuration.md describes its keys.
struct WorkerConfig {
  // Paths in the file are relative to its directory.
  static WorkerConfig ReadFile(const std::filesystem::path& path);

  ClientConfig client;
  std::vector<std::string> allowed_hosts;
  std::string webhook_secret;
  std::string profile_file;
  uint32_t lease_s = 30;
  S3Options s3;

  void VisitFields(auto&& visit) {
    client.VisitFields(visit);
    visit("allowed_hosts", allowed_hosts);
    visit("webhook_secret", webhook_secret);
    visit("profile_file", profile_file);
    visit("lease_s", lease_s, 3, 3600);
    visit("s3", s3);
  }
};

}  // namespace stripecast
