#pragma once

#include <map>

#include "base/checksum.h"
#include "io/http/http.h"

namespace stripecast {

// Keeps the compressed form of long files, which many playbacks share. Not thread-safe.
class GzipCache {
 public:
  // `checksum` is that of the concatenated `parts`.
  Buffer Compress(std::span<const Buffer> parts, Checksum checksum);

 private:
  std::map<std::pair<Checksum, size_t>, Buffer> files_;  // By the checksum and the length of the input.
  size_t byte_count_ = 0;
};

// Answers a request with these `headers` as a file server does (RFC 9110, sections 13 and 14): it applies the
// preconditions and the Range, and compresses anything but media. Without `entity_tag`, it takes a checksum of the
// body.
HttpResponse MakeFileResponse(const StringMap& headers, std::string content_type, std::vector<Buffer> body,
                              std::optional<uint64_t> entity_tag, GzipCache& gzip_cache);

}  // namespace stripecast
