#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace stripecast {

// The parts of a URL that name a file, without its credentials and its query.
struct UrlParts {
  std::string scheme;
  std::string host_and_port;
  std::string encoded_path;
  std::string path;
};

// Parses an absolute URL with a host, as a user copies it from a browser: after the host, it may have non-ASCII
// characters and []{}|^`, which RFC 3986 requires to be percent-encoded.
std::optional<UrlParts> ParseLenientUrl(std::string_view text);

}  // namespace stripecast
