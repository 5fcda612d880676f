#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "base/task.h"
#include "io/disk/disk.h"
#include "io/event_loop.h"
#include "node/positions/position_frame.pb.h"
#include "node/positions/retention_clock.h"
#include "protocol/stream_record.h"

namespace stripecast {

// The records of recent streams in memory, and the write-ahead log that makes them durable.
//
// The log alternates between two preallocated files, so a sync needs no file system metadata and no free space. A file
// starts with a checkpoint of all records, followed by one frame of changes for each group commit. A torn
// checkpoint leaves the other file in effect. Not thread-safe.
class PositionLog {
 public:
  struct Entry {
    bool is_commit_pending = false;
    bool needs_whole_record = false;  // In that commit.
    proto::StreamRecord record;
  };
  // Lets its holder change a record without a lookup, and keeps that record in memory.
  using EntryHandle = std::shared_ptr<Entry>;
  using EntryMap = absl::btree_map<StreamId, EntryHandle>;  // Insertions and erasures invalidate its iterators.
  // Pairs of a search key (see ListSearchKeys) and the id of an entry that has it.
  using SearchIndex = absl::btree_set<std::pair<uint32_t, StreamId>>;
  using VersionMap = std::map<uint64_t, uint64_t>;

  PositionLog(EventLoop& loop, Disk& disk);

  // Call once, before any other method. It sets is_restored in the mark of a log that was restored from a backup.
  void Recover(Completion<> done);

  [[nodiscard]] const EntryMap& entries() const { return entries_; }
  // Covers the shards' copies among entries(), which must change only through MergeRecord.
  [[nodiscard]] const SearchIndex& search_index() const { return search_index_; }
  // Returns null if the record is not in memory.
  [[nodiscard]] EntryHandle FindEntry(StreamId id) const;
  // A commit of the merged record starts within kCommitInterval.
  EntryHandle MergeRecord(const proto::StreamRecord& record);
  // Commits a record that the caller has changed in place, as MergeRecord does.
  void MarkChanged(const EntryHandle& entry);
  // Like MarkChanged, but only the fields of a proto::PositionUpdate have changed.
  void MarkPositionChanged(const EntryHandle& entry);
  // Does nothing while the record has a handle or a pending commit. The record may reappear after a restart, until the
  // next checkpoint.
  void EraseRecord(StreamId id);

  [[nodiscard]] const proto::CatchUpMark& catch_up_mark() const { return catch_up_mark_; }
  void SetCatchUpMark(const proto::CatchUpMark& mark);
  // See proto::PositionFrame.
  [[nodiscard]] const std::set<uint64_t>& import_ids() const { return import_ids_; }
  // The next commit stores both changes.
  void AddImport(uint64_t import_id) { import_ids_.insert(import_id); }
  void ClearImports() { import_ids_.clear(); }
  [[nodiscard]] uint32_t archive_file_count() const { return archive_file_count_; }
  void SetArchiveFileCount(uint32_t file_count);
  // See proto::StreamPage.max_start_epoch.
  [[nodiscard]] uint64_t EstimateStartClock() const;
  void ObserveStartEpoch(uint64_t start_epoch);
  [[nodiscard]] uint64_t disk_version() const { return disk_version_; }
  // The next commit stores it.
  void SetDiskVersion(uint64_t version) { disk_version_ = version; }
  // Each commit stores its state.
  [[nodiscard]] RetentionClock& retention_clock() { return retention_clock_; }
  [[nodiscard]] const proto::OwnerClaim& claim() const { return claim_; }
  // The next commit stores it.
  void SetClaim(const proto::OwnerClaim& claim) { claim_ = claim; }
  [[nodiscard]] uint64_t version() const { return version_; }
  // While `observer` is set, each commit of a record or a mark raises version(), and reports it once it is synced.
  void SetVersionObserver(Callback<uint64_t> observer) { version_observer_ = std::move(observer); }
  [[nodiscard]] const VersionMap& peer_versions() const { return peer_versions_; }
  // `message` has the field peer_log_versions.
  void AddPeerVersionsTo(auto& message) const {
    for (const auto& [holder_key, version] : peer_versions_) {
      proto::PeerLogVersion& peer = *message.add_peer_log_versions();
      peer.set_holder_key(holder_key);
      peer.set_version(version);
    }
  }
  // A commit starts within kCommitInterval.
  void SetPeerVersions(VersionMap versions);

  // Completes when all earlier changes are on disk.
  void Sync(Completion<> done);

  static constexpr Duration kCommitInterval = 400ms;

 private:
  Task<> RecoverAndComplete(Completion<> done);
  Task<> RecoverFiles();
  // Applies the frames of `bytes` unless a later checkpoint has been replayed, and moves the last one to `last_frame`.
  Result<> ReplayFile(size_t file_index, ByteSpan bytes, proto::PositionFrame& last_frame);
  const EntryHandle& GetOrCreateEntry(StreamId id);
  // Merges `record` into `entry`, which is that of its id, and updates search_index_. Returns true after a change.
  bool MergeIntoEntry(const proto::StreamRecord& record, Entry& entry);
  void ScheduleCommit();
  // Returns a frame with the pending changes, and clears them.
  std::string TakeChanges();
  [[nodiscard]] proto::PositionFrame MakeFrame(uint64_t checkpoint_number);
  void StartCommit();
  // Writes `data` and then zeros up to `min_file_size`, in pieces, so that a large file takes no memory.
  void WriteDurably(size_t file_index, uint64_t offset, Buffer data, uint64_t min_file_size, Completion<> done);

  EventLoop& loop_;
  Disk& disk_;
  EntryMap entries_;
  // The same entries. Each report and each slice needs one, and a search of the tree has several cache misses.
  boost::unordered_flat_map<StreamId, std::weak_ptr<Entry>> entry_index_;
  SearchIndex search_index_;
  proto::CatchUpMark catch_up_mark_;
  proto::OwnerClaim claim_;
  uint64_t max_start_epoch_ = 0;
  std::optional<int64_t> start_epoch_lead_us_;
  std::set<uint64_t> import_ids_;
  uint32_t archive_file_count_ = 0;
  uint64_t disk_version_ = 0;
  uint64_t version_ = 0;
  bool needs_new_version_ = false;
  Callback<uint64_t> version_observer_;
  VersionMap peer_versions_;
  RetentionClock retention_clock_{loop_};

  std::vector<EntryHandle> changed_entries_;
  std::vector<Completion<>> sync_completions_;
  bool is_committing_ = false;
  bool is_commit_due_ = false;
  std::unique_ptr<Timer> commit_timer_;

  uint64_t checkpoint_number_ = 0;  // Its parity selects the current file.
  bool needs_checkpoint_ = true;
  uint64_t append_offset_ = 0;
  std::array<uint64_t, 2> file_sizes_{};
  std::array<bool, 2> is_name_durable_{};
  uint64_t file_identity_ = 0;
  Lifetime lifetime_;
  TaskGroup recovery_;
};

}  // namespace stripecast
