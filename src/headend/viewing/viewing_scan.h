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

  // Starts at `first_bucket`, and skips the streams that fail `filter`. The referents must outlive this object.
  ViewingScan(StreamContext context, ShardClient& shards, AccountDirectory& directory, uint32_t first_bucket,
              Filter filter);

  // Returns the next streams, which may be none. Fails with kUnavailable if any might be missing.
  Task<RecordList> ReadStreams();
  // See GroupScan.
  [[nodiscard]] uint32_t next_bucket() const { return next_bucket_; }

 private:
  Task<> StartScans();
  Task<> ReadGroup(GroupIndex group);
  [[nodiscard]] Result<> CheckQuorums() const;

  StreamContext context_;
  ShardClient& shards_;
  AccountDirectory& directory_;
  uint32_t next_bucket_;
  Filter filter_;
  std::shared_ptr<const ShardTable> table_;
  std::map<GroupIndex, GroupScan> scans_;  // Those that have not failed.
  StreamRecordMap copies_;                 // From next_bucket_ on, by key.
};

}  // namespace stripecast
