#include "packaging/presentation.h"

#include <algorithm>
#include <functional>
#include <ranges>
#include <set>

#include "media/timeline/segment_timing.h"
#include "protocol/catalog.pb.h"

namespace stripecast {
namespace {

std::optional<TrackLocation> LocateVersionTrack(const Presentation& presentation, uint32_t index) {
  return presentation.FindVersionTrack(index).and_then(std::bind_front(&Presentation::FindTrack, &presentation));
}

bool IsValidLayout(const proto::ImageTiles& tiles) {
  return tiles.column_count() > 0 && tiles.row_count() > 0 && tiles.image_duration_us() > 0;
}

// Returns what other encodes of an audio track share.
std::string GetAudioKey(const proto::MediaTrack& track) {
  return fmt::format("{} {} {} {} {}", track.codec_name(), track.channel_count(), track.label().language(),
                     fmt::join(track.label().roles(), ","), track.label().name());
}

std::vector<RenditionIndex> SortByBitrate(const Presentation& presentation) {
  std::vector<RenditionIndex> indexes = presentation.ListRenditions();
  std::ranges::stable_sort(indexes, {},
                           [&](RenditionIndex index) { return presentation.renditions[index]->mean_bits_per_second; });
  return indexes;
}

using TrackLists = std::vector<std::vector<TrackLocation>>;

// Returns the union of `lists` by the result of `get_key`. A key occurs as often as in the list that has it most often.
std::vector<TrackLocation> UniteTracks(const TrackLists& lists, auto get_key) {
  std::vector<TrackLocation> locations;
  std::set<std::pair<std::string, size_t>> listed_occurrences;
  for (const auto& list : lists) {
    std::map<std::string, size_t> counts;
    for (const TrackLocation location : list) {
      const std::string key = get_key(location);
      if (listed_occurrences.emplace(key, counts[key]++).second) locations.push_back(location);
    }
  }
  return locations;
}

// Returns the tracks from `first_track` to `get_end(rendition)` of each rendition, from the lowest bitrate up.
TrackLists ListInterleavedTracks(const Presentation& presentation, TrackIndex first_track, auto get_end) {
  TrackLists lists;
  for (const RenditionIndex rendition : SortByBitrate(presentation)) {
    auto& list = lists.emplace_back();
    for (TrackIndex track = first_track; track < get_end(*presentation.renditions[rendition]); ++track)
      list.push_back({rendition, track});
  }
  return lists;
}

// Returns the audio of each export, from the lowest bitrate up. Those whose video is not listed are last.
TrackLists ListExportedAudio(const Presentation& presentation) {
  auto exports = presentation.exports;
  std::ranges::stable_sort(exports, {}, [&](const auto& tracks) {
    const auto video = tracks.empty() ? std::nullopt : LocateVersionTrack(presentation, tracks[0]);
    return video ? presentation.renditions[video->rendition]->mean_bits_per_second : UINT64_MAX;
  });
  TrackLists lists;
  for (const auto& tracks : exports) {
    auto& list = lists.emplace_back();
    for (const uint32_t index : tracks | std::views::drop(1)) {
      if (const auto audio = LocateVersionTrack(presentation, index)) list.push_back(*audio);
    }
  }
  return lists;
}

}  // namespace

Result<Presentation> Presentation::FromTracks(std::vector<StoredTrack> tracks, const proto::TitleInfo& version) {
  Presentation presentation;
  for (StoredTrack& track : tracks) {
    proto::MediaDescription description;
    if (description.ParseFromString(track.media_description) && description.tracks().empty()) {
      if (!description.subtitles().empty())
        presentation.stored_subtitles.push_back({track.track_id, description.subtitles(0), track.length});
      const PreviewTrack preview{track.track_id, std::move(track.timeline), description, track.max_unit_length};
      if (IsValidLayout(description.image_tiles())) presentation.tiles = preview;
      if (description.iframes().interval_us() > 0) presentation.iframes = preview;
      if (description.has_chapter_list()) presentation.chapters = preview;
      continue;
    }
    auto rendition = Rendition::Create(std::move(track.timeline), track.media_description, track.track_id);
    if (!rendition) return ForwardError(rendition);
    presentation.renditions.push_back(std::move(*rendition));
  }
  if (presentation.ListRenditions().empty())
    return MakeError(ErrorCode::kNotFound, "none of the playback's {} tracks is video", tracks.size());
  for (const proto::TrackInfo& info : version.tracks()) presentation.version_track_ids.push_back(info.track_id());
  for (const proto::RenditionInfo& info : version.renditions())
    presentation.exports.emplace_back(info.export_tracks().begin(), info.export_tracks().end());
  return presentation;
}

bool Presentation::AllowsDirectDelivery() const {
  return std::ranges::none_of(renditions,
                              [](const auto& rendition) { return rendition && rendition->media->IsTransportStream(); });
}

TrackName Presentation::GetTrackName(TrackLocation location) const {
  if (const auto track_id = renditions[location.rendition]->track_id) return StoredTrackName{*track_id};
  const bool is_converted = location.track == kVideoTrack && ChooseVideoTimescale() != 0;
  return PackagedTrackName{location.rendition, location.track,
                           is_converted ? PackagingVersion::kCommonTimescale : PackagingVersion::kSourceTimescale};
}

std::optional<TrackLocation> Presentation::FindTrack(const TrackName& name) const {
  const auto* stored = std::get_if<StoredTrackName>(&name);
  const auto* packaged = std::get_if<PackagedTrackName>(&name);
  for (RenditionIndex index = 0; index < renditions.size(); ++index) {
    const Rendition* rendition = renditions[index].get();
    if (rendition == nullptr) continue;
    if (stored != nullptr && rendition->track_id == stored->track_id) return TrackLocation{index, 0};
    if (packaged != nullptr && !rendition->track_id && packaged->rendition == index &&
        packaged->track < rendition->tracks.size())
      return TrackLocation{index, packaged->track};
  }
  return std::nullopt;
}

std::optional<TrackName> Presentation::FindVersionTrack(uint32_t index) const {
  if (index >= version_track_ids.size()) return std::nullopt;
  return StoredTrackName{version_track_ids[index]};
}

std::string Presentation::GetTrackDirectory(TrackLocation location) const {
  return fmt::format("tracks/{}/", FormatTrackName(GetTrackName(location)));
}

std::string Presentation::GetSubtitleDirectory(size_t index) const {
  if (stored_subtitles.empty()) return fmt::format("subtitles/{}/", index);
  return fmt::format("tracks/{}/", FormatTrackName(StoredTrackName{stored_subtitles[index].track_id}));
}

std::vector<RenditionIndex> Presentation::ListRenditions() const {
  std::vector<RenditionIndex> indexes;
  for (RenditionIndex index = 0; index < renditions.size(); ++index) {
    if (renditions[index] && renditions[index]->IsVideo(0)) indexes.push_back(index);
  }
  return indexes;
}

RenditionIndex Presentation::FindLowestRendition() const { return SortByBitrate(*this).front(); }

std::vector<TrackLocation> Presentation::ListAudioTracks() const {
  const auto get_key = [this](TrackLocation location) {
    return GetAudioKey(GetMedia(location.rendition).GetTrack(location.track));
  };
  if (!renditions[FindLowestRendition()]->track_id) {
    const auto count_tracks = [](const Rendition& rendition) { return rendition.tracks.size(); };
    return UniteTracks(ListInterleavedTracks(*this, kVideoTrack + 1, count_tracks), get_key);
  }
  const TrackLists exported_audio = ListExportedAudio(*this);
  std::vector<TrackLocation> locations = UniteTracks(exported_audio, get_key);
  for (TrackLocation location; location.rendition < renditions.size(); ++location.rendition) {
    const bool is_added = std::ranges::count(exported_audio | std::views::join, location) == 0;
    if (is_added && !renditions[location.rendition]->IsVideo(0)) locations.push_back(location);
  }
  return locations;
}

std::vector<const proto::SubtitleTrack*> Presentation::ListSubtitles() const {
  std::vector<const proto::SubtitleTrack*> tracks;
  for (const StoredSubtitles& subtitles : stored_subtitles) tracks.push_back(&subtitles.track);
  const auto count_subtitles = [](const Rendition& rendition) { return rendition.subtitle_digests.size(); };
  const auto get_key = [this](TrackLocation location) {
    return renditions[location.rendition]->subtitle_digests[location.track];
  };
  for (const auto& [rendition, track] : UniteTracks(ListInterleavedTracks(*this, 0, count_subtitles), get_key)) {
    tracks.push_back(&GetMedia(rendition).description().subtitles(static_cast<int>(track)));
  }
  return tracks;
}

uint32_t Presentation::ChooseVideoTimescale() const {
  std::set<uint32_t> timescales;
  for (const RenditionIndex index : ListRenditions())
    timescales.insert(GetMedia(index).GetMovieTrack(kVideoTrack).timescale);
  return timescales.size() > 1 ? kCommonVideoTimescale : 0;
}

Duration Presentation::GetMaxSegmentDuration() const {
  Duration duration{};
  for (const auto& rendition : renditions) {
    if (!rendition) continue;
    for (const SegmentList& track : rendition->tracks) duration = std::max(duration, track.max_duration);
  }
  return duration;
}

std::map<Duration, Duration> Presentation::ListLongGops() const {
  std::map<Duration, Duration> gops;
  for (const RenditionIndex index : ListRenditions()) {
    const Rendition& rendition = *renditions[index];
    const Timeline& timeline = rendition.timeline;
    const RenditionMedia& media = *rendition.media;
    const uint32_t timescale = media.GetMovieTrack(kVideoTrack).timescale;
    for (const Segment& segment : std::span(rendition.tracks[kVideoTrack].segments).subspan(1)) {
      if (timeline.StartsOnKeyframe(segment.first_unit)) continue;
      const auto keyframe_unit = static_cast<int>(timeline.FindPreRollStart(segment.first_unit));
      const int64_t start_ticks = std::max<int64_t>(0, GetSegmentTime(media.GetTrack(kVideoTrack), keyframe_unit));
      Duration& end_time = gops[ConvertTicksToDuration(start_ticks, timescale)];
      end_time = std::max(end_time, ConvertTicksToDuration(segment.end_ticks, timescale));
    }
  }
  return gops;
}

TimescaleChange Presentation::GetTimescaleChange(TrackLocation location) const {
  const RenditionMedia& media = GetMedia(location.rendition);
  return TrackPackager(media.GetTrack(location.track), media.GetMovieTrack(location.track), ChooseVideoTimescale())
      .timescale_change();
}

Duration Presentation::GetDuration() const {
  const Rendition& lowest = *renditions[FindLowestRendition()];
  Duration duration = std::ranges::max_element(lowest.tracks, {}, &SegmentList::end_time)->end_time;
  for (const auto& rendition : renditions) {
    if (rendition && !rendition->IsVideo(0)) duration = std::max(duration, rendition->tracks[0].end_time);
  }
  return duration;
}

}  // namespace stripecast
