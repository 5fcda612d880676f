#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/ids.h"
#include "erasure/manifest.h"
#include "erasure/unit_source.h"
#include "io/runtime.h"
#include "protocol/catalog.pb.h"

namespace stripecast {

class HeadendClient;

// Runs on the loop. `total_bytes` is an estimate during an ingest, and `done_bytes` restarts at 0 with each attempt.
using ProgressObserver = std::function<void(uint64_t done_bytes, uint64_t total_bytes)>;
// Opens a rendition at its first unit. It runs on a worker thread, once for each pass over the source.
using UnitSourceFactory = std::function<Result<std::unique_ptr<UnitSource>>()>;
// Receives verified units in order, on one worker thread at a time. It may block.
using UnitSink = std::function<Result<>(ByteSpan unit)>;

struct IngestRequest {
  std::string name;
  std::vector<UnitSourceFactory> renditions;
  bool replace = false;          // Publish a new version if the name exists.
  ProgressObserver on_progress;  // Optional.
  // Returns whether the second manifest has every subtitle track of the first. A repair whose units differ from the
  // damaged version's replaces it only if so. Without this function, such a repair fails.
  std::function<bool(const Manifest& saved, const Manifest& uploaded)> keeps_subtitles;
};

struct IngestResult {
  proto::TitleInfo title;
  bool was_already_saved = false;  // The name existed with the same sources, so nothing was written.
  std::vector<std::string> warnings;
  bool has_saved_manifest = false;  // The title has kept an earlier manifest, whose subtitles may be others.
};

struct ExportRequest {
  std::string name;
  uint32_t rendition = 0;
  bool includes_all_renditions = false;  // In order, and all of one version; `rendition` must be 0.
  UnitSink sink;                         // Without it, only manifests are read.
  ProgressObserver on_progress;          // Optional.
  // Optional. Runs on the loop, once for each rendition, and returns bytes that the sink receives before its units.
  std::function<std::string(const proto::TitleInfo& title, uint32_t rendition, const Manifest& manifest)> on_manifest;
  bool is_orphaned = false;  // The title is one of ListOrphanedTitles, which needs the admin role.
};

struct VerifyResult {
  uint64_t checked_bytes = 0;
  uint64_t damaged_piece_count = 0;
  uint64_t repaired_piece_count = 0;
  // One message for each slot that was not checked or is still damaged. Empty if the title has full redundancy.
  std::vector<std::string> problems;
};

// Saves, exports and verifies whole titles. Any number of operations may run at once; each buffers about 64 MiB at
// most. Destruction cancels them.
class TitleClient {
 public:
  // `headends` must outlive the client. `token` is presented to the nodes and needs the ingest role.
  static std::unique_ptr<TitleClient> Create(Runtime runtime, HeadendClient& headends, std::string token);
  virtual ~TitleClient() = default;

  // Succeeds only when the title is durable on every slot and published. After a failure of the cluster it starts
  // again, in another group if there is one.
  virtual void IngestTitle(IngestRequest request, Completion<IngestResult> done) = 0;
  // Works with one node of the group dead, silent or corrupt. After a failure the sink has an exact prefix.
  virtual void ExportTitle(ExportRequest request, Completion<proto::TitleInfo> done) = 0;
  // Has every node read, check and repair its data and parity of every replica of the title. Then reads each replica
  // and compares it with the title's content hash. It starts again if a replica is withdrawn meanwhile.
  virtual void VerifyTitle(std::string name, Completion<VerifyResult> done) = 0;
  // Lists the titles that the nodes of abandoned groups have kept, in the versions that those nodes know as current.
  // Fails with kNotFound if no node is orphaned.
  virtual void ListOrphanedTitles(Completion<std::vector<proto::TitleInfo>> done) = 0;
};

}  // namespace stripecast
