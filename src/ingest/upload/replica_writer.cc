#include "ingest/upload/replica_writer.h"

#include "base/sha256.h"
#include "protocol/slot_target.h"
#include "rpc/rpc_tasks.h"

namespace stripecast {
namespace {

// A dead or silent node fails much sooner; this allows for a slow uplink and for a disk with little idle capacity.
constexpr Duration kRequestTimeout = 300s;
constexpr Duration kKeepaliveInterval = 5s;

}  // namespace

ReplicaWriter::ReplicaWriter(EventLoop& loop, RpcClient& client, proto::ReplicaLocation location)
    : client_(client),
      location_(std::move(location)),
      slot_lengths_(replica().group_size()),
      keepalive_timer_(loop.CreateTimer([this] { SendKeepalives(); })) {
  keepalive_timer_->StartAfter(kKeepaliveInterval);
}

// A congested connection drops them. It needs none, because no upload expires while pieces arrive.
void ReplicaWriter::SendKeepalives() {
  for (SlotIndex slot = 0; slot < slot_lengths_.size(); ++slot) {
    client_.Notify(GetSlotAddress(location_.group(), slot), MakeWriteRequest(slot));
  }
  keepalive_timer_->StartAfter(kKeepaliveInterval);
}

Task<> ReplicaWriter::WritePieces(const std::vector<SlotPieces>& slots) {
  TaskGroup writes;
  for (SlotIndex slot = 0; slot < slots.size(); ++slot) {
    if (!slots[slot].lengths.empty()) writes.AddTask(WriteToSlot(slot, slots[slot]));
  }
  co_return co_await writes.WaitForResult();
}

Task<> ReplicaWriter::PrepareReplica(const Manifest& manifest) {
  keepalive_timer_->Cancel();
  const Buffer manifest_bytes = Buffer::CopyFrom(AsBytes(manifest.Serialize()));
  proto::PrepareReplicaRequest request;
  *request.mutable_replica() = replica();
  request.set_manifest_sha256(ComputeSha256(manifest_bytes.span()));
  TaskGroup calls;
  for (SlotIndex slot = 0; slot < slot_lengths_.size(); ++slot) {
    // A slot that has no piece of a short title still needs an upload.
    if (slot_lengths_[slot] == 0) calls.AddTask(WriteToSlot(slot, {}));
    *request.mutable_target() = GetSlotTarget(location_.group(), slot);
    calls.AddTask(CallSlot(slot, request, manifest_bytes));
  }
  co_return co_await calls.WaitForResult();
}

proto::WritePiecesRequest ReplicaWriter::MakeWriteRequest(SlotIndex slot) const {
  proto::WritePiecesRequest request;
  *request.mutable_target() = GetSlotTarget(location_.group(), slot);
  request.set_replica_id(replica().replica_id());
  request.set_offset(slot_lengths_[slot]);
  return request;
}

Task<> ReplicaWriter::WriteToSlot(SlotIndex slot, const SlotPieces& pieces) {
  proto::WritePiecesRequest request = MakeWriteRequest(slot);
  request.mutable_piece_lengths()->Add(pieces.lengths.begin(), pieces.lengths.end());
  slot_lengths_[slot] += pieces.bytes.size();
  return CallSlot(slot, request, pieces.bytes);
}

Task<> ReplicaWriter::CallSlot(SlotIndex slot, const google::protobuf::MessageLite& request, const Buffer& payload) {
  const auto result =
      co_await CallRpc(client_, GetSlotAddress(location_.group(), slot), request, kRequestTimeout, payload);
  if (result) co_return {};
  has_failed_ = true;
  co_return MakeError(result.error().code, "group {} slot {}: {}", location_.group().group(), slot,
                      result.error().message);
}

}  // namespace stripecast
