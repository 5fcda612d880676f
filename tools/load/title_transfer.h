#pragma once

#include <span>

#include "tools/load/cluster_client.h"
#include "tools/load/library.h"

namespace stripecast {

enum class TransferKind : uint8_t { kIngest, kReadBack };

struct TransferOptions {
  unsigned thread_count = 4;
  unsigned titles_per_thread = 4;
};

// Ingests each of `titles`, or exports all of its renditions and compares them with the generator's. Prints one JSON
// line for each: {"title"}, with the "byte_count" of its sources after an ingest, or {"title", "error", "groups"} with
// the groups that hold it. Returns true if none failed.
bool TransferTitles(TransferKind kind, const ClusterAccess& access, std::span<const GeneratedTitle> titles,
                    const TransferOptions& options);

}  // namespace stripecast
