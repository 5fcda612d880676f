#include "node/storage/replica_restorer.h"

#include "protocol/rpc_tasks.h"
#include "protocol/slot_target.h"

namespace stripecast {
namespace {

constexpr Duration kProbeTimeout = 3s;
constexpr BackgroundClass kPriority = BackgroundClass::kRebuild;

}  // namespace

Task<> ReplicaRestorer::RestoreReplica(ReplicaKey key) {
  const auto lock = co_await context_.store.LockReplica(key.id);
  if (const auto valid = context_.store.CheckKey(key); !valid || context_.store.HasReplica(key.id)) co_return valid;
  const auto probe = ProbePeers(key);
  const auto file = co_await context_.store.FetchManifest(key);
  const auto peer_status = co_await probe;
  if (!file) co_return peer_status ? ForwardError(file) : peer_status;
  const auto replica = co_await context_.store.ComputeLayout(key, *file);
  if (!replica) co_return ForwardError(replica);

  auto stored = co_await BuildFromBestSource(*replica, peer_status);
  if (stored) stored = co_await context_.store.StoreManifest(key, *file);
  if (stored && context_.directory.flagged_keys().contains(key)) scrubber_.QueueScrub(key.id);
  co_return stored;
}

Task<> ReplicaRestorer::BuildFromBestSource(ReplicaHandle replica, Result<> peer_status) {
  if (context_.directory.HasFile(GetLayerFile(replica->key, 0))) co_return {};
  Result<> built = peer_status;
  const PieceSource chain = CreateChainSource(context_.background_io, replica, kPriority);
  if (built) built = co_await builder_.BuildLayer(replica, 0, chain);
  if (built) co_return {};

  const auto alternates = co_await context_.store.LocateAlternates(replica->id);
  for (const proto::ReplicaLocation& location : *alternates) {
    const PieceSource alternate = CreateRemoteSource(context_.node, replica, location, kPriority);
    const auto copied = co_await builder_.BuildLayer(replica, 0, alternate);
    if (copied) co_return {};
  }
  if (!peer_status || built.error().code != ErrorCode::kDataLoss) co_return built;

  const PieceSource zero_filling_chain = CreateZeroFillingSource(chain, replica);
  built = co_await context_.store.SetDamageFlag(replica->key, true);
  if (built) built = co_await builder_.BuildLayer(replica, 0, zero_filling_chain);
  co_return built;
}

Task<> ReplicaRestorer::ProbePeers(ReplicaKey key) {
  proto::ProbeReplicaRequest request;
  request.set_replica_id(std::to_underlying(key.id));
  const proto::GroupConfig& group = context_.membership.GetGroupConfig();
  Result<> status;
  std::map<SlotIndex, Task<proto::ReplicaPresence>> probes;
  for (SlotIndex slot = 0; std::cmp_less(slot, group.slots_size()); ++slot) {
    if (slot == key.slot) continue;
    if (HasSlot(context_.membership.GetSuspectedSlots(), slot)) {
      status = MakeError(ErrorCode::kUnavailable, "slot {} is not responding", slot);
      continue;
    }
    *request.mutable_target() = GetSlotTarget(group, slot);
    probes.emplace(slot, CallRpc<proto::ReplicaPresence>(context_.node.rpc_client, GetSlotAddress(group, slot), request,
                                                         kProbeTimeout));
  }
  for (const auto& [slot, probe] : probes) {
    const auto presence = co_await probe;
    if (!presence) {
      status = MakeError(ErrorCode::kUnavailable, "slot {}: {}", slot, presence.error().message);
    } else if (!presence->is_stored()) {
      co_return MakeError(ErrorCode::kDataLoss, "slots {} and {} of group {} both lack it", key.slot, slot, key.group);
    }
  }
  co_return status;
}

}  // namespace stripecast
