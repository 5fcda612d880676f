#pragma once

#include "ingest/remote/transfer_client.h"

namespace stripecast {

constexpr std::string_view kS3Scheme = "s3://";

// Reads the TOML file `config_path` or, if that is empty, the variables AWS_*. Throws unless that gives an endpoint and
// credentials.
S3Options LoadS3Options(const std::string& config_path);

// The parts of s3://BUCKET/KEY.
struct S3Location {
  // Throws if `text` names no bucket.
  explicit S3Location(std::string_view text);

  std::string bucket;
  std::string key;  // It may be empty.
};

// Returns the URL of an object or, with an empty `key`, of the bucket.
std::string MakeS3Url(const S3Options& options, const std::string& bucket, const std::string& key);

}  // namespace stripecast
