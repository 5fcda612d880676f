#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "auth/credentials.h"
#include "io/system_runtime.h"

namespace stripecast {

// How the CLI reaches a cluster. VisitFields names the keys of its configuration file.
struct ClientConfig {
  // Paths in the file are relative to its directory.
  static ClientConfig ReadFile(const std::filesystem::path& path);
  void ResolvePaths(const std::filesystem::path& directory);

  // Returns `token`, or else the contents of `token_file`, or else a token of `role` that is signed with `key_file`.
  [[nodiscard]] std::string LoadToken(Role role) const;

  std::vector<std::string> headends;  // URLs of their HTTP API.
  std::string gateway;                // The URL at which players reach the gateways.
  std::string token;                  // From the environment only.
  std::string token_file;
  std::string key_file;
  TlsOptions tls;

  void VisitFields(auto&& visit) {
    visit("headends", headends);
    visit("gateway", gateway);
    visit("token_file", token_file);
    visit("key_file", key_file);
    visit("tls", tls);
  }
};

}  // namespace stripecast
