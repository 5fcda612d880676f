#include "node/storage/replicator.h"

#include "protocol/replica_reader.h"

namespace stripecast {
namespace {

// A slot's mirror layer of a short title is only a piece or two, so its syncs dominate unless many overlap.
constexpr size_t kMaxConcurrentMirrorCount = 16;
constexpr size_t kMaxConcurrentCopyCount = 4;

Callback<size_t> CreateByteCounter(prometheus::Registry& metrics) {
  return [&counter = GetCounter(metrics, "replication_bytes_total", "Bytes written for mirror layers and copies.")](
             size_t length) { counter.Increment(static_cast<double>(length)); };
}

}  // namespace

Replicator::Replicator(const StorageContext& context)
    : context_(context),
      builder_(context, BackgroundClass::kIdle, CreateByteCounter(context.node.runtime.metrics)),
      mirror_limit_(context.loop, kMaxConcurrentMirrorCount),
      copy_limit_(context.loop, kMaxConcurrentCopyCount) {}

Task<> Replicator::BuildMirror(ReplicaId id, uint32_t level, SlotMask faulty_slots) {
  const auto permit = co_await mirror_limit_.Acquire();
  auto built = co_await builder_.BuildMirrorLayers(id, level, faulty_slots);
  if (!built || context_.store.GetStoredMirrorLevel(id) >= level) co_return built;
  co_return MakeError(ErrorCode::kFailedPrecondition, "a newer marker removed mirror layers of replica {}",
                      FormatId(id));
}

Task<> Replicator::CopyReplica(ReplicaKey key, proto::CopyReplicaRequest request) {
  if (!IsValidLocation(request.source())) {
    co_return MakeError(ErrorCode::kInvalidArgument, "cannot copy a replica of {} slots from a group of {} slots",
                        request.source().replica().group_size(), request.source().group().slots_size());
  }
  const auto lock = co_await context_.store.LockReplica(key.id);
  if (context_.store.HasReplica(key.id)) co_return context_.store.CheckKey(key);
  const auto permit = co_await copy_limit_.Acquire();

  ReplicaReader reader(context_.loop, context_.node.rpc_client, request.source());
  const auto manifest = co_await reader.FetchManifest(request.manifest_sha256());
  if (!manifest) co_return ForwardError(manifest);
  const ManifestFile file{request.replica(), *manifest};
  const auto replica = co_await context_.store.ComputeLayout(key, file);
  if (!replica) co_return ForwardError(replica);

  const PieceSource source = CreateRemoteSource(context_.node, *replica, request.source(), BackgroundClass::kIdle);
  auto stored = co_await builder_.BuildLayer(*replica, 0, source);
  if (stored) stored = co_await context_.store.StoreManifest(key, file);
  co_return stored;
}

}  // namespace stripecast
