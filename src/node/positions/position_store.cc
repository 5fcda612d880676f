#include "node/positions/position_store.h"

#include <spdlog/spdlog.h>

#include <ranges>
#include <set>

#include "node/positions/page_range.h"

namespace stripecast {
namespace {

// Each step visits one recent file and one of its buckets.
constexpr Duration kArchiveInterval = 4s;
// A residency is the least time for which a record stays in memory after its last update.
constexpr Duration kEndedResidency = 10s;
// A fence in memory rejects a ticket without a disk read.
constexpr Duration kRevokedResidency = 1h;
// A new owner recovers reservations from memory only, and likewise the streams whose final copy is missing, so these
// outlast a long outage of the head-ends, and any ticket.
constexpr Duration kReservationResidency = 24h;
// Bucket files have no younger record, so the catch-up after a short outage reads none of them.
constexpr Duration kMinBucketAge = 1h;
// Few enough for a request's timeout, even if each needs a seek.
constexpr size_t kPageFileCount = 32;
// The bytes of recent files, and of bucket files, from which a page is taken. A scan returns most of their records, and
// a search only a few.
constexpr uint64_t kScannedByteCount = 128 << 10;
constexpr uint64_t kSearchedByteCount = 4 << 20;

// Adds the matching records of `entries` to `page`, until `range` ends.
void AddResidentRecords(const PositionLog::EntryMap& entries, const PositionStore::RecordPredicate& is_match,
                        PageRange& range, proto::StreamPage& page) {
  for (const auto& [id, entry] : range.range().SelectEntries(entries)) {
    if (!range.range().Contains(id)) break;
    if (!is_match(entry->record)) continue;
    *page.add_records() = entry->record;
    range.CountMatch(id, entry->record.ByteSizeLong());
  }
}

// Returns a completion that sets the page's next cursor, once all sources have limited `range`.
Completion<proto::StreamPage> AddNextCursor(std::shared_ptr<const PageRange> range,
                                            Completion<proto::StreamPage> done) {
  return [range = std::move(range), done = std::move(done)](Result<proto::StreamPage> page) mutable {
    if (page) page->set_next_cursor(range->GetNextCursor());
    done(std::move(page));
  };
}

// As PositionArchive::Update::on_part, makes an update drop the expired records of all parts, and split large ones.
void IgnoreRecords(const StreamRecordMap& /*records*/) {}

}  // namespace

PositionStore::PositionStore(EventLoop& loop, Disk& disk, Callback<> on_data_loss)
    : loop_(loop),
      on_data_loss_(std::move(on_data_loss)),
      log_(loop, disk),
      archive_(loop, disk, log_.retention_clock(), [this] { on_data_loss_(); }),
      archive_timer_(loop.CreateTimer([this] { ArchiveIdleRecords(); })),
      archive_step_(static_cast<uint32_t>(loop.GenerateRandom())) {}

void PositionStore::Open(Completion<> done) {
  archive_.Open([this, done = std::move(done)](Result<> opened) mutable {
    if (!opened) return done(std::move(opened));
    log_.Recover([this, done = std::move(done)](Result<> recovered) mutable {
      archive_timer_->StartAfter(kArchiveInterval);
      if (recovered && archive_.CountStoredParts() < log_.archive_file_count()) {
        spdlog::error("{} files of {} are missing; peers will supply their records",
                      log_.archive_file_count() - archive_.CountStoredParts(), kPositionDirectory);
        on_data_loss_();
      }
      if (recovered) log_.SetArchiveFileCount(archive_.CountStoredParts());
      for (const PositionArchive::FileId file : archive_.ListOversizedFiles()) {
        if (recovered) UpdateFile(file, {.on_part = IgnoreRecords}, [](const Result<>&) {});
      }
      done(std::move(recovered));
    });
  });
}

void PositionStore::ReadRecords(const std::vector<StreamId>& ids, Completion<proto::StreamPage> done,
                                bool marks_hidden_records) {
  proto::StreamPage page;
  const auto archived_ids = std::make_shared<std::set<StreamId>>();
  FileSet files;
  for (const StreamId id : ids) {
    const PositionLog::EntryHandle entry = log_.FindEntry(id);
    if (entry) *page.add_records() = entry->record;
    const uint32_t bucket = PositionArchive::GetBucket(id);
    // A delayed write or an import can put an earlier state in memory than the recent file has.
    const bool needs_recent_file = MayHaveRecentRecord(id);
    // A ticket that an owner has written includes all state that is old enough for a bucket.
    const bool needs_bucket = !(entry && entry->record.viewer_epoch() != 0 && IsReserved(entry->record)) &&
                              (needs_recent_file || archive_.MayHaveRecord(PositionArchive::GetBucketFile(bucket), id));
    if (needs_recent_file) files.insert(PositionArchive::GetRecentFile(bucket));
    if (needs_bucket) files.insert(PositionArchive::GetBucketFile(bucket));
    if (needs_recent_file || needs_bucket) archived_ids->insert(id);
  }
  PositionArchive::Query query{
      .needs_part = [archived_ids](const auto& part) { return !part.range.SelectEntries(*archived_ids).empty(); },
      .filter = [archived_ids](const EncodedRecord& record) { return archived_ids->contains(record.id); }};
  if (!marks_hidden_records) return ReadFiles(std::move(files), std::move(query), std::move(page), std::move(done));
  auto add_marks = [done = std::move(done)](const Result<proto::StreamPage>& found) mutable {
    if (!found) return done(found);
    proto::StreamPage marked;
    std::set<StreamId> listed_ids;
    for (const proto::StreamRecord& record : found->records()) {
      if (record.may_be_stale()) continue;
      *marked.add_records() = record;
      listed_ids.insert(GetStreamId(record));
    }
    for (const proto::StreamRecord& record : found->records()) {
      if (!listed_ids.insert(GetStreamId(record)).second) continue;
      proto::StreamRecord& mark = *marked.add_records();
      mark.mutable_ticket()->set_stream_id(record.ticket().stream_id());
      mark.set_may_be_stale(true);
    }
    done(std::move(marked));
  };
  ReadFiles(std::move(files), std::move(query), std::move(page), std::move(add_marks),
            /*includes_hidden_records=*/true);
}

bool PositionStore::MayHaveArchivedCopy(const proto::StreamRecord& copy) const {
  proto::EntryQuery query;
  query.set_stream_id(copy.shard_entry().stream_id());
  const SearchKeys keys = ListSearchKeys(query);
  const uint32_t bucket = PositionArchive::GetBucket(GetStreamId(copy));
  const auto may_have_copy = [&](const PositionArchive::Part& part) {
    return part.range.Contains(GetStreamId(copy)) && part.MayHaveMatch(keys);
  };
  return std::ranges::any_of(archive_.ListParts(PositionArchive::GetRecentFile(bucket)), may_have_copy) ||
         std::ranges::any_of(archive_.ListParts(PositionArchive::GetBucketFile(bucket)), may_have_copy);
}

// A page has one recent file, whose read is queued at once. A record that is missing from its bucket's index now cannot
// leave that file before the read.
PositionStore::FileSet PositionStore::SelectFiles(const PositionArchive::PartFilter& needs_part, bool includes_buckets,
                                                  uint64_t max_byte_count, PageRange& range) const {
  FileSet files;
  const auto add_file = [&](PositionArchive::FileId file, uint64_t& byte_count) {
    for (const PositionArchive::Part& part : archive_.ListParts(file)) {
      if (!part.range.Overlaps(range.range()) || !needs_part(part)) continue;
      files.insert(file);
      range.LimitEnd(
          PositionArchive::GetFileRange(PositionArchive::GetRecentFile(part.range.begin / kCursorsPerBucket)).end);
      byte_count += std::max(part.byte_count, max_byte_count / kPageFileCount);
      if (byte_count >= max_byte_count) range.LimitEnd(part.range.end);
    }
  };
  uint64_t recent_byte_count = 0;
  uint64_t bucket_byte_count = 0;
  const uint32_t first_bucket = range.range().begin / kCursorsPerBucket;
  for (uint32_t bucket = first_bucket; bucket * kCursorsPerBucket < range.range().end; ++bucket) {
    if (bucket == first_bucket || bucket % PositionArchive::kBucketsPerRecentFile == 0)
      add_file(PositionArchive::GetRecentFile(bucket), recent_byte_count);
    if (includes_buckets) add_file(PositionArchive::GetBucketFile(bucket), bucket_byte_count);
  }
  return files;
}

void PositionStore::ScanRecords(uint32_t cursor, Duration max_age, Completion<proto::StreamPage> done,
                                std::vector<uint32_t> shards) {
  const WallTime oldest_time = loop_.GetWallTime() - max_age;
  const auto range = std::make_shared<PageRange>(KeyRange{.begin = cursor});
  const auto needs_part = [range, oldest_time](const PositionArchive::Part& part) {
    return part.range.Overlaps(range->range()) && part.MayHaveUpdateSince(oldest_time);
  };
  FileSet files = SelectFiles(needs_part, max_age >= kMinBucketAge, kScannedByteCount, *range);
  proto::StreamPage page;
  const auto is_in_shards = [&shards](const proto::StreamRecord& record) {
    return shards.empty() ||
           (record.has_shard_entry() && std::ranges::binary_search(shards, record.shard_entry().shard()));
  };
  AddResidentRecords(log_.entries(), is_in_shards, *range, page);
  const auto is_selected = [range, oldest_time, shards = std::move(shards)](const EncodedRecord& record) {
    if (!range->range().Contains(record.id) || record.update_time < oldest_time) return false;
    if (!shards.empty() && (record.copied_stream_id == 0 || !std::ranges::binary_search(shards, record.shard)))
      return false;
    range->CountMatch(record.id, record.bytes.size());
    return true;
  };
  ReadFiles(std::move(files), {needs_part, is_selected}, std::move(page), AddNextCursor(range, std::move(done)));
}

proto::StreamPage PositionStore::FindResidentRecords(uint32_t cursor, const RecordPredicate& is_match) const {
  PageRange range({.begin = cursor});
  proto::StreamPage page;
  AddResidentRecords(log_.entries(), is_match, range, page);
  page.set_next_cursor(range.GetNextCursor());
  return page;
}

void PositionStore::FindRecords(const proto::FindStreams& request, Completion<proto::StreamPage> done) {
  if (!request.stream_ids().empty()) {
    std::vector<StreamId> ids;
    for (const uint64_t id : request.stream_ids()) ids.push_back(StreamId{id});
    return ReadRecords(ids, std::move(done));
  }
  const auto is_match = [&](const proto::StreamRecord& record) {
    return (request.matches_revocations() && IsLinkRevocation(record)) ||
           (request.matches_reservations() && IsReserved(record)) ||
           (request.matches_missing_copies() && group_ && NeedsFinalCopy(record, *group_)) ||
           (request.matches_limited_reservations() && record.viewer().max_streams() != 0 && IsReserved(record));
  };
  ReadFiles({}, {}, FindResidentRecords(request.cursor(), is_match), std::move(done));
}

void PositionStore::FindEntries(const proto::EntryQuery& query, uint32_t cursor, Completion<proto::StreamPage> done) {
  KeyRange query_range = query.has_bucket() ? KeyRange::FromBuckets(query.bucket(), 1) : KeyRange();
  query_range.begin = std::max<KeyCursor>(query_range.begin, cursor);
  const auto range = std::make_shared<PageRange>(query_range);
  const SearchKeys keys = ListSearchKeys(query);
  const auto needs_part = [range, keys](const PositionArchive::Part& part) {
    return part.range.Overlaps(range->range()) && part.MayHaveMatch(keys);
  };
  FileSet files;
  if (query.includes_archive()) files = SelectFiles(needs_part, /*includes_buckets=*/true, kSearchedByteCount, *range);
  const auto is_match = [range, query](const EncodedRecord& record) {
    if (!range->range().Contains(record.id) || !MatchesQuery(record, query)) return false;
    range->CountMatch(record.id, record.bytes.size());
    return true;
  };
  proto::StreamPage page;
  const PositionLog::SearchIndex& index = log_.search_index();
  std::set<StreamId> visited_ids;  // An entry may have several of the keys.
  for (const uint32_t key : keys) {
    for (auto next = index.lower_bound({key, GetFirstKey(query_range.begin)});
         next != index.end() && next->first == key && range->range().Contains(next->second); ++next) {
      if (!visited_ids.insert(next->second).second) continue;
      const PositionLog::EntryHandle entry = log_.FindEntry(next->second);
      if (entry && is_match(GetSearchFields(entry->record))) *page.add_records() = entry->record;
    }
  }
  const bool needs_only_account = query.link_id() == 0 && query.stream_id() == 0;
  ReadFiles(std::move(files), {needs_part, is_match, needs_only_account ? query.account() : ""}, std::move(page),
            AddNextCursor(range, std::move(done)), /*includes_hidden_records=*/true);
}

void PositionStore::ImportRecords(const proto::StreamPage& page, Completion<> done) {
  if (!is_disk_full_) return StoreImportedRecords(page, std::move(done));
  // A record that the store already has, in whichever file, must need no space.
  std::vector<StreamId> ids;
  for (const proto::StreamRecord& record : page.records()) ids.push_back(GetStreamId(record));
  ReadRecords(ids, [this, page, done = std::move(done)](const Result<proto::StreamPage>& stored) mutable {
    if (!stored) return done(ForwardError(stored));
    StreamRecordMap stored_records;
    for (const auto& record : stored->records()) MergeStreamRecord(record, stored_records[GetStreamId(record)]);
    proto::StreamPage changes;
    for (const proto::StreamRecord& record : page.records()) {
      proto::StreamRecord& stored_record = stored_records[GetStreamId(record)];
      // Each node takes the time of a viewer's report from its own clock.
      stored_record.set_update_unix_ms(record.update_unix_ms());
      // Nodes get different reports, so their totals differ by a few seconds without a loss.
      if (record.has_viewing() && stored_record.has_viewing()) *stored_record.mutable_viewing() = record.viewing();
      if (MergeStreamRecord(record, stored_record)) *changes.add_records() = record;
    }
    StoreImportedRecords(changes, std::move(done));
  });
}

void PositionStore::StoreImportedRecords(const proto::StreamPage& page, Completion<> done) {
  FileMap files;
  for (const proto::StreamRecord& record : page.records()) {
    const StreamId id = GetStreamId(record);
    const uint32_t bucket = PositionArchive::GetBucket(id);
    const bool is_recent = GetAge(record) < kMinBucketAge;
    const bool fits_log = is_disk_full_ && (is_recent || log_.entries().size() < PageBudget::kMaxItemCount);
    if (log_.entries().contains(id) || IsLinkRevocation(record) || record.has_shard_map() || fits_log ||
        (is_recent && !IsIdle(record))) {
      log_.MergeRecord(record);
    } else {
      const auto file = is_recent ? PositionArchive::GetRecentFile(bucket) : PositionArchive::GetBucketFile(bucket);
      MergeStreamRecord(record, files[file][id]);
    }
  }
  // The log is preallocated, so it can take the records when the caller retries.
  auto finish = [this, done = std::move(done)](Result<> merged) mutable {
    is_disk_full_ |= !merged && merged.error().code == ErrorCode::kResourceExhausted;
    done(std::move(merged));
  };
  MergeFiles(std::move(files), std::move(finish));
}

Duration PositionStore::GetAge(const proto::StreamRecord& record) const {
  return loop_.GetWallTime() - GetUpdateTime(record);
}

bool PositionStore::HasExpired(const proto::StreamRecord& record) {
  const Duration retention = IsLinkRevocation(record) ? kRevocationRetention : kPositionRetention;
  return log_.retention_clock().ReadTime() - GetUpdateTime(record) > retention;
}

bool PositionStore::IsReserved(const proto::StreamRecord& record) const {
  return HasReservation(record, group_.value_or(record.ticket().group()));
}

bool PositionStore::IsIdle(const proto::StreamRecord& record) {
  if (record.has_shard_map()) return false;
  if (IsLinkRevocation(record)) return HasExpired(record);
  if (IsShardCopy(record)) return GetAge(record) >= (IsFinalCopy(record) ? kEndedResidency : kReservationResidency);
  if (IsReserved(record) || (group_ && NeedsFinalCopy(record, *group_))) return GetAge(record) >= kReservationResidency;
  return GetAge(record) >= (record.is_revoked() ? kRevokedResidency : kEndedResidency);
}

void PositionStore::ReadFiles(FileSet files, PositionArchive::Query query, proto::StreamPage page,
                              Completion<proto::StreamPage> done, bool includes_hidden_records) {
  if (files.empty()) {
    return PostResult(loop_, Completion<proto::StreamPage>(lifetime_.Bind(std::move(done))),
                      Result<proto::StreamPage>(std::move(page)));
  }
  const PositionArchive::FileId file = files.extract(files.begin()).value();
  archive_.ReadFile(file, query,
                    [this, files = std::move(files), query, includes_hidden_records, page = std::move(page),
                     done = std::move(done)](const Result<StreamRecordMap>& records) mutable {
                      if (!records) return done(ForwardError(records));
                      for (const auto& [id, record] : *records) {
                        const bool is_hidden = GetAge(record) > kPositionRetention;
                        if (is_hidden && !includes_hidden_records) continue;
                        (*page.add_records() = record).set_may_be_stale(is_hidden);
                      }
                      ReadFiles(std::move(files), std::move(query), std::move(page), std::move(done),
                                includes_hidden_records);
                    });
}

void PositionStore::UpdateFile(PositionArchive::FileId file, PositionArchive::Update update, Completion<> done) {
  archive_.UpdateFile(file, std::move(update), [this, done = std::move(done)](Result<> updated) mutable {
    log_.SetArchiveFileCount(archive_.CountStoredParts());
    done(std::move(updated));
  });
}

void PositionStore::MergeFiles(FileMap files, Completion<> done) {
  if (files.empty()) return PostResult(loop_, Completion<>(lifetime_.Bind(std::move(done))), Result<>());
  auto file = files.extract(files.begin());
  UpdateFile(file.key(), {.merged_records = std::move(file.mapped())},
             [this, files = std::move(files), done = std::move(done)](const Result<>& updated) mutable {
               if (!updated) return done(updated);
               MergeFiles(std::move(files), std::move(done));
             });
}

void PositionStore::ArchiveIdleRecords() {
  const uint32_t step = archive_step_++ % PositionArchive::kBucketCount;
  const uint32_t bucket = (step % PositionArchive::kRecentFileCount * PositionArchive::kBucketsPerRecentFile) +
                          (step / PositionArchive::kRecentFileCount);
  PositionArchive::Update update;
  const PositionArchive::FileId file = PositionArchive::GetRecentFile(bucket);
  for (const auto& [id, entry] : PositionArchive::GetFileRange(file).SelectEntries(log_.entries())) {
    if (IsIdle(entry->record)) update.merged_records.emplace(id, entry->record);
  }
  for (const auto& [id, record] : update.merged_records) {
    if (HasExpired(record)) log_.EraseRecord(id);
  }
  const auto old_records = std::make_shared<StreamRecordMap>();
  update.on_part = [this, bucket, old_records](const StreamRecordMap& records) {
    for (const auto& [id, record] : records) {
      if (log_.entries().contains(id)) {
        // The merge into the log ends a reservation that a delayed write or an import has restored.
        proto::StreamRecord merged_record = record;
        const bool has_changed = MergeStreamRecord(log_.MergeRecord(record)->record, merged_record);
        if (!has_changed && IsIdle(record)) log_.EraseRecord(id);
      } else if (PositionArchive::GetBucket(id) == bucket && GetAge(record) >= kMinBucketAge) {
        old_records->emplace(id, record);
      }
    }
  };
  auto on_updated = [this, bucket, old_records, has_writes = !update.merged_records.empty()](const Result<>& updated) {
    if (!updated) return archive_timer_->StartAfter(kArchiveInterval);
    if (has_writes) is_disk_full_ = false;
    MoveToBucket(bucket, std::move(*old_records));
  };
  UpdateFile(file, std::move(update), std::move(on_updated));
}

// Without `records`, it still drops the bucket's expired ones.
void PositionStore::MoveToBucket(uint32_t bucket, StreamRecordMap records) {
  auto on_merged = [this, bucket, records](const Result<>& merged) mutable {
    archive_timer_->StartAfter(kArchiveInterval);
    if (!merged || records.empty()) return;
    UpdateFile(PositionArchive::GetRecentFile(bucket), {.removed_records = std::move(records)}, [](const Result<>&) {});
  };
  UpdateFile(PositionArchive::GetBucketFile(bucket), {.merged_records = std::move(records), .on_part = IgnoreRecords},
             std::move(on_merged));
}

}  // namespace stripecast
