#pragma once

#include "headend/accounts/account_directory.h"
#include "headend/accounts/record_transfer.h"

namespace stripecast {

// Returns each stream of the cluster once, from its copy in the account shard of its id.
//
// That copy has the same key wherever the stream has played, so a scan of all holders in the order of the keys merges
// the copies with little memory. The groups supply the state of the streams whose copy is not final. Not thread-safe.
class ViewingScan {
 public:
  using Filter = std::function<bool(const proto::Ticket&)>;

  // Reads the keys in `range`, and skips the streams that fail `filter`. The referents must outlive this object.
  ViewingScan(StreamContext context, ShardClient& shards, AccountDirectory& directory, KeyRange range, Filter filter);

  // Returns the next streams, which may be none. Fails with kUnavailable if any might be missing.
  Task<RecordList> ReadStreams();
  // See GroupScan.
  [[nodiscard]] KeyCursor next_cursor() const { return remaining_range_.begin; }
  [[nodiscard]] bool IsFinished() const { return remaining_range_.begin == remaining_range_.end; }

 private:
  struct Source {
    GroupScan scan;
    ScanProgress progress;
  };

  Task<> StartScans();
  Task<> ReadGroup(GroupIndex group);
  [[nodiscard]] Result<> CheckQuorums() const;

  StreamContext context_;
  ShardClient& shards_;
  AccountDirectory& directory_;
  KeyRange remaining_range_;
  Filter filter_;
  std::shared_ptr<const ShardTable> table_;
  std::map<GroupIndex, Source> scans_;  // Those that have not failed.
  StreamRecordMap copies_;              // Those in remaining_range_, by key.
};

}  // namespace stripecast
