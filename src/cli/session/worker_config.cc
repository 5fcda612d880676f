#include "cli/session/worker_config.h"

#include "base/exceptions.h"
#include "base/quote.h"
#include "cli/config/config_file.h"

namespace stripecast {

WorkerConfig WorkerConfig::ReadFile(const std::filesystem::path& path) {
  auto config = ReadConfigFile<WorkerConfig>(path);
  config.client.ResolvePaths(path.parent_path());
  for (std::string* file : {&config.profile_file, &config.s3.ca_file}) {
    if (!file->empty()) *file = path.parent_path() / *file;
  }
  if (config.client.headends.empty()) ThrowError("{} needs headends", path.string());
  for (const std::string& host : config.allowed_hosts) {
    if (host.empty() || host.find_first_of("/*@, ") != std::string::npos)
      ThrowError("{}: allowed_hosts has {}; expected HOST or HOST:PORT", path.string(), QuoteText(host));
  }
  return config;
}

}  // namespace stripecast
