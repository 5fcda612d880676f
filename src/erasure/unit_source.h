#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "base/time.h"

namespace stripecast {

struct SourceUnit {
  Buffer data;
  Duration duration{};
  bool starts_on_keyframe = true;
};

struct SourceSummary {
  std::string source_sha256;  // Empty if the concatenated units are the source.
  std::string init_segment;
  std::string media_description;
  std::vector<std::string> warnings;  // For the user, such as tracks that were left out.
};

// The input of an ingest: the units of one rendition, in order. Calls may block; one thread at a time.
class UnitSource {
 public:
  virtual ~UnitSource() = default;
  // Returns the next unit, or nullopt after the last.
  virtual Result<std::optional<SourceUnit>> ReadUnit() = 0;
  // Valid after ReadUnit has returned nullopt.
  virtual SourceSummary GetSummary() = 0;
  // Returns the SHA-256 of the source without reading its units, or an empty string if it is not a file.
  virtual Result<std::string> HashSourceFile() { return ""; }
  // The approximate total length of the units, for placement and progress.
  [[nodiscard]] virtual uint64_t EstimateLength() const = 0;
};

}  // namespace stripecast
