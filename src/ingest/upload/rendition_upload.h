#pragma once

#include <functional>
#include <memory>

#include "ingest/upload/replica_writer.h"

namespace stripecast {

struct UploadedRendition {
  Manifest manifest;
  SourceSummary summary;
};

// Streams `source` to `writer` through four concurrent stages: reading, SHA-256, checksums with parity, and sending.
// `on_written` receives the number of source bytes in each batch that the nodes have acknowledged.
Task<UploadedRendition> UploadRendition(EventLoop& loop, std::shared_ptr<UnitSource> source, ReplicaWriter& writer,
                                        const std::function<void(size_t)>& on_written);

// Returns the digest that an upload of `source` would record as its source_sha256. It blocks.
Result<std::string> HashSource(UnitSource& source);

}  // namespace stripecast
