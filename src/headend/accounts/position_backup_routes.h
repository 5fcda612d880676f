#pragma once

#include "headend/accounts/shard_client.h"
#include "headend/headend_context.h"
#include "headend/streams/stream_router.h"

namespace stripecast {

// The HTTP routes by which `backup` reads the record of every stream, and `restore` stores it as a stopped stream of
// a cluster that may have other groups and title ids. Not thread-safe.
class PositionBackupRoutes {
 public:
  // `shards` and `router` must outlive this object.
  PositionBackupRoutes(HeadendContext headend, StreamContext context, ShardClient& shards, StreamRouter& router);

 private:
  Task<Json> ListPositions(ApiCall call);
  Task<Json> RestorePositions(ApiCall call);
  // Returns the stream's record if a backup takes it from `stored`, which `group` has.
  [[nodiscard]] std::optional<proto::StreamRecord> SelectRecord(GroupIndex group, proto::StreamRecord stored) const;

  StreamContext context_;
  ShardClient& shards_;
  StreamRouter& router_;
  TaskGroup calls_;
};

// Returns `saved` as a stopped stream of `version` in `group`.
//
// Its resume epoch is one below the saved one. If the cluster still has the stream, in that state or a later one, a
// merge therefore changes neither its ticket, its reservation nor its position.
proto::StreamRecord MakeRestoredRecord(proto::StreamRecord saved, const proto::TitleInfo& version, GroupIndex group);

}  // namespace stripecast
