#include "tests/simulation/system/track_workload.h"

#include <spdlog/spdlog.h>

#include "client/api/headend_client.h"
#include "protocol/title_tracks.h"
#include "tests/simulation/system/invariant.h"
#include "tests/simulation/system/synthetic_dub.h"

namespace stripecast {

TrackWorkload::TrackWorkload(SimulatedCluster& cluster, SimulatedProcess& process, HeadendClient& headends,
                             TitleClient& titles)
    : world_(cluster.world()),
      titles_(titles),
      catalog_(headends),
      nodes_(RpcClient::Create(process.runtime(), [token = cluster.token()] { return token; })),
      context_{process.loop(), headends, catalog_, *nodes_} {
  SyntheticTitle& content = contents_.emplace_back(SyntheticTitle::Generate(kTitleName, world_.random()));
  content.AddAudioTrack(/*has_equal_boundaries=*/true, world_.random());
  const auto ingest = [&](auto done) { titles.IngestTitle(content.MakeIngestRequest(), done); };
  RequireSuccess(world_.Await<IngestResult>(ingest), "Liveness: an ingest into a healthy cluster");
  const ApiRequest request{"PUT", fmt::format("/v1/titles/{}/preparation", kTitleName), {{"replicas", 2}}};
  RequireSuccess(world_.Await<Json>([&](auto done) { headends.Call(request, done); }), "Liveness: a preparation");
}

Task<> TrackWorkload::ChangeTracks() {
  const auto location = co_await CallAsync<proto::TitleLocation>(&CatalogApi::LocateTitle, catalog_, kTitleName);
  if (!location) co_return {};
  CompareTracks(location->title());
  if (added_ids_.empty() || world_.random().DrawBoolean(0.6)) co_return co_await AddTrack(location->title());
  co_return co_await RemoveTrack(location->title());
}

Task<> TrackWorkload::AddTrack(const proto::TitleInfo& base) {
  SyntheticDub dub(contents_.emplace_back(SyntheticTitle::Generate(kTitleName, world_.random())));
  proto::BeginIngestRequest request;
  request.set_name(kTitleName);
  request.set_base_version(base.version());
  request.set_base_track_revision(GetCurrentRevision(base).revision());
  const auto added = co_await RunIngestAttempts(context_, request, dub, /*on_progress=*/nullptr);
  spdlog::info("adding track {:016x}: {}", dub.track_id(), added ? "acknowledged" : added.error().message);
  if (added) added_ids_.insert(dub.track_id());
  co_return {};
}

Task<> TrackWorkload::RemoveTrack(const proto::TitleInfo& base) {
  const uint64_t track_id = added_ids_.extract(added_ids_.begin()).value();
  proto::RemoveTracksRequest request;
  request.set_base_version(base.version());
  request.set_base_track_revision(GetCurrentRevision(base).revision());
  request.add_track_ids(track_id);
  const auto removed = co_await CallAsync<proto::TitleInfo>(&CatalogApi::RemoveTracks, catalog_, kTitleName, request);
  spdlog::info("removing track {:016x}: {}", track_id, removed ? "acknowledged" : removed.error().message);
  if (removed) removed_ids_.insert(track_id);
  co_return {};
}

void TrackWorkload::CompareTracks(const proto::TitleInfo& version) {
  const auto is_listed = [&](uint64_t id) {
    return FindTrackIndex(version, GetCurrentRevision(version), id).has_value();
  };
  if (std::ranges::all_of(added_ids_, is_listed) && std::ranges::none_of(removed_ids_, is_listed)) return;
  violation_ = fmt::format("Durability: track revision {} undoes an acknowledged change",
                           GetCurrentRevision(version).revision());
  spdlog::info("{}", violation_);
}

proto::TitleLocation TrackWorkload::LocateTitle() {
  const auto locate = [this](auto done) { catalog_.LocateTitle(kTitleName, done); };
  return RequireSuccess(world_.Await<proto::TitleLocation>(locate),
                        "Durability: the lookup of a title with changed tracks");
}

void TrackWorkload::CheckTracks() {
  CompareTracks(LocateTitle().title());
  CheckInvariant(violation_.empty(), "{}", violation_);
  const ExportRequest request{
      .name = kTitleName, .scope = ExportScope::kStoredParts, .sink = [](ByteSpan) { return Result<>(); }};
  RequireSuccess(world_.Await<proto::TitleInfo>([&](auto done) { titles_.ExportTitle(request, done); }),
                 "Durability: the export of all tracks");
}

std::string TrackWorkload::FindMissingCopy(size_t min_count) {
  const proto::TitleLocation location = LocateTitle();
  std::map<uint64_t, std::multiset<uint32_t>> tracks_by_seed;
  for (const proto::ReplicaLocation& replica : location.replicas()) {
    if (!replica.is_retiring()) tracks_by_seed[replica.replica().seed()].insert(replica.replica().track());
  }
  const std::vector<uint32_t> tracks = ListCurrentParts(location.title());
  for (const auto& [seed, copy_tracks] : tracks_by_seed) {
    if (!std::ranges::is_permutation(copy_tracks, tracks)) return "Placement: a copy lacks a track";
  }
  return tracks_by_seed.size() >= min_count ? "" : "Placement: a title has fewer copies than were prepared";
}

}  // namespace stripecast
