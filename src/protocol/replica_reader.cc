#include "protocol/replica_reader.h"

#include <algorithm>
#include <map>
#include <numeric>

#include "base/sha256.h"
#include "base/task_completion.h"
#include "erasure/piece_info.h"
#include "protocol/slot_target.h"
#include "rpc/rpc_tasks.h"

namespace stripecast {
namespace {

// A dead or silent node fails much sooner; this allows for a node that has little idle capacity.
constexpr Duration kReadTimeout = 60s;
// A large unit must also get through a slow link.
constexpr uint64_t kMinBytesPerSecond = 32 << 10;
constexpr Duration kManifestTimeout = 10s;
constexpr Duration kAvoidancePeriod = 60s;
constexpr Duration kLateAvoidancePeriod = 2s;
// A viewer's unit is read 4 s before its deadline, which leaves time for a chain in each of the two groups.
constexpr Duration kHedgeDelay = 600ms;

}  // namespace

StripeMap CreateStripeMap(const proto::ReplicaInfo& replica, const Manifest& manifest) {
  StripeMap map{.scheme = GetErasureScheme(replica), .seed = replica.seed(), .unit_count = manifest.unit_count()};
  if (replica.has_compact_layers()) map.tail_layer_masks = ChooseCompactLayers(manifest, map);
  return map;
}

Result<> VerifyPieces(const Manifest& manifest, const StripeMap& map, const std::vector<PieceId>& pieces,
                      ByteSpan bytes) {
  for (const PieceId piece : pieces) {
    const uint32_t length = GetPieceLength(manifest, map, piece);
    if (length > bytes.size() || ComputeChecksum(bytes.first(length)) != GetPieceChecksum(manifest, map, piece)) {
      return MakeError(ErrorCode::kDataLoss, "piece {:#x} was received with a wrong checksum", piece.Encode());
    }
    bytes = bytes.subspan(length);
  }
  return {};
}

ReplicaReader::ReplicaReader(EventLoop& loop, RpcClient& client, proto::ReplicaLocation location, bool is_for_rebuild)
    : loop_(loop), client_(client), location_(std::move(location)), is_for_rebuild_(is_for_rebuild) {}

void ReplicaReader::AvoidSlot(SlotIndex slot) { avoidance_end_times_[slot] = loop_.Now() + kAvoidancePeriod; }

std::vector<SlotIndex> ReplicaReader::OrderSlots(SlotIndex preferred_slot) {
  std::vector<SlotIndex> slots(location_.group().slots_size());
  std::iota(slots.begin(), slots.end(), 0);
  std::ranges::rotate(slots, slots.begin() + static_cast<ptrdiff_t>(loop_.GenerateRandom() % slots.size()));
  std::ranges::stable_sort(slots, {}, [&, now = loop_.Now()](SlotIndex slot) {
    return std::pair(std::max(now, avoidance_end_times_[slot]), slot != preferred_slot);
  });
  return slots;
}

Task<Buffer> ReplicaReader::FetchManifest(std::string manifest_sha256) {
  proto::GetManifestRequest request;
  request.set_replica_id(location_.replica().replica_id());
  std::string last_error;
  bool has_corrupt_copy = false;
  bool may_have_intact_copy = false;
  for (const SlotIndex slot : OrderSlots(request.replica_id() % location_.group().slots_size())) {
    auto manifest =
        co_await CallRpc<Buffer>(client_, GetSlotAddress(location_.group(), slot), request, kManifestTimeout);
    if (manifest && ComputeSha256(manifest->span()) == manifest_sha256) co_return manifest;
    last_error = manifest ? "the SHA-256 differs from the catalog's" : manifest.error().message;
    const ErrorCode code = manifest ? ErrorCode::kDataLoss : manifest.error().code;
    has_corrupt_copy |= code == ErrorCode::kDataLoss;
    may_have_intact_copy |= code != ErrorCode::kDataLoss && code != ErrorCode::kNotFound;
    AvoidSlot(slot);
  }
  co_return MakeError(has_corrupt_copy && !may_have_intact_copy ? ErrorCode::kDataLoss : ErrorCode::kUnavailable,
                      "no node of group {} returned the manifest of replica {:016x}: {}", location_.group().group(),
                      request.replica_id(), last_error);
}

Task<std::vector<Buffer>> ReplicaReader::ReadPieces(const Manifest& manifest, std::vector<PieceId> pieces,
                                                    const std::optional<ViewerRead>& viewer_read) {
  if (map_.unit_count == 0) map_ = CreateStripeMap(location_.replica(), manifest);
  std::map<SlotIndex, std::vector<size_t>> indexes_by_slot;
  for (size_t index = 0; index < pieces.size(); ++index) indexes_by_slot[map_.GetSlot(pieces[index])].push_back(index);

  std::map<SlotIndex, Task<Buffer>> reads;
  for (const auto& [slot, indexes] : indexes_by_slot) {
    std::vector<PieceId> slot_pieces;
    for (const size_t index : indexes) slot_pieces.push_back(pieces[index]);
    reads.emplace(slot, ReadPiecesOfSlot(manifest, slot, std::move(slot_pieces), viewer_read));
  }

  std::vector<Buffer> buffers(pieces.size());
  for (const auto& [slot, read] : reads) {
    const auto bytes = co_await read;
    if (!bytes) co_return ForwardError(bytes);
    size_t offset = 0;
    for (const size_t index : indexes_by_slot[slot]) {
      buffers[index] = bytes->Slice(offset, GetPieceLength(manifest, map_, pieces[index]));
      offset += buffers[index].size();
    }
  }
  co_return buffers;
}

Task<Buffer> ReplicaReader::ReadPiecesOfSlot(const Manifest& manifest, SlotIndex slot, std::vector<PieceId> pieces,
                                             std::optional<ViewerRead> viewer_read) {
  proto::ReadPiecesRequest request;
  request.set_replica_id(location_.replica().replica_id());
  request.set_is_for_rebuild(is_for_rebuild_);
  if (viewer_read) *request.mutable_viewer_priority() = viewer_read->priority;
  for (const PieceId piece : pieces) request.add_pieces(piece.Encode());

  // With more avoided slots than parities, no reconstruction can do without them all, so the holder is asked first.
  std::vector<SlotIndex> senders = OrderSlots(slot);
  const auto is_avoided = [now = loop_.Now()](TimePoint end_time) { return end_time > now; };
  if (std::cmp_greater(std::ranges::count_if(avoidance_end_times_, is_avoided), map_.scheme.parity_count())) {
    std::ranges::stable_partition(senders, [slot](SlotIndex sender) { return sender == slot; });
  }
  // One working sender gets a second attempt after the tolerated faults. An avoided holder may have recovered.
  senders.resize(map_.scheme.parity_count() + 2);
  if (std::ranges::count(senders, slot) == 0) senders.push_back(slot);

  Result<Buffer> result = std::unexpected(Error());
  bool is_first_answered = false;
  std::unique_ptr<Timer> timer;
  TaskGroup attempts;
  for (size_t count = 0; !result && (count < senders.size() || attempts.running_count() > 0); ++count) {
    const auto wakeup = CallAsync([&](Callback<> on_expiry) { timer = loop_.CreateTimer(std::move(on_expiry)); });
    if (count < senders.size()) {
      if (viewer_read && viewer_read->is_hedged) timer->StartAfter(kHedgeDelay);
      attempts.AddTask(
          ReportCompletion(ReadFromSender(manifest, senders[count], request, pieces), [&, count](Result<Buffer> bytes) {
            is_first_answered |= count == 0;
            if (!result) result = std::move(bytes);
            timer->StartAfter(0s);
          }));
    }
    co_await wakeup;
  }
  // The first sender has been overtaken. It may only be busy, so it is avoided for less time than after a failure.
  if (result && !is_first_answered) avoidance_end_times_[senders.front()] = loop_.Now() + kLateAvoidancePeriod;
  if (result) co_return result;
  co_return MakeError(result.error().code, "cannot read or reconstruct slot {} of group {} at unit {}: {}", slot,
                      location_.group().group(), map_.GetCoveredUnits(pieces.front()).begin, result.error().message);
}

Task<Buffer> ReplicaReader::ReadFromSender(const Manifest& manifest, SlotIndex sender,
                                           const proto::ReadPiecesRequest& request,
                                           const std::vector<PieceId>& pieces) {
  uint64_t length = 0;
  for (const PieceId piece : pieces) length += GetPieceLength(manifest, map_, piece);
  const Duration timeout = kReadTimeout + std::chrono::seconds(length / kMinBytesPerSecond);
  auto bytes = co_await CallRpc<Buffer>(client_, GetSlotAddress(location_.group(), sender), request, timeout);
  const Result<> verified = bytes ? VerifyPieces(manifest, map_, pieces, bytes->span()) : ForwardError(bytes);
  avoidance_end_times_[sender] = verified ? TimePoint() : loop_.Now() + kAvoidancePeriod;
  if (!verified) co_return ForwardError(verified);
  co_return bytes;
}

}  // namespace stripecast
