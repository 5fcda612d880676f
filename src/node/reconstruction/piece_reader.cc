#include "node/reconstruction/piece_reader.h"

#include "erasure/piece_info.h"
#include "node/storage/partial_replica.h"

namespace stripecast {

PieceReader::PieceReader(const NodeContext& context, ReplicaStore& store, DiskScheduler& disk_scheduler)
    : loop_(context.runtime.loop),
      store_(store),
      disk_scheduler_(disk_scheduler),
      cache_capacity_(context.options.cache_mib * 0x1p20),
      cached_bytes_(GetGauge(context.runtime.metrics, "unit_cache_bytes", "The size of the unit cache.")),
      cache_hits_(GetCounter(context.runtime.metrics, "unit_cache_hits_total", "Reads served by the unit cache.")),
      read_failures_(GetCounter(context.runtime.metrics, "piece_read_failures_total",
                                "Pieces that were unreadable or failed their checksum.")) {}

DiskScheduler::OperationId PieceReader::Read(const Request& request, const Lifetime& owner,
                                             Completion<ChecksummedBuffer> done) {
  const ReplicaLayout& replica = *request.replica;
  done = owner.Bind(std::move(done));
  auto location = store_.LocatePiece(replica, request.piece);
  if (!location) {
    if (PartialReplica* partial = store_.FindPartialReplica(replica, request.piece))
      return ReadPartialReplica(request, *partial, std::move(done));
    PostResult(loop_, std::move(done), MakeError(ErrorCode::kDataLoss, "{}", location.error().message));
    return 0;
  }

  // A hit may evict the entry, which idle work must not take from a viewer.
  const auto cached = cache_index_.find({replica.id, request.piece});
  if (cached != cache_index_.end() && !request.is_file_only && request.priority.work_class != WorkClass::kIdle) {
    cache_hits_.Increment();
    PostResult(loop_, std::move(done), cached->second->second);
    if (!request.is_needed_again) RemoveFromCache(cached->second);
    return 0;
  }
  return disk_scheduler_.Read({.path = std::move(location->path),
                               .offset = location->offset,
                               .length = GetPieceLength(replica.manifest, replica.map, request.piece),
                               .priority = request.priority},
                              [this, request, done = std::move(done)](Result<DiskRead> read) mutable {
                                auto data = VerifyRead(request, std::move(read));
                                if (data || request.is_file_only || !store_.HasFormerHolder())
                                  return done(std::move(data));
                                fallbacks_.AddTask(ReadFromFormerHolders(request, data.error(), std::move(done)));
                              });
}

DiskScheduler::OperationId PieceReader::ReadPartialReplica(const Request& request, PartialReplica& partial,
                                                           Completion<ChecksummedBuffer> done) {
  const ReplicaLayout& replica = *request.replica;
  const Checksum checksum = GetPieceChecksum(replica.manifest, replica.map, request.piece);
  auto location = partial.LocatePiece(request.piece);
  if (!location) {
    partial.ReadThrough(request.piece, request.priority,
                        [checksum, done = std::move(done)](Result<Buffer> bytes) mutable {
                          if (!bytes) return done(ForwardError(bytes));
                          done(ChecksummedBuffer{std::move(*bytes), checksum});
                        });
    return 0;
  }
  auto on_read = [this, request, checksum, done = std::move(done)](Result<DiskRead> read) mutable {
    if (read && read->data.checksum == checksum) return done(std::move(read->data));
    // The piece is damaged, or the copy has completed and its file has another name.
    if (PartialReplica* current = store_.FindPartialReplica(*request.replica, request.piece))
      current->DiscardPiece(request.piece);
    Read(request, lifetime_, std::move(done));
  };
  return disk_scheduler_.Read({.path = std::move(location->path),
                               .offset = location->offset,
                               .length = GetPieceLength(replica.manifest, replica.map, request.piece),
                               .priority = request.priority},
                              std::move(on_read));
}

Result<ChecksummedBuffer> PieceReader::VerifyRead(const Request& request, Result<DiskRead> read) {
  const ReplicaLayout& replica = *request.replica;
  if (!read || read->data.checksum != GetPieceChecksum(replica.manifest, replica.map, request.piece)) {
    read_failures_.Increment();
    if (!read && !IndicatesDamage(read.error())) return ForwardError(read);
    store_.ReportDamage(replica.id, request.piece);
    return MakeError(ErrorCode::kDataLoss, "cannot read {} {} of replica {}: {}",
                     request.piece.is_parity() ? "a parity of stripe" : "unit", request.piece.index,
                     FormatId(replica.id), read ? "checksum mismatch" : read.error().message);
  }
  if (request.is_needed_again && !read->was_cached) AddToCache({replica.id, request.piece}, read->data);
  return std::move(read->data);
}

Task<> PieceReader::ReadFromFormerHolders(Request request, Error local_error, Completion<ChecksummedBuffer> done) {
  auto bytes = co_await store_.ReadFromFormerHolders(request.replica, request.piece, nullptr);
  Result<ChecksummedBuffer> data = std::unexpected(std::move(local_error));
  const ReplicaLayout& replica = *request.replica;
  if (bytes) data = ChecksummedBuffer{*bytes, GetPieceChecksum(replica.manifest, replica.map, request.piece)};
  PostResult(loop_, std::move(done), std::move(data));
  co_return {};
}

void PieceReader::AddToCache(const CacheKey& key, const ChecksummedBuffer& data) {
  if (cache_index_.contains(key)) return;
  cache_index_[key] = cache_entries_.emplace(cache_entries_.end(), key, data);
  cached_bytes_.Increment(static_cast<double>(data.buffer.size()));
  while (cached_bytes_.Value() > cache_capacity_) RemoveFromCache(cache_entries_.begin());
}

void PieceReader::RemoveFromCache(CacheEntries::iterator entry) {
  cached_bytes_.Decrement(static_cast<double>(entry->second.buffer.size()));
  cache_index_.erase(entry->first);
  cache_entries_.erase(entry);
}

}  // namespace stripecast
