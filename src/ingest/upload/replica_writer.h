#pragma once

#include <vector>

#include "base/task.h"
#include "ingest/upload/stripe_encoder.h"
#include "protocol/catalog_api.pb.h"
#include "protocol/storage.pb.h"
#include "rpc/rpc.h"

namespace stripecast {

// Uploads one replica to every slot of its group, and keeps the uploads alive until they are prepared. It must outlive
// its tasks.
class ReplicaWriter {
 public:
  // `location` must be valid.
  ReplicaWriter(EventLoop& loop, RpcClient& client, proto::ReplicaLocation location);

  [[nodiscard]] const proto::ReplicaLocation& location() const { return location_; }
  [[nodiscard]] const proto::ReplicaInfo& replica() const { return location_.replica(); }
  // Returns whether a node has failed a request.
  [[nodiscard]] bool has_failed() const { return has_failed_; }

  // Appends `slots[i]` to slot `i`. Calls may overlap.
  Task<> WritePieces(const std::vector<SlotPieces>& slots);
  // Succeeds when every slot has verified and synced its pieces and `manifest`. Call it after every write has
  // succeeded.
  Task<> PrepareReplica(const Manifest& manifest);

 private:
  [[nodiscard]] proto::WritePiecesRequest MakeWriteRequest(SlotIndex slot) const;
  Task<> WriteToSlot(SlotIndex slot, const SlotPieces& pieces);
  Task<> CallSlot(SlotIndex slot, const google::protobuf::MessageLite& request, const Buffer& payload);
  void SendKeepalives();

  RpcClient& client_;
  proto::ReplicaLocation location_;
  std::vector<uint64_t> slot_lengths_;
  bool has_failed_ = false;
  std::unique_ptr<Timer> keepalive_timer_;
};

}  // namespace stripecast
