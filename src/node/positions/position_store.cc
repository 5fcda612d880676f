#include "node/positions/position_store.h"

#include <spdlog/spdlog.h>

#include <ranges>
#include <set>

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
constexpr int kPageRecordCount = 1000;
// Few enough for a request's timeout, even if each needs a seek.
constexpr size_t kPageFileCount = 32;

// Returns the entries that belong in the recent file of `bucket`.
auto GetRecentFileRange(const PositionLog::EntryMap& entries, uint32_t bucket) {
  const uint32_t first_bucket = bucket - (bucket % PositionArchive::kBucketsPerRecentFile);
  const uint32_t end_bucket = first_bucket + PositionArchive::kBucketsPerRecentFile;
  const bool is_last = end_bucket == PositionArchive::kBucketCount;
  return std::ranges::subrange(entries.lower_bound(PositionArchive::GetFirstId(first_bucket)),
                               is_last ? entries.end() : entries.lower_bound(PositionArchive::GetFirstId(end_bucket)));
}

// The keys that one page of an EntryQuery covers. A cursor is the high 32 bits of a key. The page's sources, memory and
// files, each offer their matches in ascending order, and the range ends early if one has too many.
class PageRange {
 public:
  static constexpr int kBucketShift = 32 - PositionArchive::kBucketBitCount;

  PageRange(uint32_t begin, uint32_t end_bucket) : begin_(begin), end_(uint64_t{end_bucket} << kBucketShift) {}

  [[nodiscard]] StreamId GetFirstId() const { return StreamId{begin_ << 32}; }
  [[nodiscard]] uint64_t end() const { return end_; }
  [[nodiscard]] bool Contains(StreamId id) const { return GetCursor(id) >= begin_ && GetCursor(id) < end_; }
  void CountMatch(StreamId id) {
    match_count_ = id <= std::exchange(last_id_, id) ? 1 : match_count_ + 1;
    if (match_count_ >= kPageRecordCount) end_ = GetCursor(id) + 1;
  }

 private:
  static uint64_t GetCursor(StreamId id) { return std::to_underlying(id) >> 32; }

  uint64_t begin_;
  uint64_t end_;
  StreamId last_id_{};
  int match_count_ = 0;
};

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
      if (recovered && archive_.CountFiles() < log_.archive_file_count()) {
        spdlog::error("{} files of {} are missing; peers will supply their records",
                      log_.archive_file_count() - archive_.CountFiles(), kPositionDirectory);
        on_data_loss_();
      }
      if (recovered) log_.SetArchiveFileCount(archive_.CountFiles());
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
    const bool needs_recent_file = archive_.MayHaveRecentRecord(id);
    // A ticket that an owner has written includes all state that is old enough for a bucket.
    const bool needs_bucket = !(entry && entry->record.viewer_epoch() != 0 && IsReserved(entry->record)) &&
                              (needs_recent_file || archive_.HasFile(PositionArchive::GetBucketFile(bucket)));
    if (needs_recent_file) files.insert(PositionArchive::GetRecentFile(bucket));
    if (needs_bucket) files.insert(PositionArchive::GetBucketFile(bucket));
    if (needs_recent_file || needs_bucket) archived_ids->insert(id);
  }
  const auto is_requested = [archived_ids](const EncodedRecord& record) { return archived_ids->contains(record.id); };
  if (!marks_hidden_records) return ReadFiles(std::move(files), is_requested, std::move(page), std::move(done));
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
  ReadFiles(std::move(files), is_requested, std::move(page), std::move(add_marks), /*includes_hidden_records=*/true);
}

bool PositionStore::MayHaveArchivedCopy(const proto::StreamRecord& copy) const {
  proto::EntryQuery query;
  query.set_stream_id(copy.shard_entry().stream_id());
  const SearchKeys keys = ListSearchKeys(query);
  const uint32_t bucket = PositionArchive::GetBucket(GetStreamId(copy));
  return archive_.MayHaveMatch(PositionArchive::GetRecentFile(bucket), keys) ||
         archive_.MayHaveMatch(PositionArchive::GetBucketFile(bucket), keys);
}

