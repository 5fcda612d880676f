#include "node/positions/position_log.h"

#include <spdlog/spdlog.h>

#include <bit>

#include "node/positions/entry_query.h"
#include "node/positions/position_frame.h"
#include "node/positions/restore_detection.h"

namespace stripecast {
namespace {

constexpr size_t kMinFileSize = size_t{256} << 10;
// A smaller rise of the start clock's lead waits for the next commit.
constexpr int64_t kMinCommittedLeadRiseUs = 10'000;

std::string GetLogPath(size_t file_index) { return fmt::format("{}/log-{}", kPositionDirectory, file_index); }

}  // namespace

PositionLog::PositionLog(EventLoop& loop, Disk& disk)
    : loop_(loop), disk_(disk), commit_timer_(loop.CreateTimer([this] { StartCommit(); })) {}

void PositionLog::Recover(Completion<> done) { recovery_.AddTask(RecoverAndComplete(std::move(done))); }

Task<> PositionLog::RecoverAndComplete(Completion<> done) {
  const Result<> recovered = co_await RecoverFiles();
  PostResult(loop_, Completion<>(lifetime_.Bind(std::move(done))), recovered);
  co_return {};
}

Task<> PositionLog::RecoverFiles() {
  proto::PositionFrame last_frame;
  std::array<FileStatus, 2> statuses;
  for (size_t file_index = 0; file_index < statuses.size(); ++file_index) {
    const std::string path = GetLogPath(file_index);
    const auto file = co_await CallAsync<Buffer>(&Disk::ReadFile, disk_, path);
    if (file) {
      if (auto replayed = ReplayFile(file_index, file->span(), last_frame); !replayed) co_return replayed;
    } else if (file.error().code == ErrorCode::kNotFound) {
      // The first frame has the identity of both files. A failure shows again in its commit.
      std::ignore = co_await CallAsync(&Disk::Write, disk_, path, 0, Buffer());
    } else if (file.error().code == ErrorCode::kDataLoss) {
      spdlog::warn("{}; peers will supply its records", file.error().message);
    } else {
      co_return ForwardError(file);
    }
    // The previous process may have ended before it had synced its checkpoint, and the next one overwrites the other
    // file. A failure shows again in that commit, or else concerns a file that it supersedes.
    std::ignore = co_await CallAsync(&Disk::SyncFile, disk_, path);
    const auto status = co_await CallAsync<FileStatus>(&Disk::GetFileStatus, disk_, path);
    statuses[file_index] = status.value_or(FileStatus());
  }
  file_identity_ = HashFileIdentities(statuses);
  const bool has_write_time = last_frame.file_identity() != 0 || catch_up_mark_.has_spare_copies();
  if (has_write_time && WasLogRestored(statuses, last_frame)) {
    spdlog::warn("the log in {} was copied or changed after its last commit; peers will supply its later records",
                 kPositionDirectory);
    catch_up_mark_.set_is_restored(true);
  }
  StartCommit();
  co_return {};
}

Result<> PositionLog::ReplayFile(size_t file_index, ByteSpan bytes, proto::PositionFrame& last_frame) {
  file_sizes_[file_index] = bytes.size();
  auto frame = ConsumePositionFrame(bytes);
  if (!frame && frame.error().code != ErrorCode::kDataLoss) return ForwardError(frame);
  if (!frame || frame->checkpoint_number() < checkpoint_number_) return {};
  checkpoint_number_ = frame->checkpoint_number();
  entries_.clear();
  entry_index_.clear();
  search_index_.clear();
  for (; frame && frame->checkpoint_number() == checkpoint_number_; frame = ConsumePositionFrame(bytes)) {
    for (const auto& record : frame->records()) MergeIntoEntry(record, *GetOrCreateEntry(GetStreamId(record)));
    for (const auto& update : frame->updates()) {
      if (const EntryHandle entry = FindEntry(StreamId{update.stream_id()})) ApplyPositionUpdate(update, entry->record);
    }
    catch_up_mark_ = frame->catch_up_mark();
    claim_ = frame->claim();
    if (frame->has_start_epoch_lead_us()) start_epoch_lead_us_ = frame->start_epoch_lead_us();
    import_ids_ = {frame->import_ids().begin(), frame->import_ids().end()};
    archive_file_count_ = frame->archive_file_count();
    max_start_epoch_ = frame->max_start_epoch();
    disk_version_ = frame->disk_version();
    version_ = frame->log_version();
    peer_versions_.clear();
    for (const auto& peer : frame->peer_log_versions()) peer_versions_[peer.holder_key()] = peer.version();
    // Earlier versions deleted records by the wall clock, which the mark shows.
    if (!frame->has_retention_clock()) frame->mutable_retention_clock()->set_unix_ms(catch_up_mark_.unix_ms());
    retention_clock_.RestoreState(frame->retention_clock());
    last_frame = std::move(*frame);
  }
  return {};
}

PositionLog::EntryHandle PositionLog::FindEntry(StreamId id) const {
  const auto entry = entry_index_.find(id);
  return entry == entry_index_.end() ? nullptr : entry->second.lock();
}

const PositionLog::EntryHandle& PositionLog::GetOrCreateEntry(StreamId id) {
  EntryHandle& entry = entries_[id];
  if (!entry) entry_index_[id] = entry = std::make_shared<Entry>();
  return entry;
}

bool PositionLog::MergeIntoEntry(const proto::StreamRecord& record, Entry& entry) {
  const SearchKeys previous_keys = ListSearchKeys(GetSearchFields(entry.record));
  const bool has_changed = MergeStreamRecord(record, entry.record);
  if (const SearchKeys keys = ListSearchKeys(GetSearchFields(entry.record)); keys != previous_keys) {
    for (const uint32_t key : previous_keys) search_index_.erase({key, GetStreamId(record)});
    for (const uint32_t key : keys) search_index_.emplace(key, GetStreamId(record));
  }
  return has_changed;
}

PositionLog::EntryHandle PositionLog::MergeRecord(const proto::StreamRecord& record) {
  const EntryHandle& entry = GetOrCreateEntry(GetStreamId(record));
  ObserveStartEpoch(record.viewer().start_epoch());
  if (MergeIntoEntry(record, *entry)) MarkChanged(entry);
  return entry;
}

void PositionLog::MarkChanged(const EntryHandle& entry) {
  entry->needs_whole_record = true;
  MarkPositionChanged(entry);
}

void PositionLog::MarkPositionChanged(const EntryHandle& entry) {
  if (!std::exchange(entry->is_commit_pending, true)) changed_entries_.push_back(entry);
  needs_new_version_ = true;
  ScheduleCommit();
}

void PositionLog::EraseRecord(StreamId id) {
  const EntryHandle& entry = entries_.at(id);
  if (entry.use_count() > 1) return;
  for (const uint32_t key : ListSearchKeys(GetSearchFields(entry->record))) search_index_.erase({key, id});
  entry_index_.erase(id);
  entries_.erase(id);
}

void PositionLog::SetCatchUpMark(const proto::CatchUpMark& mark) {
  catch_up_mark_ = mark;
  needs_new_version_ = true;
  ScheduleCommit();
}

void PositionLog::SetPeerVersions(VersionMap versions) {
  peer_versions_ = std::move(versions);
  ScheduleCommit();
}

void PositionLog::SetArchiveFileCount(uint32_t file_count) {
  if (std::exchange(archive_file_count_, file_count) != file_count) ScheduleCommit();
}

void PositionLog::ObserveStartEpoch(uint64_t start_epoch) {
  if (start_epoch <= max_start_epoch_) return;
  max_start_epoch_ = start_epoch;
  const int64_t lead_us = static_cast<int64_t>(start_epoch) - (loop_.GetWallTime().time_since_epoch() / 1us);
  if (!start_epoch_lead_us_ || lead_us > *start_epoch_lead_us_ + kMinCommittedLeadRiseUs) ScheduleCommit();
  start_epoch_lead_us_ = std::max(start_epoch_lead_us_.value_or(lead_us), lead_us);
}

uint64_t PositionLog::EstimateStartClock() const {
  if (!start_epoch_lead_us_) return max_start_epoch_;
  const int64_t estimate = (loop_.GetWallTime().time_since_epoch() / 1us) + *start_epoch_lead_us_;
  return std::max(static_cast<int64_t>(max_start_epoch_), estimate);
}

void PositionLog::Sync(Completion<> done) {
  sync_completions_.push_back(std::move(done));
  if (sync_completions_.size() == 1) loop_.Post(lifetime_.Bind([this] { StartCommit(); }));
}

void PositionLog::ScheduleCommit() {
  if (!commit_timer_->IsRunning()) commit_timer_->StartAfter(kCommitInterval);
}

proto::PositionFrame PositionLog::MakeFrame(uint64_t checkpoint_number) {
  proto::PositionFrame frame;
  frame.set_checkpoint_number(checkpoint_number);
  *frame.mutable_catch_up_mark() = catch_up_mark_;
  frame.mutable_import_ids()->Add(import_ids_.begin(), import_ids_.end());
  frame.set_archive_file_count(archive_file_count_);
  if (start_epoch_lead_us_) frame.set_start_epoch_lead_us(*start_epoch_lead_us_);
  frame.set_max_start_epoch(max_start_epoch_);
  frame.set_disk_version(disk_version_);
  frame.set_log_version(version_);
  AddPeerVersionsTo(frame);
  frame.set_file_identity(file_identity_);
  frame.set_write_unix_ms(loop_.GetWallTime().time_since_epoch() / 1ms);
  *frame.mutable_retention_clock() = retention_clock_.ReadState();
  if (claim_.number() != 0) *frame.mutable_claim() = claim_;
  return frame;
}

std::string PositionLog::TakeChanges() {
  std::vector<const proto::StreamRecord*> records;
  std::vector<const proto::StreamRecord*> updated_records;
  const std::vector<EntryHandle> changed_entries = std::exchange(changed_entries_, {});
  for (const EntryHandle& entry : changed_entries) {
    entry->is_commit_pending = false;
    (std::exchange(entry->needs_whole_record, false) ? records : updated_records).push_back(&entry->record);
  }
  return EncodePositionFrame(MakeFrame(checkpoint_number_), records, updated_records);
}

void PositionLog::StartCommit() {
  if (is_committing_) {
    is_commit_due_ = true;
    return;
  }
  is_committing_ = true;
  commit_timer_->Cancel();

  // The clock keeps the versions of a reverted log from repeating those that it has lost.
  const bool has_new_version = std::exchange(needs_new_version_, false) && version_observer_;
  if (has_new_version) version_ = std::max<uint64_t>(version_ + 1, loop_.GetWallTime().time_since_epoch() / 1ms);
  std::string bytes = TakeChanges();
  const bool is_checkpoint = needs_checkpoint_ || append_offset_ + bytes.size() > file_sizes_[checkpoint_number_ % 2];
  const uint64_t checkpoint_number = checkpoint_number_ + (is_checkpoint ? 1 : 0);
  if (is_checkpoint) {
    std::vector<const proto::StreamRecord*> records;
    for (const auto& [id, entry] : entries_) records.push_back(&entry->record);
    bytes = EncodePositionFrame(MakeFrame(checkpoint_number), records);
  }

  const size_t file_index = checkpoint_number % 2;
  const uint64_t offset = is_checkpoint ? 0 : append_offset_;
  const uint64_t end_offset = offset + bytes.size();
  const size_t file_size = std::max(kMinFileSize, std::bit_ceil(3 * bytes.size() / 2));
  const bool must_grow = is_checkpoint && file_size > file_sizes_[file_index];

  WriteDurably(file_index, offset, Buffer::CopyFrom(AsBytes(bytes)), must_grow ? file_size : 0,
               [this, checkpoint_number, end_offset, has_new_version,
                completions = std::exchange(sync_completions_, {})](const Result<>& written) mutable {
                 if (written) {
                   checkpoint_number_ = checkpoint_number;
                   append_offset_ = end_offset;
                   if (has_new_version && version_observer_) version_observer_(version_);
                 } else if (!needs_checkpoint_) {
                   spdlog::error("cannot write the position log: {}", written.error().message);
                 }
                 // The second file is created early too, while the disk has space.
                 needs_checkpoint_ = !written || file_sizes_[0] == 0;
                 if (needs_checkpoint_) ScheduleCommit();
                 for (Completion<>& done : completions) {
                   PostResult(loop_, Completion<>(lifetime_.Bind(std::move(done))), written);
                 }
                 is_committing_ = false;
                 if (std::exchange(is_commit_due_, false)) StartCommit();
               });
}

void PositionLog::WriteDurably(size_t file_index, uint64_t offset, Buffer data, uint64_t min_file_size,
                               Completion<> done) {
  const uint64_t end_offset = offset + data.size();
  if (end_offset < min_file_size) {
    auto write_zeros = [=, this, done = std::move(done)](Result<> written) mutable {
      if (!written) return done(std::move(written));
      Buffer zeros = Buffer::AllocateZeroed(std::min(kMinFileSize, min_file_size - end_offset));
      WriteDurably(file_index, end_offset, std::move(zeros), min_file_size, std::move(done));
    };
    return disk_.Write(GetLogPath(file_index), offset, std::move(data), lifetime_.Bind(std::move(write_zeros)));
  }
  auto finish = [this, file_index, end_offset, done = std::move(done)](Result<> synced) mutable {
    if (synced) file_sizes_[file_index] = std::max(file_sizes_[file_index], end_offset);
    is_name_durable_[file_index] = synced.has_value();
    done(std::move(synced));
  };
  disk_.WriteAndSync(GetLogPath(file_index), offset, std::move(data),
                     lifetime_.Bind([this, file_index, finish = std::move(finish)](Result<> synced) mutable {
                       if (!synced || is_name_durable_[file_index]) return finish(std::move(synced));
                       disk_.SyncDirectory(kPositionDirectory, lifetime_.Bind(std::move(finish)));
                     }));
}

}  // namespace stripecast
