#include "gateway/playback/media_cache.h"

#include "auth/credentials.h"
#include "auth/track_mask.h"
#include "base/task_completion.h"
#include "protocol/title_tracks.h"

namespace stripecast {
namespace {

constexpr Duration kIdleTimeout = 60s;

using MediaHandle = std::shared_ptr<PlaybackMedia>;

struct MediaSource {
  Task<std::vector<SourceLayout>> FetchLayouts(const std::vector<TrackName>& names) const {
    std::vector<Task<SourceLayout>> fetches;
    for (const TrackName& name : names)
      fetches.push_back(FetchSourceLayout(group, signed_ticket, TitleId{ticket.title_id()}, FormatTrackName(name)));
    return CollectResults(std::move(fetches));
  }

  std::shared_ptr<GroupClient> group;
  std::string signed_ticket;
  proto::Ticket ticket;
  std::vector<TrackName> renditions;  // From the highest bitrate down.
};

MediaHandle MakeMedia(Presentation presentation, const std::vector<TrackName>& names, std::vector<SourceLayout> layouts,
                      RenditionIndex timing_index) {
  std::map<TrackName, std::pair<TitleId, Checksum>> content_ids;
  for (size_t index = 0; index < names.size(); ++index) content_ids[names[index]] = layouts[index].content_id;
  auto media = std::make_shared<PlaybackMedia>(PresentationFiles(std::move(presentation), content_ids));
  media->timing_index = timing_index;
  for (size_t index = 0; index < names.size(); ++index) {
    std::string().swap(layouts[index].manifest.media_description);  // The presentation has it.
    media->layouts[names[index]] = std::make_shared<const SourceLayout>(std::move(layouts[index]));
  }
  return media;
}

Task<MediaHandle> LoadRenditions(MediaSource source) {
  if (source.renditions.empty())
    co_return MakeError(ErrorCode::kNotFound, "the stream no longer has a rendition of the playback; resume it");
  auto layouts = co_await source.FetchLayouts(source.renditions);
  if (!layouts) co_return ForwardError(layouts);
  std::vector<std::shared_ptr<const Rendition>> renditions;
  for (size_t position = 0; position < layouts->size(); ++position) {
    const Manifest& manifest = (*layouts)[position].manifest;
    auto rendition = Rendition::Create(manifest.timeline, manifest.media_description);
    if (!rendition) co_return ForwardError(rendition);
    const RenditionIndex index = std::get<RenditionName>(source.renditions[position]).rendition;
    renditions.resize(std::max<size_t>(renditions.size(), index + 1));
    renditions[index] = std::move(*rendition);
  }
  co_return MakeMedia(Presentation::FromRenditions(std::move(renditions)), source.renditions, std::move(*layouts),
                      std::get<RenditionName>(source.renditions.front()).rendition);
}

Task<MediaHandle> LoadTracks(MediaSource source) {
  const auto version = co_await FetchTitleInfo(source.group, source.signed_ticket);
  if (!version) co_return ForwardError(version);
  const proto::TrackRevision* revision = FindRevision(*version, source.ticket.track_revision());
  if (revision == nullptr)
    co_return MakeError(ErrorCode::kUnavailable, "a node lacks track revision {}", source.ticket.track_revision());
  std::vector<TrackName> names;
  for (const uint32_t index : revision->tracks()) {
    if (!CoversTrack(source.ticket, index) || std::cmp_greater_equal(index, version->tracks_size())) continue;
    const proto::TrackInfo& track = version->tracks(static_cast<int>(index));
    // No playlist lists these, and their manifests can be large.
    if (track.kind() != proto::TrackInfo::POSTER && track.kind() != proto::TrackInfo::METADATA)
      names.emplace_back(StoredTrackName{track.track_id()});
  }
  auto layouts = co_await source.FetchLayouts(names);
  if (!layouts) co_return ForwardError(layouts);
  std::vector<StoredTrack> tracks;
  for (size_t index = 0; index < names.size(); ++index) {
    SourceLayout& layout = (*layouts)[index];
    tracks.push_back({std::get<StoredTrackName>(names[index]).track_id, layout.manifest.timeline,
                      std::move(layout.manifest.media_description), layout.length,
                      std::ranges::max(layout.manifest.unit_lengths)});
  }
  auto presentation = Presentation::FromTracks(std::move(tracks), *version);
  if (!presentation) co_return ForwardError(presentation);
  const RenditionIndex timing_index = presentation->ListRenditions().front();
  co_return MakeMedia(std::move(*presentation), names, std::move(*layouts), timing_index);
}

}  // namespace

void MediaCache::LoadMedia(std::shared_ptr<GroupClient> group, const std::string& signed_ticket,
                           RenditionMask renditions, Callback<Result<MediaHandle>> done) {
  auto ticket = ReadUnverifiedTicket(signed_ticket);
  if (!ticket) return done(ForwardError(ticket));
  MediaSource source{std::move(group), signed_ticket, std::move(*ticket)};
  const bool has_tracks = HasTracks(source.ticket);
  std::vector<uint64_t> replica_ids;
  const auto add_rendition = [&](const auto& covered) {
    if (!has_tracks && (renditions & GetRenditionBit(covered.rendition())) == 0) return;
    source.renditions.emplace_back(RenditionName{covered.rendition()});
    replica_ids.push_back(covered.replica_id());
  };
  add_rendition(source.ticket);
  std::ranges::for_each(source.ticket.lower_renditions(), add_rendition);

  Entry& entry = entries_[{std::move(replica_ids), source.ticket.track_revision(), source.ticket.track_mask()}];
  entry.use_time = loop_.Now();
  if (entry.media) return done(entry.media);
  entry.waiters.push_back(std::move(done));
  if (entry.waiters.size() > 1) return;
  loads_.AddTask(ReportCompletion(has_tracks ? LoadTracks(std::move(source)) : LoadRenditions(std::move(source)),
                                  [&entry](const Result<MediaHandle>& media) {
                                    entry.media = media.value_or(nullptr);
                                    for (auto& waiter : std::exchange(entry.waiters, {})) waiter(media);
                                  }));
}

void MediaCache::RemoveIdleMedia() {
  const TimePoint now = loop_.Now();
  for (auto& [key, entry] : entries_) {
    if (entry.media.use_count() > 1 || !entry.waiters.empty()) entry.use_time = now;
  }
  std::erase_if(entries_, [now](const auto& entry) { return now > entry.second.use_time + kIdleTimeout; });
}

}  // namespace stripecast