// A cursor is a bucket. The first bucket of a recent file also stands for that file and for its range in memory.
void PositionStore::ScanRecords(uint32_t cursor, Duration max_age, Completion<proto::StreamPage> done,
                                std::vector<uint32_t> shards) {
  proto::StreamPage page;
  FileSet files;
  const WallTime oldest_time = loop_.GetWallTime() - max_age;
  const auto add_file = [&](PositionArchive::FileId file) {
    return archive_.MayHaveUpdateSince(file, oldest_time) && files.insert(file).second;
  };
  for (bool has_bucket = false; cursor < PositionArchive::kBucketCount && !has_bucket; ++cursor) {
    if (cursor % PositionArchive::kBucketsPerRecentFile == 0) {
      if (!files.empty() || page.records_size() >= kPageRecordCount) break;
      for (const auto& [id, entry] : GetRecentFileRange(log_.entries(), cursor)) {
        const proto::StreamRecord& record = entry->record;
        if (shards.empty() ||
            (record.has_shard_entry() && std::ranges::binary_search(shards, record.shard_entry().shard()))) {
          *page.add_records() = record;
        }
      }
      add_file(PositionArchive::GetRecentFile(cursor));
    }
    has_bucket = max_age >= kMinBucketAge && add_file(PositionArchive::GetBucketFile(cursor));
  }
  page.set_next_cursor(cursor < PositionArchive::kBucketCount ? cursor : 0);
  const auto is_selected = [oldest_time, shards = std::move(shards)](const EncodedRecord& record) {
    return record.update_time >= oldest_time &&
           (shards.empty() || (record.copied_stream_id != 0 && std::ranges::binary_search(shards, record.shard)));
  };
  ReadFiles(std::move(files), is_selected, std::move(page), std::move(done));
}

// A cursor is a bucket.
void PositionStore::FindRecords(const proto::FindStreams& request, Completion<proto::StreamPage> done) {
  if (!request.stream_ids().empty()) {
    std::vector<StreamId> ids;
    for (const uint64_t id : request.stream_ids()) ids.push_back(StreamId{id});
    return ReadRecords(ids, std::move(done));
  }
  proto::StreamPage page;
  const PositionLog::EntryMap& entries = log_.entries();
  uint32_t bucket = request.cursor();
  for (auto next = entries.lower_bound(PositionArchive::GetFirstId(bucket)); next != entries.end(); ++next) {
    const uint32_t previous_bucket = std::exchange(bucket, PositionArchive::GetBucket(next->first));
    if (bucket != previous_bucket && page.records_size() >= kPageRecordCount) {
      page.set_next_cursor(bucket);
      break;
    }
    const proto::StreamRecord& record = next->second->record;
    if ((request.matches_revocations() && IsLinkRevocation(record)) ||
        (request.matches_reservations() && IsReserved(record)) ||
        (request.matches_missing_copies() && group_ && NeedsFinalCopy(record, *group_)) ||
        (request.matches_limited_reservations() && record.viewer().max_streams() != 0 && IsReserved(record))) {
      *page.add_records() = record;
    }
  }
  ReadFiles({}, nullptr, std::move(page), std::move(done));
}

