#include "node/storage/replica_restorer.h"

#include "base/task_completion.h"
#include "protocol/group_config.h"
#include "protocol/slot_target.h"
#include "rpc/rpc_tasks.h"

namespace stripecast {
namespace {

constexpr Duration kProbeTimeout = 3s;
constexpr Duration kChainRetryInterval = 500ms;
constexpr BackgroundClass kPriority = BackgroundClass::kRebuild;

}  // namespace

Task<> ReplicaRestorer::RestoreReplica(ReplicaKey key) {
  const auto lock = co_await context_.store.LockReplica(key.id);
  if (const auto valid = context_.store.CheckKey(key); !valid || context_.store.HasReplica(key.id)) co_return valid;
  const auto probe = ProbePeers(key);
  const auto file = co_await context_.store.FetchManifest(key);
  const auto peer_status = co_await probe;
  if (!file) co_return peer_status ? ForwardError(file) : ForwardError(peer_status);
  const auto replica = co_await context_.store.ComputeLayout(key, *file);
  if (!replica) co_return ForwardError(replica);

  const bool has_inherited_layer =
      std::ranges::count(context_.directory.ListFiles(key.id), FileKind::kLayer, &ReplicaFile::kind) > 0;
  auto stored = co_await BuildFromBestSource(*replica, peer_status);
  if (stored) stored = co_await context_.store.StoreManifest(key, *file);
  const bool is_flagged = context_.directory.HasFile({key, FileKind::kDamageFlag}) ||
                          context_.directory.HasFile({key, FileKind::kUnverifiedFlag});
  if (stored && (has_inherited_layer || is_flagged)) scrubber_.QueueVerification(key.id);
  co_return stored;
}

Task<> ReplicaRestorer::BuildFromBestSource(ReplicaHandle replica, Result<ChainOptions> peer_status) {
  if (context_.directory.HasFile(GetLayerFile(replica->key, 0))) co_return {};
  Result<> chain_status;
  if (!peer_status) chain_status = ForwardError(peer_status);
  PieceSource damaged_source;                           // The first that has the replica, but not each of its pieces.
  if (peer_status || replica->layer_lengths[0] == 0) {  // A layer without pieces needs no peer.
    on_recoverable_(replica->id);
    const PieceSource chain =
        CreateChainSource(context_.background_io, replica, peer_status.value_or(ChainOptions{kPriority}));
    chain_status = co_await builder_.BuildLayer(replica, 0, chain);
    if (chain_status || IsWriteError(chain_status.error())) co_return chain_status;
    if (chain_status.error().code == ErrorCode::kDataLoss) damaged_source = chain;
  }

  std::vector<PieceSource> sources;
  for (std::string& address : context_.membership.ListFormerHolderAddresses()) {
    sources.push_back(CreateFormerHolderSource(context_.node, replica, std::move(address)));
  }
  const auto alternates = co_await context_.store.LocateAlternates(replica->id);
  for (const proto::ReplicaLocation& location : *alternates) {
    sources.push_back(CreateRemoteSource(context_.node, replica, location, kPriority));
  }
  ChainRetry retry{.is_allowed = peer_status || peer_status.error().code != ErrorCode::kDataLoss};
  for (const PieceSource& source : sources) {
    const PieceSource fetch =
        std::bind_front(&ReplicaRestorer::FetchFromSource, this, source, replica, std::ref(retry));
    auto copied = co_await builder_.BuildLayer(replica, 0, fetch);
    if (copied || IsWriteError(copied.error())) co_return copied;
    if (!damaged_source && copied.error().code == ErrorCode::kDataLoss) damaged_source = source;
  }
  if (!damaged_source || chain_status.error().code != ErrorCode::kDataLoss) co_return chain_status;

  on_recoverable_(replica->id);
  const PieceSource zero_filling_source = CreateZeroFillingSource(damaged_source, replica);
  auto built = co_await context_.store.SetFlag(replica->key, FileKind::kDamageFlag, true);
  if (built) built = co_await builder_.BuildLayer(replica, 0, zero_filling_source);
  co_return built;
}

// A former holder was often replaced for being slow, so the batches return to the chain if that works again, also those
// that already wait for `source`.
Task<Buffer> ReplicaRestorer::FetchFromSource(const PieceSource& source, ReplicaHandle replica, ChainRetry& retry,
                                              const std::vector<PieceId>& pieces) {
  auto reconstructed = co_await RetryChain(replica, retry, pieces);
  if (reconstructed) co_return reconstructed;
  std::optional<Result<Buffer>> bytes;
  std::unique_ptr<Timer> timer;
  const auto read = ReportCompletion(source(pieces), [&](Result<Buffer> result) {
    bytes = std::move(result);
    if (timer) timer->StartAfter(0s);
  });
  while (!bytes) {
    const auto expiry =
        CallAsync([&](Callback<> on_expiry) { timer = context_.loop.CreateTimer(std::move(on_expiry)); });
    timer->StartAfter(kChainRetryInterval);
    co_await expiry;
    timer.reset();
    if (bytes || reconstructed.error().code == ErrorCode::kDataLoss) continue;
    reconstructed = co_await RetryChain(replica, retry, pieces);
    if (reconstructed) co_return reconstructed;
  }
  if (*bytes) on_recoverable_(replica->id);
  co_return std::move(*bytes);
}

// A failure can take a timeout, so only one batch at a time tries the chain until it has succeeded.
Task<Buffer> ReplicaRestorer::RetryChain(ReplicaHandle replica, ChainRetry& retry, const std::vector<PieceId>& pieces) {
  if (!retry.is_allowed || (!retry.has_succeeded && retry.running_count > 0) ||
      !replica->map.scheme.CanTolerate(context_.membership.GetSuspectedSlots() | GetSlotBit(replica->key.slot))) {
    co_return MakeError(ErrorCode::kUnavailable, "the chain of replica {} is not available", FormatId(replica->id));
  }
  const PieceSource chain = CreateChainSource(context_.background_io, replica, {kPriority});
  ++retry.running_count;
  auto reconstructed = co_await chain(pieces);
  --retry.running_count;
  retry.has_succeeded = reconstructed.has_value();
  co_return reconstructed;
}

Task<ChainOptions> ReplicaRestorer::ProbePeers(ReplicaKey key) {
  proto::ProbeReplicaRequest request;
  request.set_replica_id(std::to_underlying(key.id));
  const proto::GroupConfig& group = context_.membership.GetGroupConfig();
  const ErasureScheme scheme = GetErasureScheme(group);
  ChainOptions options{kPriority};
  std::string last_failure;
  std::map<SlotIndex, Task<proto::ReplicaPresence>> probes;
  for (SlotIndex slot = 0; std::cmp_less(slot, group.slots_size()); ++slot) {
    if (slot == key.slot) continue;
    if (HasSlot(context_.membership.GetSuspectedSlots(), slot)) {
      options.avoided_slots |= GetSlotBit(slot);
      last_failure = fmt::format("slot {} is not responding", slot);
      continue;
    }
    *request.mutable_target() = GetSlotTarget(group, slot);
    probes.emplace(slot, CallRpc<proto::ReplicaPresence>(context_.node.rpc_client, GetSlotAddress(group, slot), request,
                                                         kProbeTimeout));
  }
  for (const auto& [slot, probe] : probes) {
    const auto presence = co_await probe;
    if (!presence) {
      options.avoided_slots |= GetSlotBit(slot);
      last_failure = fmt::format("slot {}: {}", slot, presence.error().message);
    } else if (!presence->is_stored()) {
      options.lost_slots |= GetSlotBit(slot);
      if (scheme.CanTolerate(options.lost_slots | GetSlotBit(key.slot))) continue;
      co_return MakeError(ErrorCode::kDataLoss, "{} slots of group {} lack it, including slots {} and {}",
                          scheme.parity_count() + 1, key.group, key.slot, slot);
    }
  }
  if (scheme.CanTolerate(options.lost_slots | options.avoided_slots | GetSlotBit(key.slot))) co_return options;
  co_return MakeError(ErrorCode::kUnavailable, "{}", last_failure);
}

}  // namespace stripecast
