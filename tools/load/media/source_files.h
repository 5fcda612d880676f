#pragma once

#include <cstdio>
#include <memory>

#include "ingest/title_client.h"
#include "tools/load/library.h"

namespace stripecast {

// The files from which an operator would ingest an MP4 title: one for each rendition, each with all audio tracks. They
// are in memory. Errors are exceptions.
class SourceFiles {
 public:
  explicit SourceFiles(const GeneratedTitle& title);

  // Returns the request of `stripecast ingest FILE... --title NAME`. The files must outlive it.
  [[nodiscard]] IngestRequest CreateIngestRequest() const;
  // Each file has all audio tracks. Unless the title stays interleaved, they count once, as they are stored once.
  [[nodiscard]] uint64_t byte_count() const { return byte_count_; }

 private:
  std::string name_;
  bool is_interleaved_;
  std::vector<std::shared_ptr<std::FILE>> files_;
  std::vector<std::string> paths_;
  uint64_t byte_count_ = 0;
};

}  // namespace stripecast
