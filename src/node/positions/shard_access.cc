#include "node/positions/shard_access.h"

#include "protocol/record_id.h"

namespace stripecast {
namespace {

// Returns whether the writer of `written` must learn of the shard's `stored` copy, which another group or a revocation
// has written.
bool ContradictsCopy(const proto::StreamRecord& stored, const proto::StreamRecord& written) {
  return IsShardCopy(stored) && (stored.ticket().group() != written.ticket().group() ||
                                 stored.ticket().resume_epoch() > written.ticket().resume_epoch() ||
                                 (stored.is_revoked() && !written.is_revoked()));
}

// A group that has been unavailable may copy a stream that has since continued and ended elsewhere.
Task<> LoadArchivedCopies(PositionStore& store, const proto::AccessShards& request) {
  std::vector<StreamId> keys;
  for (const proto::StreamRecord& record : request.records()) {
    if (!IsFinalCopy(record) && !store.log().FindEntry(GetStreamId(record)) && store.MayHaveArchivedCopy(record))
      keys.push_back(GetStreamId(record));
  }
  if (keys.empty()) co_return {};
  const auto read = CallAsync<proto::StreamPage>([&](auto done) { store.ReadRecords(keys, std::move(done)); });
  const auto page = co_await read;
  if (!page) co_return ForwardError(page);
  for (const proto::StreamRecord& record : page->records()) store.log().MergeRecord(record);
  co_return {};
}

// Adds the revocations of the signed URLs that `copies` name to `page`.
void AddUrlRevocations(const PositionLog& log, const proto::StreamPage& copies, proto::StreamPage& page) {
  for (const proto::StreamRecord& copy : copies.records()) {
    for (const uint64_t link_id : {copy.ticket().link_id(), copy.ticket().first_link_id()}) {
      const PositionLog::EntryHandle entry = link_id == 0 ? nullptr : log.FindEntry(GetRevocationId(link_id, ""));
      if (entry) *page.add_records() = entry->record;
    }
  }
}

Task<> ImportRecords(PositionStore& store, proto::AccessShards request) {
  store.log().AddImport(request.map_version());
  proto::StreamPage page;
  page.mutable_records()->Swap(request.mutable_records());
  const Result<> imported = co_await CallAsync(&PositionStore::ImportRecords, store, page);
  if (!imported) co_return imported;
  co_return co_await CallAsync(&PositionLog::Sync, store.log());
}

}  // namespace

Task<proto::StreamPage> AccessShards(PositionStore& store, HintClient& hints, proto::AccessShards request,
                                     proto::StreamPage page) {
  Result<> result;
  if (request.durability() == proto::AccessShards::IMPORTED) {
    result = co_await ImportRecords(store, std::move(request));
    co_return result ? Result<proto::StreamPage>() : ForwardError(result);
  }
  const bool needs_sync = request.durability() == proto::AccessShards::SYNCED;
  if (!needs_sync) result = co_await LoadArchivedCopies(store, request);
  if (!result) co_return ForwardError(result);

  // 1. Read memory and merge, without a suspension in between.
  PositionLog& log = store.log();
  for (const uint64_t id : request.resident_ids()) {
    if (const PositionLog::EntryHandle entry = log.FindEntry(StreamId{id})) *page.add_records() = entry->record;
  }
  if (const auto map = log.FindEntry(kShardMapId); map && map->record.shard_map().version() > request.map_version())
    *page.add_records() = map->record;
  std::optional<Task<proto::StreamPage>> search;
  if (request.has_query())
    search = CallAsync<proto::StreamPage>(&PositionStore::FindEntries, store, request.query(), request.cursor());
  for (const proto::StreamRecord& record : request.records()) {
    const PositionLog::EntryHandle stored = log.FindEntry(GetStreamId(record));
    if (stored && ContradictsCopy(stored->record, record)) *page.add_records() = stored->record;
    log.MergeRecord(record);
    hints.AddRecord(GetStreamId(record), /*is_urgent=*/needs_sync);
  }

  // 2. Wait for the disk.
  if (needs_sync) result = co_await CallAsync(&HintClient::SyncRecords, hints);
  if (!result) co_return ForwardError(result);
  if (!search) co_return page;
  const Task<proto::StreamPage>& pending_search = *search;
  auto found = co_await pending_search;
  if (found && request.includes_url_revocations()) AddUrlRevocations(log, *found, page);
  if (found) found->MergeFrom(page);
  co_return found;
}

}  // namespace stripecast
