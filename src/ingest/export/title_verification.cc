#include "ingest/export/export_writer.h"
#include "protocol/slot_target.h"
#include "protocol/title_tracks.h"
#include "rpc/rpc_tasks.h"

namespace stripecast {
namespace {

// A dead or silent node fails within seconds; this allows for a long title on a busy disk.
constexpr Duration kScrubTimeout = 1h;

Task<> VerifySlot(RpcClient& nodes, const proto::ReplicaLocation& location, SlotIndex slot, VerifyResult& total) {
  proto::ScrubReplicaRequest request;
  *request.mutable_target() = GetSlotTarget(location.group(), slot);
  request.set_replica_id(location.replica().replica_id());
  const auto result =
      co_await CallRpc<proto::ScrubResult>(nodes, GetSlotAddress(location.group(), slot), request, kScrubTimeout);
  const std::string slot_name = fmt::format("group {} slot {}", location.group().group(), slot);
  if (!result) {
    total.problems.push_back(fmt::format("{} was not checked: {}", slot_name, result.error().message));
    co_return {};
  }
  total.checked_bytes += result->checked_bytes();
  total.damaged_piece_count += result->damaged_piece_count();
  total.repaired_piece_count += result->repaired_piece_count();
  if (const uint32_t lost_count = result->damaged_piece_count() - result->repaired_piece_count(); lost_count > 0) {
    total.problems.push_back(fmt::format("{} has {} damaged pieces that cannot be repaired", slot_name, lost_count));
  }
  co_return {};
}

// A scrub compares pieces with the node's own manifest, so it does not notice a replica of other content. This reads
// the replica with the catalog's manifest. It also hashes an interleaved rendition, or the export of a video track.
Task<> VerifyContent(const TitleContext& context, proto::TitleLocation title, const proto::ReplicaLocation& location) {
  const uint32_t part = GetPartIndex(location.replica());
  auto& replicas = *title.mutable_replicas();
  replicas.erase(std::remove_if(replicas.begin(), replicas.end(),
                                [&](const auto& other) { return GetPartIndex(other.replica()) == part; }),
                 replicas.end());
  *replicas.Add() = location;
  std::vector<uint32_t> parts = {part};
  std::string expected_digest = HasTracks(title.title()) ? "" : GetStorageInfo(title.title(), part).sha256();
  auto write_units = WriteStoredUnits;
  for (const proto::RenditionInfo& rendition : title.title().renditions()) {
    if (rendition.export_tracks().empty() || rendition.export_tracks(0) != part) continue;
    parts = {rendition.export_tracks().begin(), rendition.export_tracks().end()};
    expected_digest = rendition.sha256();
    write_units = WriteTrackExport;
  }
  StoredUnitReader reader(context, std::move(title), parts);
  const ExportHasher hasher;
  Result<> exported = co_await reader.FetchManifests();
  if (exported) exported = co_await write_units(context.loop, reader, hasher.GetSink(), nullptr);
  if (!exported || expected_digest.empty()) co_return exported;
  const std::string digest = hasher.FinishDigest().sha256;
  if (digest == expected_digest) co_return {};
  co_return MakeError(ErrorCode::kDataLoss, "its SHA-256 is {}, expected {}", digest, expected_digest);
}

// A repair leaves the damaged replica until its streams have ended and its group has stored that.
proto::TitleLocation OmitRepairedReplicas(const proto::TitleLocation& title) {
  proto::TitleLocation remaining;
  *remaining.mutable_title() = title.title();
  for (const proto::ReplicaLocation& location : title.replicas()) {
    const auto is_successor = [&location](const proto::ReplicaLocation& other) {
      return !other.is_retiring() && GetPartIndex(other.replica()) == GetPartIndex(location.replica());
    };
    if (!location.is_retiring() || !location.is_damaged() || std::ranges::none_of(title.replicas(), is_successor)) {
      *remaining.add_replicas() = location;
    }
  }
  return remaining;
}

Task<VerifyResult> VerifyReplicas(const TitleContext& context, proto::TitleLocation title) {
  VerifyResult total;
  TaskGroup scrubs;
  for (const proto::ReplicaLocation& location : title.replicas()) {
    for (SlotIndex slot = 0; std::cmp_less(slot, location.group().slots_size()); ++slot) {
      scrubs.AddTask(VerifySlot(context.nodes, location, slot, total));
    }
  }
  co_await scrubs.WaitForResult();
  std::ranges::sort(total.problems);
  const auto get_part = [](const proto::ReplicaLocation& location) { return GetPartIndex(location.replica()); };
  for (const uint32_t part : ListCurrentParts(title.title())) {
    if (std::ranges::count(title.replicas(), part, get_part) > 0) continue;
    total.problems.push_back(DescribePart(title.title(), part) + " has no replica; ingest the source again");
  }
  for (const proto::ReplicaLocation& location : title.replicas()) {
    const Result<> verified = co_await VerifyContent(context, title, location);
    if (verified) continue;
    total.problems.push_back(fmt::format("{} in group {} does not read back as the title's content: {}",
                                         DescribePart(title.title(), GetPartIndex(location.replica())),
                                         location.group().group(), verified.error().message));
  }
  co_return total;
}

bool HasAllReplicas(const proto::TitleLocation& current, const proto::TitleLocation& previous) {
  const auto get_id = [](const proto::ReplicaLocation& location) { return location.replica().replica_id(); };
  return std::ranges::all_of(previous.replicas(), [&](const proto::ReplicaLocation& location) {
    return std::ranges::count(current.replicas(), get_id(location), get_id) > 0;
  });
}

}  // namespace

Task<VerifyResult> RunVerification(const TitleContext& context, std::string name) {
  auto title = co_await CallAsync<proto::TitleLocation>(&CatalogApi::LocateTitle, context.catalog, name);
  while (title) {
    auto result = co_await VerifyReplicas(context, OmitRepairedReplicas(*title));
    if (result->problems.empty()) co_return result;
    // A deletion, a replacement or a move erases replicas, which is no fault.
    auto current = co_await CallAsync<proto::TitleLocation>(&CatalogApi::LocateTitle, context.catalog, name);
    if (current ? HasAllReplicas(*current, *title) : current.error().code != ErrorCode::kNotFound) co_return result;
    title = std::move(current);
  }
  co_return ForwardError(title);
}

}  // namespace stripecast
