#include "node/storage/scrubber.h"

#include <spdlog/spdlog.h>

#include "base/hash.h"
#include "io/loop_tasks.h"

namespace stripecast {
namespace {

constexpr size_t kMaxConcurrentReadCount = 2;
constexpr Duration kMaxSchedulingPeriod = 60s;
constexpr Duration kRetryDelay = 2s;

}  // namespace

Scrubber::Scrubber(const StorageContext& context)
    : context_(context),
      scrubbed_bytes_(
          GetCounter(context.node.runtime.metrics, "scrubbed_bytes_total", "Bytes that scrubs found intact.")),
      repairer_(context),
      queue_lock_(context.loop, 1),
      read_limit_(context.loop, kMaxConcurrentReadCount) {
  context_.store.SetDamageHandler([this](ReplicaId id, std::optional<PieceId> piece) {
    if (!repairer_.HasDamage(id)) QueueScrub(id);
    if (piece) repairer_.RepairPiece(id, *piece, nullptr);
  });
  tasks_.AddTask(QueueDueScrubs());
}

Task<> Scrubber::QueueDueScrubs() {
  const Duration interval = std::max<Duration>(context_.node.options.scrub_interval, 1s);
  const uint64_t seed = std::to_underlying(context_.membership.GetNodeId());
  Duration previous_time = context_.loop.GetWallTime().time_since_epoch();
  while (true) {
    co_await SleepFor(context_.loop, std::min(interval / 8, kMaxSchedulingPeriod));
    const Duration time = context_.loop.GetWallTime().time_since_epoch();
    for (const auto& [file, size] : context_.directory.file_sizes()) {
      const Duration phase(MixHash(seed, std::to_underlying(file.key.id)) % interval.count());
      if ((previous_time + phase) / interval < (time + phase) / interval) QueueScrub(file.key.id);
    }
    previous_time = time;
  }
}

void Scrubber::QueueScrub(ReplicaId id) {
  if (queued_replicas_.insert(id).second) tasks_.AddTask(RunQueuedScrub(id));
}

Task<> Scrubber::RunQueuedScrub(ReplicaId id) {
  while (context_.store.HasReplica(id)) {
    auto lock = co_await queue_lock_.Acquire();
    const auto result = co_await ScrubReplica(id);
    lock->reset();
    if (result && !repairer_.HasDamage(id)) break;
    do {
      co_await SleepFor(context_.loop, kRetryDelay);
    } while (repairer_.HasDamage(id));
  }
  queued_replicas_.erase(id);
  co_return {};
}

Task<proto::ScrubResult> Scrubber::ScrubReplica(ReplicaId id) {
  const auto replica = co_await context_.store.LoadLayout(id);
  if (!replica) co_return ForwardError(replica);
  const ReplicaKey key = (*replica)->key;
  proto::ScrubResult result;
  auto manifest = co_await context_.store.ReadManifest(key);
  if (!manifest && !IndicatesDamage(manifest.error())) co_return ForwardError(manifest);
  if (!manifest) {
    manifest = co_await context_.store.RepairManifest(key);
    result.set_damaged_piece_count(1);
    result.set_repaired_piece_count(manifest ? 1 : 0);
  }

  TaskGroup checks;
  for (uint32_t layer = 0; layer <= context_.store.GetStoredMirrorLevel(id); ++layer) {
    const std::vector<PieceId> pieces = (*replica)->map.ListPieces(key.slot, layer);
    for (const PieceId piece : pieces) {
      auto permit = co_await read_limit_.Acquire();
      checks.AddTask(ScrubPiece(*replica, piece, std::move(*permit), result));
    }
  }
  const auto checked = co_await checks.WaitForResult();
  if (!checked) co_return ForwardError(checked);
  if (const auto valid = context_.store.CheckKey(key); !valid) co_return ForwardError(valid);

  if (result.damaged_piece_count() > 0) {
    spdlog::warn("replica {} had {} damaged pieces on slot {}; {} were repaired", FormatId(id),
                 result.damaged_piece_count(), key.slot, result.repaired_piece_count());
  }
  if (!repairer_.HasDamage(id)) co_await context_.store.SetDamageFlag(key, false);
  co_return result;
}

Task<> Scrubber::ScrubPiece(ReplicaHandle replica, PieceId piece, Permit permit, proto::ScrubResult& result) {
  auto bytes = co_await CallAsync<Buffer>(&BackgroundIo::ReadPiece, context_.background_io, replica, piece,
                                          BackgroundClass::kIdle);
  permit.reset();
  if (bytes) {
    result.set_checked_bytes(result.checked_bytes() + bytes->size());
    scrubbed_bytes_.Increment(static_cast<double>(bytes->size()));
  } else if (context_.store.LocatePiece(*replica, piece)) {
    if (!IndicatesDamage(bytes.error())) co_return ForwardError(bytes);
    const auto repaired = co_await CallAsync(&Repairer::RepairPiece, repairer_, replica->id, piece);
    result.set_damaged_piece_count(result.damaged_piece_count() + 1);
    result.set_repaired_piece_count(result.repaired_piece_count() + (repaired ? 1 : 0));
  }
  co_return {};
}

}  // namespace stripecast
