#pragma once

#include "ingest/planner/ingest_sources.h"

namespace stripecast {

// An ingest reads its files in several passes, FFmpeg reads some by itself, and a failed read of subtitles only leaves
// them out. So the files are checked once more before the publication. The returned function blocks, and fails if a
// video, manifest or subtitle file of `sources` has changed since this call, or if a read of a remote one has failed.
std::function<Result<>()> MakeSourceCheck(std::span<const IngestSource> sources);

}  // namespace stripecast
