#include "cli/commands/remote_sources.h"

#include <algorithm>

#include "base/exceptions.h"
#include "cli/backup/s3_access.h"
#include "ingest/planner/source_files.h"
#include "ingest/remote/remote_file.h"
#include "io/http/lenient_url.h"

namespace stripecast {
namespace {

std::string NameHttpSource(const std::string& text) {
  const auto url = ParseLenientUrl(text);
  if (!url) {
    // The query may be a secret.
    ThrowError("{}{} is not a valid URL; percent-encode its special characters", text.substr(0, text.find('?')),
               text.contains('?') ? " with its query" : "");
  }
  return fmt::format("{}://{}{}", url->scheme, url->host_and_port, url->path);
}

}  // namespace

void RemoteSources::OpenUrls(std::vector<std::string>& paths, const std::string& s3_config_path,
                             const AllowedHosts& allowed_hosts) {
  std::optional<S3Options> s3_options;
  for (std::string& path : paths) {
    const bool is_s3 = path.starts_with(kS3Scheme);
    if (!is_s3 && !path.starts_with("http://") && !path.starts_with("https://")) continue;
    if (is_s3 && !s3_options) s3_options = LoadS3Options(s3_config_path);
    if (!clients_[is_s3])
      clients_[is_s3] = std::make_shared<TransferClient>(is_s3 ? s3_options : std::nullopt, allowed_hosts);
    const std::string url = is_s3 ? MakeS3Url(*s3_options, S3Location(path).bucket, S3Location(path).key) : path;
    if (!is_s3) path = NameHttpSource(url);
    if (HasManifestExtension(path) || path.ends_with('/') || (is_s3 && S3Location(path).key.empty()))
      ThrowError("{}: a URL must name one file; download a package or a directory first", path);
    if (files_.contains(path)) ThrowError("{} is given twice, or only the queries differ; ingest one at a time", path);
    RegisterVirtualFile(path, files_[path] = OpenRemoteFile(clients_[is_s3], url));
  }
}

Result<> RemoteSources::CloseFiles(std::span<const std::filesystem::path> files) {
  Result<> status;
  for (const std::filesystem::path& path : files) {
    const auto entry = files_.extract(path);
    if (entry && status) status = entry.mapped()->GetStatus();
  }
  return status;
}

bool RemoteSources::HasFailedTemporarily() const {
  return std::ranges::any_of(clients_, [](const auto& entry) { return entry.second->has_failed_temporarily(); });
}

}  // namespace stripecast
