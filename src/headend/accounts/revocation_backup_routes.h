#pragma once

#include "headend/accounts/stream_registry.h"
#include "headend/headend_context.h"
#include "protocol/revocation_list.pb.h"

namespace stripecast {

// The HTTP routes by which `export` puts all revocations of URLs and accounts into a backup, and `ingest` restores
// them. Not thread-safe.
class RevocationBackupRoutes {
 public:
  // `shards` and `registry` must outlive this object.
  RevocationBackupRoutes(HeadendContext headend, StreamContext context, ShardClient& shards, StreamRegistry& registry);

 private:
  // Returns the JSON text of a RevocationList.
  Task<std::string> ListRevocations();
  // Reads those with the keys of `records`, or all if that is null. Fails unless the answers cover every shard.
  Task<ShardClient::BatchRead> ReadRevocations(const StreamRecordMap* records = nullptr);
  // Returns the number of revocations that the cluster lacked. It needs every group, unless that is 0, as when a title
  // is repaired from a backup.
  Task<size_t> RestoreRevocations(Json body);
  Task<> EndCoveredStreams(const StreamRecordMap& records);

  StreamContext context_;
  const KeyRing& keys_;
  ShardClient& shards_;
  StreamRegistry& registry_;
  TaskGroup calls_;
};

}  // namespace stripecast
