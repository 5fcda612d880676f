#include "node/position/position_store.h"

#include <ranges>
#include <set>

namespace stripecast {
namespace {

// Each step visits one recent file and one of its buckets.
constexpr Duration kArchiveInterval = 4s;
// A residency is the least time for which a record stays in memory after its last update.
constexpr Duration kEndedResidency = 10s;
// A fence in memory rejects a ticket before any byte is sent, and an archived one only after a disk read.
constexpr Duration kRevokedResidency = 1h;
// A new owner recovers reservations from memory only, so these outlast a long outage of the head-ends, and any ticket.
constexpr Duration kReservationResidency = 24h;
// Bucket files have no younger record, so the catch-up after a short outage reads none of them.
constexpr Duration kMinBucketAge = 1h;
constexpr int kPageRecordCount = 1000;

// Returns the entries that belong in the recent file of `bucket`.
auto GetRecentFileRange(const PositionLog::EntryMap& entries, uint32_t bucket) {
  const uint32_t first_bucket = bucket - (bucket % PositionArchive::kBucketsPerRecentFile);
  const uint32_t end_bucket = first_bucket + PositionArchive::kBucketsPerRecentFile;
  const bool is_last = end_bucket == PositionArchive::kBucketCount;
  return std::ranges::subrange(entries.lower_bound(PositionArchive::GetFirstId(first_bucket)),
                               is_last ? entries.end() : entries.lower_bound(PositionArchive::GetFirstId(end_bucket)));
}

Completion<> CompleteWithPage(std::shared_ptr<proto::StreamPage> page, Completion<proto::StreamPage> done) {
  return [page = std::move(page), done = std::move(done)](const Result<>& result) mutable {
    if (!result) return done(ForwardError(result));
    done(std::move(*page));
  };
}

}  // namespace

PositionStore::PositionStore(EventLoop& loop, Disk& disk, Callback<> on_data_loss)
    : loop_(loop),
      log_(loop, disk),
      archive_(loop, disk, std::move(on_data_loss)),
      archive_timer_(loop.CreateTimer([this] { ArchiveIdleRecords(); })),
      archive_step_(static_cast<uint32_t>(loop.GenerateRandom())) {}

void PositionStore::Open(Completion<> done) {
  archive_.Open([this, done = std::move(done)](Result<> opened) mutable {
    if (!opened) return done(std::move(opened));
    log_.Recover([this, done = std::move(done)](Result<> recovered) mutable {
      archive_timer_->StartAfter(kArchiveInterval);
      done(std::move(recovered));
    });
  });
}

void PositionStore::ReadRecords(const std::vector<StreamId>& ids, Completion<proto::StreamPage> done) {
  const auto page = std::make_shared<proto::StreamPage>();
  std::set<StreamId> archived_ids;
  FileMap files;
  for (const StreamId id : ids) {
    const PositionLog::EntryHandle entry = log_.FindEntry(id);
    if (entry) *page->add_records() = entry->record;
    const uint32_t bucket = PositionArchive::GetBucket(id);
    // A delayed write or an import can put an earlier state in memory than the recent file has.
    const bool needs_recent_file = archive_.MayHaveRecentRecord(id);
    // A ticket that an owner has written includes all state that is old enough for a bucket.
    const bool needs_bucket = !(entry && entry->record.viewer_epoch() != 0 && IsReserved(entry->record)) &&
                              (needs_recent_file || archive_.HasFile(PositionArchive::GetBucketFile(bucket)));
    if (needs_recent_file) files.try_emplace(PositionArchive::GetRecentFile(bucket));
    if (needs_bucket) files.try_emplace(PositionArchive::GetBucketFile(bucket));
    if (needs_recent_file || needs_bucket) archived_ids.insert(id);
  }
  auto add_records = [page, archived_ids = std::move(archived_ids)](const StreamRecordMap& records) {
    for (const StreamId id : archived_ids) {
      if (const auto entry = records.find(id); entry != records.end()) *page->add_records() = entry->second;
    }
  };
  MergeFiles(std::move(files), std::move(add_records), CompleteWithPage(page, std::move(done)));
}

// A cursor is a bucket. The first bucket of a recent file also stands for that file and for its range in memory.
void PositionStore::ScanRecords(uint32_t cursor, Duration max_age, Completion<proto::StreamPage> done) {
  const auto page = std::make_shared<proto::StreamPage>();
  FileMap files;
  const auto add_file = [&](PositionArchive::FileId file) {
    return archive_.HasFile(file) && files.try_emplace(file).second;
  };
  for (bool has_bucket = false; cursor < PositionArchive::kBucketCount && !has_bucket; ++cursor) {
    if (cursor % PositionArchive::kBucketsPerRecentFile == 0) {
      if (!files.empty() || page->records_size() >= kPageRecordCount) break;
      for (const auto& [id, entry] : GetRecentFileRange(log_.entries(), cursor)) *page->add_records() = entry->record;
      add_file(PositionArchive::GetRecentFile(cursor));
    }
    has_bucket = max_age >= kMinBucketAge && add_file(PositionArchive::GetBucketFile(cursor));
  }
  page->set_next_cursor(cursor < PositionArchive::kBucketCount ? cursor : 0);
  auto add_records = [page, oldest_time = loop_.GetWallTime() - max_age](const StreamRecordMap& records) {
    for (const auto& [id, record] : records) {
      if (GetUpdateTime(record) >= oldest_time) *page->add_records() = record;
    }
  };
  MergeFiles(std::move(files), std::move(add_records), CompleteWithPage(page, std::move(done)));
}

void PositionStore::FindRecords(const proto::FindStreams& request, Completion<proto::StreamPage> done) {
  const auto page = std::make_shared<proto::StreamPage>();
  const auto add_match = [page, request](const proto::StreamRecord& record) {
    const std::string& account = record.ticket().account();
    const auto& hashes = request.account_hashes();
    if ((!request.account().empty() && account == request.account()) ||
        (!hashes.empty() && std::ranges::binary_search(hashes, HashAccount(account))) ||
        (request.link_id() != 0 && record.ticket().link_id() == request.link_id())) {
      *page->add_records() = record;
    }
  };
  for (const auto& [id, entry] : log_.entries()) add_match(entry->record);
  FileMap files;
  constexpr uint32_t kFileCount = PositionArchive::kRecentFileCount + PositionArchive::kBucketCount;
  for (uint32_t index = 0; request.includes_archive() && index < kFileCount; ++index) {
    const PositionArchive::FileId file{index};
    if (archive_.MayHaveMatch(file, request)) files.try_emplace(file);
  }
  auto add_matches = [add_match](const StreamRecordMap& records) {
    std::ranges::for_each(records | std::views::values, add_match);
  };
  MergeFiles(std::move(files), std::move(add_matches), CompleteWithPage(page, std::move(done)));
}

void PositionStore::ImportRecords(const proto::StreamPage& page, Completion<> done) {
  FileMap files;
  for (const proto::StreamRecord& record : page.records()) {
    const StreamId id = GetStreamId(record);
    const uint32_t bucket = PositionArchive::GetBucket(id);
    const bool is_recent = GetAge(record) < kMinBucketAge;
    if (log_.entries().contains(id) || IsLinkRevocation(record) || (is_recent && (is_disk_full_ || !IsIdle(record)))) {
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
  MergeFiles(std::move(files), [](const StreamRecordMap&) {}, std::move(finish));
}

Duration PositionStore::GetAge(const proto::StreamRecord& record) const {
  return loop_.GetWallTime() - GetUpdateTime(record);
}

bool PositionStore::IsReserved(const proto::StreamRecord& record) const {
  return HasReservation(record, group_.value_or(record.ticket().group()));
}

bool PositionStore::IsIdle(const proto::StreamRecord& record) const {
  if (IsLinkRevocation(record)) return GetAge(record) > kPositionRetention;
  if (IsReserved(record)) return GetAge(record) >= kReservationResidency;
  return GetAge(record) >= (record.is_revoked() ? kRevokedResidency : kEndedResidency);
}

void PositionStore::MergeFiles(FileMap files, Callback<const StreamRecordMap&> on_file, Completion<> done) {
  if (files.empty()) return PostResult(loop_, Completion<>(lifetime_.Bind(std::move(done))), Result<>());
  auto file = files.extract(files.begin());
  archive_.UpdateFile(file.key(), {.merged_records = std::move(file.mapped())},
                      [this, files = std::move(files), on_file = std::move(on_file),
                       done = std::move(done)](const Result<StreamRecordMap>& records) mutable {
                        if (!records) return done(ForwardError(records));
                        on_file(*records);
                        MergeFiles(std::move(files), std::move(on_file), std::move(done));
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
    if (GetAge(record) > kPositionRetention) log_.EraseRecord(id);
  }
  auto on_updated = [this, bucket](const Result<StreamRecordMap>& records) {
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
  archive_.UpdateFile(PositionArchive::GetRecentFile(bucket), std::move(update), std::move(on_updated));
}

// Without `records`, it still drops the bucket's expired ones.
void PositionStore::MoveToBucket(uint32_t bucket, const StreamRecordMap& records) {
  auto on_merged = [this, bucket, records](const Result<StreamRecordMap>& merged) {
    archive_timer_->StartAfter(kArchiveInterval);
    if (!merged || records.empty()) return;
    archive_.UpdateFile(PositionArchive::GetRecentFile(bucket), {.removed_records = records}, [](const auto&) {});
  };
  archive_.UpdateFile(PositionArchive::GetBucketFile(bucket), {.merged_records = records}, std::move(on_merged));
}

}  // namespace stripecast
