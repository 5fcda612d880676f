#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "base/task.h"
#include "erasure/manifest.h"
#include "erasure/stripe_map.h"
#include "protocol/catalog_api.pb.h"
#include "protocol/chain.pb.h"
#include "protocol/group_config.h"
#include "rpc/rpc.h"

namespace stripecast {

namespace proto {
class ReadPiecesRequest;
}  // namespace proto

// The most pieces in one ReadPiecesRequest.
constexpr size_t kMaxReadPieceCount = 1024;

// Takes time in proportion to the unit count.
StripeMap CreateStripeMap(const proto::ReplicaInfo& replica, const Manifest& manifest);

inline bool IsValidLocation(const proto::ReplicaLocation& location) {
  const ErasureScheme scheme = GetErasureScheme(location.replica());
  return scheme.IsValid() && scheme == GetErasureScheme(location.group());
}

// Fails with kDataLoss unless `bytes` starts with the concatenated `pieces`.
Result<> VerifyPieces(const Manifest& manifest, const StripeMap& map, const std::vector<PieceId>& pieces,
                      ByteSpan bytes);

// Reads a replica from its group, for export and for copies to other groups. When a node fails, another node of the
// group reconstructs its pieces, so the reader receives each byte once. It must outlive its tasks.
class ReplicaReader {
 public:
  // For a read that a viewer waits for.
  struct ViewerRead {
    proto::HopPriority priority;
    // Another node is asked to reconstruct the pieces if their sender is late, instead of only after it has failed.
    bool is_hedged = false;
  };

  // `location` must be valid.
  ReplicaReader(EventLoop& loop, RpcClient& client, proto::ReplicaLocation location, bool is_for_rebuild = false);

  // Asks `slot` only after the other slots for a while.
  void AvoidSlot(SlotIndex slot);
  [[nodiscard]] const proto::ReplicaLocation& location() const { return location_; }

  // Returns the serialized manifest from the first node whose copy has the digest `manifest_sha256`.
  Task<Buffer> FetchManifest(std::string manifest_sha256);
  // Returns `pieces` in order, verified against `manifest`. They must fit in one RPC response.
  Task<std::vector<Buffer>> ReadPieces(const Manifest& manifest, std::vector<PieceId> pieces,
                                       const std::optional<ViewerRead>& viewer_read = std::nullopt);

 private:
  // Returns every slot in the order in which to ask them; `preferred_slot` is first unless it is avoided.
  std::vector<SlotIndex> OrderSlots(SlotIndex preferred_slot);
  Task<Buffer> ReadPiecesOfSlot(const Manifest& manifest, SlotIndex slot, std::vector<PieceId> pieces,
                                std::optional<ViewerRead> viewer_read);
  Task<Buffer> ReadFromSender(const Manifest& manifest, SlotIndex sender, const proto::ReadPiecesRequest& request,
                              const std::vector<PieceId>& pieces);

  EventLoop& loop_;
  RpcClient& client_;
  proto::ReplicaLocation location_;
  bool is_for_rebuild_;
  StripeMap map_;  // Set by the first ReadPieces.
  std::array<TimePoint, kMaxGroupSize> avoidance_end_times_{};
};

}  // namespace stripecast
