#include "cli/backup/s3_access.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>

#include "base/exceptions.h"
#include "cli/config/config_file.h"
#include "io/http/http.h"

namespace stripecast {
namespace {

S3Options ReadS3Environment() {
  S3Options options;
  const auto read_variable = [](const char* name, std::string& field) {
    if (const char* value = std::getenv(name); value != nullptr && *value != 0) field = value;
  };
  read_variable("AWS_ENDPOINT_URL", options.endpoint);
  read_variable("AWS_REGION", options.region);
  read_variable("AWS_ACCESS_KEY_ID", options.access_key_id);
  read_variable("AWS_SECRET_ACCESS_KEY", options.secret_access_key);
  read_variable("AWS_SESSION_TOKEN", options.session_token);
  read_variable("AWS_CA_BUNDLE", options.ca_file);
  return options;
}

}  // namespace

S3Options LoadS3Options(const std::string& config_path) {
  const S3Options options = config_path.empty() ? ReadS3Environment() : ReadConfigFile<S3Options>(config_path);
  if (options.endpoint.empty() || options.access_key_id.empty() || options.secret_access_key.empty()) {
    if (!config_path.empty()) ThrowError("{} needs endpoint, access_key_id and secret_access_key", config_path);
    ThrowError(
        "S3 needs an endpoint and credentials; set AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or "
        "pass --s3-config FILE");
  }
  if (!options.endpoint.starts_with("https://") && !options.endpoint.starts_with("http://"))
    ThrowError("the S3 endpoint \"{}\" must start with https:// or http://", options.endpoint);
  return options;
}

S3Location::S3Location(std::string_view text) {
  const std::string_view path = text.substr(kS3Scheme.size());
  bucket = path.substr(0, path.find('/'));
  if (bucket.size() < path.size()) key = path.substr(bucket.size() + 1);
  if (bucket.empty()) ThrowError("{} names no bucket; write s3://BUCKET/PATH", text);
}

std::string MakeS3Url(const S3Options& options, const std::string& bucket, const std::string& key) {
  const std::string path = absl::StrReplaceAll(EncodeUrlComponent(key), {{"%2F", "/"}});
  const std::string endpoint(absl::StripSuffix(options.endpoint, "/"));
  return fmt::format("{}/{}{}{}", endpoint, EncodeUrlComponent(bucket), key.empty() ? "" : "/", path);
}

}  // namespace stripecast
