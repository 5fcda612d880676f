#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/task.h"
#include "erasure/manifest.h"
#include "erasure/unit_source.h"
#include "io/runtime.h"
#include "protocol/title_identity.pb.h"

namespace stripecast {

class HeadendClient;
class TrackSplitter;
struct AddedTracks;
struct BaseTimes;

// Runs on the loop. `total_bytes` is an estimate during an ingest, and `done_bytes` restarts at 0 with each attempt.
using ProgressObserver = std::function<void(uint64_t done_bytes, uint64_t total_bytes)>;
// Opens a rendition at its first unit. It runs on a worker thread, once for each pass over the source.
using UnitSourceFactory = std::function<Result<std::unique_ptr<UnitSource>>()>;
// Likewise for a rendition that is stored as tracks.
using TrackSplitterFactory = std::function<Result<std::shared_ptr<TrackSplitter>>()>;
// Receives verified bytes in order, on one worker thread at a time. It may block.
using UnitSink = std::function<Result<>(ByteSpan unit)>;

// A version with tracks, as a backup has it.
struct StoredTracks {
  proto::TitleInfo title;
  std::vector<UnitSourceFactory> tracks;  // Those of the current revision.
};

// It has `stored_tracks`, or its renditions as `renditions`, `splitters` or both. With both, a new version gets tracks
// unless `stays_interleaved`, and a repair follows the damaged version.
struct IngestRequest {
  std::string name;
  std::vector<UnitSourceFactory> renditions;
  bool replace = false;          // Publish a new version if the name exists.
  ProgressObserver on_progress;  // Optional.
  // Returns whether the second manifest has every subtitle track of the first. A repair whose units differ from the
  // damaged version's replaces it only if so. Without this function, such a repair fails.
  std::function<bool(const Manifest& saved, const Manifest& uploaded)> keeps_subtitles;
  std::vector<TrackSplitterFactory> splitters;
  std::function<bool()> stays_interleaved;  // Optional. It runs on a worker.
  std::optional<StoredTracks> stored_tracks;
  // If `splitters` read encodes of a master: the source_sha256 to record for each.
  std::vector<std::string> master_sha256s;
  // That of the backup which is the only source. It does not apply if `splitters` turn the backup into tracks.
  std::optional<proto::TitleIdentity> identity;
  // Optional. It runs on a worker after the upload, and its failure prevents the publication.
  std::function<Result<>()> check_sources;
  // Optional. It runs on the loop just before each attempt's publication, which its failure prevents.
  std::function<Task<>()> prepare_publication;
};

struct IngestResult {
  proto::TitleInfo title;
  bool was_already_saved = false;  // The name existed with the same sources, so nothing was written.
  std::vector<std::string> warnings;
  bool has_saved_manifest = false;  // The title has kept an earlier manifest, whose subtitles may be others.
  std::vector<proto::TrackInfo::Kind> previous_auxiliary_kinds;  // Of the version that the ingest was to replace.
};

enum class ExportScope : uint8_t {
  kRendition,    // The file that the rendition's `sha256` covers.
  kAllTracks,    // That file with all other tracks. An interleaved rendition gets no more.
  kStoredParts,  // The stored units of each current track or interleaved rendition, one part after the other.
};

struct ExportRequest {
  std::string name;
  uint32_t rendition = 0;
  ExportScope scope = ExportScope::kRendition;
  UnitSink sink;                 // Of an interleaved title, each call has one unit.
  ProgressObserver on_progress;  // Optional.
  // Optional. Runs on the loop for the first part, or each of kStoredParts. The sink receives its result before the
  // units.
  std::function<std::string(const proto::TitleInfo& title, uint32_t part, const Manifest& manifest)> on_manifest;
  bool is_orphaned = false;  // The title is one of ListOrphanedTitles, which needs the admin role.
};

struct TitleManifests {
  proto::TitleInfo title;
  std::vector<Manifest> parts;  // In the order of ListCurrentParts.
};

// A file that is added to a stored title.
struct AddedFile {
  std::string name;  // For messages.
  // Runs on a worker, once for each attempt. See ingest/tracks/added_tracks.h.
  std::function<Result<AddedTracks>(const BaseTimes& base)> open_tracks;
};

struct AddTracksRequest {
  std::string name;
  std::vector<AddedFile> files;
  ProgressObserver on_progress;   // Optional.
  uint64_t expected_version = 0;  // Unless it is 0, the request fails for any other version of the title.
};

struct ConvertRequest {
  std::string name;
  bool allows_loss = false;      // Convert a file also if it has streams that tracks cannot hold.
  ProgressObserver on_progress;  // Optional.
};

// The two titles are equal if there was nothing to do.
struct TrackChange {
  proto::TitleInfo previous_title;
  proto::TitleInfo title;
  std::vector<std::string> warnings;
};

struct VerifyResult {
  uint64_t checked_bytes = 0;
  uint64_t damaged_piece_count = 0;
  uint64_t repaired_piece_count = 0;
  // One message for each slot that was not checked or is still damaged. Empty if the title has full redundancy.
  std::vector<std::string> problems;
};

// Saves, changes, exports and verifies whole titles. Any number of operations may run at once; each buffers about 64
// MiB at most. Destruction cancels them.
class TitleClient {
 public:
  // `headends` must outlive the client. `token` is presented to the nodes and needs the ingest role. See CatalogApi for
  // `publish_query`.
  static std::unique_ptr<TitleClient> Create(Runtime runtime, HeadendClient& headends, std::string token,
                                             std::string publish_query = "");
  virtual ~TitleClient() = default;

  // Succeeds only when the title is durable on every slot and published. After a failure of the cluster it starts
  // again, in another group if there is one.
  virtual void IngestTitle(IngestRequest request, Completion<IngestResult> done) = 0;
  // Works with one node of the group dead, silent or corrupt. After a failure the sink has an exact prefix.
  virtual void ExportTitle(ExportRequest request, Completion<proto::TitleInfo> done) = 0;
  virtual void FetchManifests(std::string name, Completion<TitleManifests> done) = 0;
  // Each of these is one atomic change of the current version, which must have tracks. A track that it already has is
  // not added again, and one that it no longer has is not removed again.
  virtual void AddTracks(AddTracksRequest request, Completion<TrackChange> done) = 0;
  virtual void RemoveTracks(std::string name, std::vector<uint64_t> track_ids, Completion<TrackChange> done) = 0;
  // Replaces an interleaved version by its tracks. It keeps the positions of accounts.
  virtual void ConvertTitle(ConvertRequest request, Completion<TrackChange> done) = 0;
  // Changes nothing. Returns the current version once it has its prepared copies, and the nodes have stored it.
  virtual void ConfirmTitle(std::string name, Completion<proto::TitleInfo> done) = 0;
  // Has every node read, check and repair its data and parity of every replica of the title. Then reads each replica
  // and compares it with the title's content hash. It starts again if a replica is withdrawn meanwhile.
  virtual void VerifyTitle(std::string name, Completion<VerifyResult> done) = 0;
  // Lists the titles that the nodes of abandoned groups have kept, in the versions that those nodes know as current.
  // Fails with kNotFound if no node is orphaned.
  virtual void ListOrphanedTitles(Completion<std::vector<proto::TitleInfo>> done) = 0;
};

}  // namespace stripecast
