#pragma once

#include "headend/accounts/shard_client.h"
#include "headend/headend_context.h"
#include "headend/streams/stream_router.h"

namespace stripecast {

// The HTTP routes by which `backup` reads the record of every stream, and `restore` stores it as a stopped stream of
// a cluster that may have other groups and title ids. Not thread-safe.
class PositionBackupRoutes {
 public:
  // `shards`, `router` and `peers` must outlive this object.
  PositionBackupRoutes(HeadendContext headend, StreamContext context, ShardClient& shards, StreamRouter& router,
                       PeerMonitor& peers);

 private:
  Task<Json> ListPositions(ApiCall call);
  Task<Json> RestorePositions(ApiCall call);
  // Returns the stream's record if a backup takes it from `stored`.
  [[nodiscard]] std::optional<proto::StreamRecord> SelectRecord(proto::StreamRecord stored) const;

  StreamContext context_;
  ShardClient& shards_;
  StreamRouter& router_;
  PeerMonitor& peers_;
  TaskGroup calls_;
};

// Returns `saved` as a stopped stream of `title`, which must have a current version, in `group`.
//
// If `title` has the stream's title id, the cluster may still have the stream, in that state or a later one. The resume
// epoch is then one below the saved one, so that a merge changes neither its ticket nor its position. The saved ticket
// is released only if its replica is gone; its viewer then renews it. The stream keeps its version, because its
// playback URLs name that.
//
// With another title id, copies of the saved record name a title that does not exist. The result outranks them, and
// belongs to the current version.
proto::StreamRecord MakeRestoredRecord(proto::StreamRecord saved, const proto::TitleRecord& title, GroupIndex group);

}  // namespace stripecast
