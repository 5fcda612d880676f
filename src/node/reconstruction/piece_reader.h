#pragma once

#include <list>
#include <map>

#include "node/scheduling/disk_scheduler.h"
#include "node/storage/replica_store.h"

namespace stripecast {

// Reads this node's pieces into private memory and verifies them against the checksums taken at ingest. Everything that
// a node sends comes through here. Until a damaged piece is repaired, it is read from a former holder of the slot.
// A piece that a partial replica lacks is read from its source.
//
// A degraded stream needs a surviving unit twice: for a partial XOR, and a few seconds later to play it. The unit cache
// holds it in between, unless the page cache had it anyway. Not thread-safe.
class PieceReader {
 public:
  struct Request {
    ReplicaHandle replica;
    PieceId piece;
    Priority priority;
    bool is_needed_again = false;
    bool is_file_only = false;  // Uses neither the unit cache nor a former holder.
  };

  PieceReader(const NodeContext& context, ReplicaStore& store, DiskScheduler& disk_scheduler);

  // `done` is dropped if `owner` ends first. Fails with kDataLoss if the piece is absent or damaged; any other error
  // may be transient. Returns the id of the disk operation, or 0 if there is none.
  DiskScheduler::OperationId Read(const Request& request, const Lifetime& owner, Completion<ChecksummedBuffer> done);

 private:
  using CacheKey = std::pair<ReplicaId, PieceId>;
  using CacheEntries = std::list<std::pair<CacheKey, ChecksummedBuffer>>;

  DiskScheduler::OperationId ReadPartialReplica(const Request& request, PartialReplica& partial,
                                                Completion<ChecksummedBuffer> done);
  Result<ChecksummedBuffer> VerifyRead(const Request& request, Result<DiskRead> read);
  Task<> ReadFromFormerHolders(Request request, Error local_error, Completion<ChecksummedBuffer> done);
  void AddToCache(const CacheKey& key, const ChecksummedBuffer& data);
  void RemoveFromCache(CacheEntries::iterator entry);

  EventLoop& loop_;
  ReplicaStore& store_;
  DiskScheduler& disk_scheduler_;
  double cache_capacity_;
  CacheEntries cache_entries_;  // Oldest first.
  std::map<CacheKey, CacheEntries::iterator> cache_index_;
  prometheus::Gauge& cached_bytes_;
  prometheus::Counter& cache_hits_;
  prometheus::Counter& read_failures_;
  Lifetime lifetime_;
  TaskGroup fallbacks_;
};

}  // namespace stripecast