void PositionStore::FindEntries(const proto::EntryQuery& query, uint32_t cursor, Completion<proto::StreamPage> done) {
  const uint32_t query_end = query.has_bucket() ? query.bucket() + 1 : PositionArchive::kBucketCount;
  const uint32_t begin = std::max(cursor, query.bucket() << PageRange::kBucketShift);
  const SearchKeys keys = ListSearchKeys(query);
  uint32_t end_bucket = query_end;
  FileSet files;
  if (query.includes_archive()) {
    // A page has one recent file, whose read is queued at once. A record that is missing from its bucket's index now
    // cannot leave that file before the read.
    const auto add_file = [&](PositionArchive::FileId file) {
      if (archive_.MayHaveMatch(file, keys)) files.insert(file);
    };
    end_bucket = begin >> PageRange::kBucketShift;
    add_file(PositionArchive::GetRecentFile(end_bucket));
    do {
      add_file(PositionArchive::GetBucketFile(end_bucket++));
    } while (end_bucket < query_end && end_bucket % PositionArchive::kBucketsPerRecentFile != 0 &&
             files.size() < kPageFileCount);
  }
  const auto range = std::make_shared<PageRange>(begin, end_bucket);
  const auto is_match = [range, query](const EncodedRecord& record) {
    if (!range->Contains(record.id) || !MatchesQuery(record, query)) return false;
    range->CountMatch(record.id);
    return true;
  };
  proto::StreamPage page;
  const PositionLog::SearchIndex& index = log_.search_index();
  std::set<StreamId> visited_ids;  // An entry may have several of the keys.
  for (const uint32_t key : keys) {
    for (auto next = index.lower_bound({key, range->GetFirstId()});
         next != index.end() && next->first == key && range->Contains(next->second); ++next) {
      if (!visited_ids.insert(next->second).second) continue;
      const PositionLog::EntryHandle entry = log_.FindEntry(next->second);
      if (entry && is_match(GetSearchFields(entry->record))) *page.add_records() = entry->record;
    }
  }
  auto set_cursor = [range, query_end, done = std::move(done)](Result<proto::StreamPage> found) mutable {
    if (found && range->end() >> PageRange::kBucketShift < query_end) found->set_next_cursor(range->end());
    done(std::move(found));
  };
  ReadFiles(std::move(files), is_match, std::move(page), std::move(set_cursor), /*includes_hidden_records=*/true,
            query.link_id() == 0 && query.stream_id() == 0 ? query.account() : "");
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
    const bool fits_log = is_disk_full_ && (is_recent || log_.entries().size() < kPageRecordCount);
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

void PositionStore::ReadFiles(FileSet files, PositionArchive::RecordFilter filter, proto::StreamPage page,
                              Completion<proto::StreamPage> done, bool includes_hidden_records,
                              const std::string& account) {
  if (files.empty()) {
    return PostResult(loop_, Completion<proto::StreamPage>(lifetime_.Bind(std::move(done))),
                      Result<proto::StreamPage>(std::move(page)));
  }
  const PositionArchive::FileId file = files.extract(files.begin()).value();
  archive_.ReadFile(file, filter, account,
                    [this, files = std::move(files), filter, account, includes_hidden_records, page = std::move(page),
                     done = std::move(done)](const Result<StreamRecordMap>& records) mutable {
                      if (!records) return done(ForwardError(records));
                      for (const auto& [id, record] : *records) {
                        const bool is_hidden = GetAge(record) > kPositionRetention;
                        if (is_hidden && !includes_hidden_records) continue;
                        (*page.add_records() = record).set_may_be_stale(is_hidden);
                      }
                      ReadFiles(std::move(files), std::move(filter), std::move(page), std::move(done),
                                includes_hidden_records, account);
                    });
}

void PositionStore::UpdateFile(PositionArchive::FileId file, PositionArchive::Update update,
                               PositionArchive::FileCompletion done) {
  archive_.UpdateFile(file, std::move(update),
                      [this, done = std::move(done)](const Result<StreamRecordMap>& records) mutable {
                        log_.SetArchiveFileCount(archive_.CountFiles());
                        done(records);
                      });
}

void PositionStore::MergeFiles(FileMap files, Completion<> done) {
  if (files.empty()) return PostResult(loop_, Completion<>(lifetime_.Bind(std::move(done))), Result<>());
  auto file = files.extract(files.begin());
  UpdateFile(file.key(), {.merged_records = std::move(file.mapped())},
             [this, files = std::move(files), done = std::move(done)](const Result<StreamRecordMap>& records) mutable {
               if (!records) return done(ForwardError(records));
               MergeFiles(std::move(files), std::move(done));
             });
}

void PositionStore::ArchiveIdleRecords() {
  const uint32_t step = archive_step_++ % PositionArchive::kBucketCount;
  const uint32_t bucket = (step % PositionArchive::kRecentFileCount * PositionArchive::kBucketsPerRecentFile) +
                          (step / PositionArchive::kRecentFileCount);
  PositionArchive::Update update;
  for (const auto& [id, entry] : GetRecentFileRange(log_.entries(), bucket)) {
    if (IsIdle(entry->record)) update.merged_records.emplace(id, entry->record);
  }
  for (const auto& [id, record] : update.merged_records) {
    if (HasExpired(record)) log_.EraseRecord(id);
  }
  auto on_updated = [this, bucket,
                     has_writes = !update.merged_records.empty()](const Result<StreamRecordMap>& records) {
    if (records && has_writes) is_disk_full_ = false;
    if (!records) return archive_timer_->StartAfter(kArchiveInterval);
    StreamRecordMap old_records;
    for (const auto& [id, record] : *records) {
      if (log_.entries().contains(id)) {
        // The merge into the log ends a reservation that a delayed write or an import has restored.
        proto::StreamRecord merged_record = record;
        const bool has_changed = MergeStreamRecord(log_.MergeRecord(record)->record, merged_record);
        if (!has_changed && IsIdle(record)) log_.EraseRecord(id);
      } else if (PositionArchive::GetBucket(id) == bucket && GetAge(record) >= kMinBucketAge) {
        old_records.emplace(id, record);
      }
    }
    MoveToBucket(bucket, old_records);
  };
  UpdateFile(PositionArchive::GetRecentFile(bucket), std::move(update), std::move(on_updated));
}

// Without `records`, it still drops the bucket's expired ones.
void PositionStore::MoveToBucket(uint32_t bucket, const StreamRecordMap& records) {
  auto on_merged = [this, bucket, records](const Result<StreamRecordMap>& merged) {
    archive_timer_->StartAfter(kArchiveInterval);
    if (!merged || records.empty()) return;
    UpdateFile(PositionArchive::GetRecentFile(bucket), {.removed_records = records}, [](const auto&) {});
  };
  UpdateFile(PositionArchive::GetBucketFile(bucket), {.merged_records = records}, std::move(on_merged));
}

}  // namespace stripecast
