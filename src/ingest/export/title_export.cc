#include "base/quote.h"
#include "ingest/export/export_writer.h"
#include "io/loop_tasks.h"
#include "protocol/title_tracks.h"

namespace stripecast {
namespace {

// Returns the parts that are written together, for each such group in order.
std::vector<std::vector<uint32_t>> SelectParts(const proto::TitleInfo& title, const ExportRequest& request) {
  if (request.scope == ExportScope::kStoredParts) {
    std::vector<std::vector<uint32_t>> groups;
    for (const uint32_t part : ListCurrentParts(title)) groups.push_back({part});
    return groups;
  }
  if (!HasTracks(title)) return {{request.rendition}};
  const auto& export_tracks = title.renditions(static_cast<int>(request.rendition)).export_tracks();
  std::vector<uint32_t> tracks(export_tracks.begin(), export_tracks.end());
  for (const auto kind : {proto::TrackInfo::AUDIO, proto::TrackInfo::VIDEO, proto::TrackInfo::SUBTITLES}) {
    if (request.scope != ExportScope::kAllTracks) break;
    std::ranges::copy_if(ListTracks(title, GetCurrentRevision(title), kind), std::back_inserter(tracks),
                         [&](uint32_t track) { return std::ranges::count(export_tracks, track) == 0; });
  }
  return {tracks};
}

Task<> WriteHeader(EventLoop& loop, const std::shared_ptr<UnitSink>& sink, std::string header) {
  return ComputeOnWorker(
      loop, [sink, header = std::move(header)] { return header.empty() ? Result<>() : (*sink)(AsBytes(header)); });
}

}  // namespace

Task<proto::TitleInfo> RunExport(const TitleContext& context, ExportRequest request) {
  StoredUnitReader::Locator locate = MakeLocator(context, request.name);
  if (request.is_orphaned) locate = [&] { return LocateOrphanedTitle(context, request.name); };
  auto location = co_await locate();
  if (!location) co_return ForwardError(location);
  const proto::TitleInfo& title = location->title();
  if (std::cmp_greater_equal(request.rendition, title.renditions_size())) {
    co_return MakeError(ErrorCode::kInvalidArgument, "title {} has no rendition {}; it has {}", QuoteText(request.name),
                        request.rendition, title.renditions_size());
  }

  const std::vector<std::vector<uint32_t>> groups = SelectParts(title, request);
  uint64_t total_bytes = 0;
  for (const std::vector<uint32_t>& parts : groups) {
    for (const uint32_t part : parts) total_bytes += GetStorageInfo(title, part).data_bytes();
  }
  uint64_t done_bytes = 0;
  const std::function<void(size_t)> on_written = [&](size_t length) {
    if (request.on_progress) request.on_progress(done_bytes += length, total_bytes);
  };
  const auto sink = std::make_shared<UnitSink>(std::move(request.sink));
  const UnitSink write_bytes = [sink](ByteSpan bytes) { return (*sink)(bytes); };
  const auto write_units =
      HasTracks(title) && request.scope != ExportScope::kStoredParts ? WriteTrackExport : WriteStoredUnits;
  for (const std::vector<uint32_t>& parts : groups) {
    StoredUnitReader reader(context, *location, parts, locate);
    auto status = co_await reader.FetchManifests();
    if (!status) co_return ForwardError(status);
    std::string header;
    if (request.on_manifest) header = request.on_manifest(title, parts.front(), reader.manifests().front());
    if (!header.empty()) status = co_await WriteHeader(context.loop, sink, std::move(header));
    if (status) status = co_await write_units(context.loop, reader, write_bytes, on_written);
    if (!status) co_return ForwardError(status);
  }
  co_return title;
}

Task<TitleManifests> RunManifestFetch(const TitleContext& context, std::string name) {
  const StoredUnitReader::Locator locate = MakeLocator(context, name);
  const auto location = co_await locate();
  if (!location) co_return ForwardError(location);
  auto manifests = co_await FetchManifests(context, *location, ListCurrentParts(location->title()), locate);
  if (!manifests) co_return ForwardError(manifests);
  co_return TitleManifests{location->title(), std::move(*manifests)};
}

}  // namespace stripecast
