#pragma once

#include <deque>
#include <variant>

#include "ingest/export/orphaned_replica_reader.h"
#include "ingest/title_operations.h"
#include "media/tracks/track_interleaver.h"

namespace stripecast {

struct StoredUnit {
  TrackUnit position;  // Its `track` is an index in the reader's parts.
  Buffer data;
};

// Reads the units of some parts of one version, in the order of an export, and up to 40 MiB ahead of its caller. After
// a failure it continues at the same unit, from another replica or with new slot assignments. One call at a time.
class StoredUnitReader {
 public:
  // Returns the present location of the title.
  using Locator = std::function<Task<proto::TitleLocation>()>;

  // `parts` are as in protocol/title_tracks.h. Without `locate`, it tries each replica of `title` only once.
  StoredUnitReader(const TitleContext& context, proto::TitleLocation title, const std::vector<uint32_t>& parts,
                   Locator locate = nullptr);

  // Call it once, first.
  Task<> FetchManifests();
  // Returns the next units, which are verified, or none after the last.
  Task<std::vector<StoredUnit>> ReadBatch();

  // One for each part.
  [[nodiscard]] const std::vector<Manifest>& manifests() const { return manifests_; }

 private:
  struct Part {
    uint32_t index = 0;
    int next_replica = 0;  // An index in `title_.replicas`.
    std::unique_ptr<std::variant<ReplicaReader, OrphanedReplicaReader>> reader;
  };

  struct PendingBatch {
    size_t length = 0;
    Task<std::vector<StoredUnit>> units;
  };

  // Returns false if `part` has no further replica.
  bool OpenNextReplica(Part& part);
  // Chooses another replica for `part`, whose read has failed with `error`. Fails when there is none to try.
  Task<> RecoverFromError(Part& part, Error error);
  Task<Manifest> FetchManifest(Part& part);
  void StartReads();
  Task<std::vector<StoredUnit>> ReadUnits(std::span<const TrackUnit> positions, size_t length);

  const TitleContext& context_;
  proto::TitleLocation title_;
  Locator locate_;
  std::vector<Part> parts_;
  std::vector<Manifest> manifests_;
  std::vector<TrackUnit> order_;
  // Both are counts of `order_`.
  size_t returned_count_ = 0;
  size_t requested_count_ = 0;
  size_t max_read_bytes_;
  size_t failed_part_ = 0;  // An index in `parts_`.
  int failed_round_count_ = 0;
  std::deque<PendingBatch> batches_;
};

// Returns a Locator for the current version of the title `name`. `context` must outlive it.
StoredUnitReader::Locator MakeLocator(const TitleContext& context, std::string name);

// Returns the manifests of `parts`, which are fetched concurrently.
Task<std::vector<Manifest>> FetchManifests(const TitleContext& context, const proto::TitleLocation& title,
                                           std::vector<uint32_t> parts, StoredUnitReader::Locator locate = nullptr);

// Returns a phrase for messages, such as "rendition 1" or "track 00c0ffee00c0ffee".
std::string DescribePart(const proto::TitleInfo& title, uint32_t part);

}  // namespace stripecast
