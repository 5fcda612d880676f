#include "node/position/position_store.h"

#include <ranges>
#include <set>

namespace stripecast {
namespace {

constexpr Duration kArchiveInterval = 1s;
// A new owner recovers reservations from memory only, so these outlast a long outage of the head-ends, and any ticket.
constexpr Duration kReservationResidency = 24h;
constexpr int kPageRecordCount = 1000;

auto GetBucketRange(const PositionLog::EntryMap& entries, uint32_t bucket) {
  const bool is_last = bucket + 1 == PositionArchive::kBucketCount;
  return std::ranges::subrange(entries.lower_bound(PositionArchive::GetFirstId(bucket)),
                               is_last ? entries.end() : entries.lower_bound(PositionArchive::GetFirstId(bucket + 1)));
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
      archive_timer_(loop.CreateTimer([this] { ArchiveNextBucket(); })),
      next_bucket_(static_cast<uint32_t>(loop.GenerateRandom())) {}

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
  BucketMap buckets;
  for (const StreamId id : ids) {
    const PositionLog::EntryHandle entry = log_.FindEntry(id);
    if (entry) *page->add_records() = entry->record;
    // What an owner has written includes all earlier state.
    if (entry && entry->record.viewer_epoch() != 0) continue;
    if (!archive_.HasBucket(PositionArchive::GetBucket(id))) continue;
    archived_ids.insert(id);
    buckets.try_emplace(PositionArchive::GetBucket(id));
  }
  auto add_records = [page, archived_ids = std::move(archived_ids)](const StreamRecordMap& records) {
    for (const auto& [id, record] : records) {
      if (archived_ids.contains(id)) *page->add_records() = record;
    }
  };
  MergeBuckets(std::move(buckets), std::move(add_records), CompleteWithPage(page, std::move(done)));
}

void PositionStore::ScanRecords(uint32_t cursor, Duration max_age, Completion<proto::StreamPage> done) {
  const auto page = std::make_shared<proto::StreamPage>();
  BucketMap buckets;
  for (; cursor < PositionArchive::kBucketCount && buckets.empty() && page->records_size() < kPageRecordCount;
       ++cursor) {
    for (const auto& [id, entry] : GetBucketRange(log_.entries(), cursor)) *page->add_records() = entry->record;
    if (max_age >= kResidency && archive_.HasBucket(cursor)) buckets.try_emplace(cursor);
  }
  page->set_next_cursor(cursor < PositionArchive::kBucketCount ? cursor : 0);
  auto add_records = [page, oldest_time = loop_.GetWallTime() - max_age](const StreamRecordMap& records) {
    for (const auto& [id, record] : records) {
      if (GetUpdateTime(record) >= oldest_time) *page->add_records() = record;
    }
  };
  MergeBuckets(std::move(buckets), std::move(add_records), CompleteWithPage(page, std::move(done)));
}

void PositionStore::ImportRecords(const proto::StreamPage& page, Completion<> done) {
  BucketMap buckets;
  for (const proto::StreamRecord& record : page.records()) {
    const StreamId id = GetStreamId(record);
    if (log_.entries().contains(id) || loop_.GetWallTime() - GetUpdateTime(record) < kResidency) {
      log_.MergeRecord(record);
    } else {
      MergeStreamRecord(record, buckets[PositionArchive::GetBucket(id)][id]);
    }
  }
  MergeBuckets(std::move(buckets), [](const StreamRecordMap&) {}, std::move(done));
}

void PositionStore::MergeBuckets(BucketMap buckets, Callback<const StreamRecordMap&> on_bucket, Completion<> done) {
  if (buckets.empty()) return PostResult(loop_, Completion<>(lifetime_.Bind(std::move(done))), Result<>());
  auto bucket = buckets.extract(buckets.begin());
  archive_.MergeBucket(bucket.key(), std::move(bucket.mapped()),
                       [this, buckets = std::move(buckets), on_bucket = std::move(on_bucket),
                        done = std::move(done)](const Result<StreamRecordMap>& records) mutable {
                         if (!records) return done(ForwardError(records));
                         on_bucket(*records);
                         MergeBuckets(std::move(buckets), std::move(on_bucket), std::move(done));
                       });
}

void PositionStore::ArchiveNextBucket() {
  const uint32_t bucket = next_bucket_++ % PositionArchive::kBucketCount;
  StreamRecordMap idle_records;
  for (const auto& [id, entry] : GetBucketRange(log_.entries(), bucket)) {
    const proto::StreamRecord& record = entry->record;
    const Duration residency = HasReservation(record, record.ticket().group()) ? kReservationResidency : kResidency;
    if (loop_.GetWallTime() - GetUpdateTime(record) >= residency) idle_records.emplace(id, record);
  }
  archive_.MergeBucket(bucket, idle_records, [this, idle_records](const Result<StreamRecordMap>& merged) mutable {
    archive_timer_->StartAfter(kArchiveInterval);
    if (!merged) return;
    for (auto& [id, archived_record] : idle_records) {
      const bool has_changed = MergeStreamRecord(log_.entries().at(id)->record, archived_record);
      if (!has_changed) log_.EraseRecord(id);
    }
  });
}

}  // namespace stripecast
