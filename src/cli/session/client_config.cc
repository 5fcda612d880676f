#include "cli/session/client_config.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include "base/exceptions.h"
#include "cli/config/config_file.h"
#include "cli/config/files.h"

namespace stripecast {

ClientConfig ClientConfig::ReadFile(const std::filesystem::path& path) {
  auto config = ReadConfigFile<ClientConfig>(path);
  config.ResolvePaths(path.parent_path());
  return config;
}

void ClientConfig::ResolvePaths(const std::filesystem::path& directory) {
  for (std::string* file : {&token_file, &key_file, &tls.ca_file}) {
    if (!file->empty()) *file = directory / *file;
  }
}

std::string ClientConfig::LoadToken(Role role) const {
  if (token.empty() && token_file.empty()) {
    if (key_file.empty()) ThrowError("no credential: pass --token-file FILE or set STRIPECAST_TOKEN");
    return IssueToken(ReadKeyFile(key_file), role);
  }
  std::string text = token.empty() ? ReadSmallFile(token_file) : token;
  text = std::string(absl::StripAsciiWhitespace(absl::StripPrefix(text, "\uFEFF")));
  // This check keeps a mistaken file, such as a private key, from being sent.
  if (!KeyRing::ReadUnverifiedPayload(text) || !std::ranges::all_of(text, absl::ascii_isgraph)) {
    ThrowError("{} does not contain a token; create one with `stripecast token ROLE`",
               token.empty() ? token_file : "STRIPECAST_TOKEN");
  }
  return text;
}

}  // namespace stripecast
