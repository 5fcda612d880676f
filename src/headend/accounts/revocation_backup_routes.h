#pragma once

#include "headend/accounts/account_directory.h"
#include "headend/headend_context.h"
#include "protocol/revocation_list.pb.h"

namespace stripecast {

// The HTTP routes by which `export` puts all revocations of URLs and accounts into a backup, and `ingest` restores
// them. Not thread-safe.
class RevocationBackupRoutes {
 public:
  // `router` and `directory` must outlive this object.
  RevocationBackupRoutes(HeadendContext headend, StreamContext context, StreamRouter& router,
                         AccountDirectory& directory);

 private:
  Task<proto::RevocationList> ListRevocations();
  // Returns the number of revocations that a group lacked.
  Task<size_t> RestoreRevocations(Json body);
  // Fails if a group is unavailable, unless the others lack none of `records`, as when a title is repaired from a
  // backup. The result is then nullopt.
  Task<std::optional<size_t>> CountMissingRecords(const StreamRecordMap& records);
  Task<> StoreRecords(const StreamRecordMap& records);
  Task<> EndCoveredStreams(const StreamRecordMap& records);

  StreamContext context_;
  const KeyRing& keys_;
  StreamRouter& router_;
  AccountDirectory& directory_;
  TaskGroup calls_;
};

}  // namespace stripecast
