// The part of PresentationFiles that resolves the paths of docs/players.md.
#include <absl/strings/str_split.h>

#include <algorithm>

#include "auth/signed_url.h"
#include "base/quote.h"
#include "gateway/playback/presentation_files.h"
#include "packaging/previews.h"
#include "packaging/segmenter/unit_packaging.h"
#include "packaging/track_attributes.h"

namespace stripecast {
namespace {

constexpr const char* kPlaylistType = "application/vnd.apple.mpegurl";
constexpr const char* kCuesType = "text/vtt; charset=utf-8";
// Bounds the client's text in an error message.
constexpr size_t kMaxQuotedLength = 100;

const char* GetMediaType(bool is_video) { return is_video ? "video/mp4" : "audio/mp4"; }

FilePlan MakeTextPlan(const char* content_type, std::string_view text) {
  return {content_type, {Buffer::CopyFrom(AsBytes(text))}};
}

// Any short range is valid, so that the playlists of another release may list other segments.
std::optional<Segment> ParseUnitRange(std::string_view stem, const Timeline& timeline,
                                      std::span<const Segment> segments) {
  const size_t dash_index = stem.find('-');
  const auto first = ParseCanonicalNumber(stem.substr(0, dash_index));
  const auto last = ParseCanonicalNumber(stem.substr(dash_index + 1));
  if (!first || !last || *first > *last || *last >= timeline.unit_count()) return std::nullopt;
  const Segment range{static_cast<UnitIndex>(*first), static_cast<UnitIndex>(*last)};
  const auto listed = std::ranges::lower_bound(segments, range.last_unit, {}, &Segment::last_unit);
  const bool is_within_listed = listed != segments.end() && listed->first_unit <= range.first_unit;
  const Duration duration = timeline.GetEndTime(range.last_unit) - timeline.GetStartTime(range.first_unit);
  return is_within_listed || first == last || duration <= kMaxSegmentDuration ? std::optional(range) : std::nullopt;
}

// `stem` is a segment's name without its extension.
std::optional<Segment> FindSegment(std::string_view stem, SegmentNaming naming, const Timeline& timeline,
                                   std::span<const Segment> segments) {
  if (naming == SegmentNaming::kNumber)
    return ParseCanonicalNumber(stem, segments.size() - 1).transform([&](size_t index) { return segments[index]; });
  if (naming == SegmentNaming::kUnitRange && stem.contains('-')) return ParseUnitRange(stem, timeline, segments);
  const auto ticks = stem.starts_with('t') ? ParseCanonicalNumber(stem.substr(1), INT64_MAX) : std::nullopt;
  if (!ticks) return std::nullopt;
  const auto segment = std::ranges::lower_bound(segments, static_cast<int64_t>(*ticks), {}, &Segment::start_ticks);
  return segment != segments.end() && std::cmp_equal(segment->start_ticks, *ticks) ? std::optional(*segment)
                                                                                   : std::nullopt;
}

// `tracks` is a list of PlaybackClaims.
std::optional<TrackName> FindListedTrack(const Presentation& presentation, std::string_view tracks, uint64_t number) {
  return number < tracks.size() ? presentation.FindVersionTrack(static_cast<uint8_t>(tracks[number])) : std::nullopt;
}

// Returns the name of the track at RENDITION/TRACK/.
std::optional<TrackName> ResolveExportedTrack(const Presentation& presentation, std::string_view rendition_text,
                                              std::string_view track_text, const proto::PlaybackClaims& token) {
  const auto rendition = ParseCanonicalNumber(rendition_text);
  const auto track = ParseCanonicalNumber(track_text);
  if (!rendition || !track) return std::nullopt;
  if (std::cmp_less(*rendition, token.exported_tracks_size()))
    return FindListedTrack(presentation, token.exported_tracks(static_cast<int>(*rendition)), *track);
  PackagedTrackName name{static_cast<RenditionIndex>(*rendition), static_cast<TrackIndex>(*track)};
  if (*track == kVideoTrack && token.video_timescale() != 0) name.version = PackagingVersion::kCommonTimescale;
  // Such a player has an init segment and a buffer from before the upgrade.
  if (token.segment_indexes().empty()) name.version = PackagingVersion::kSourceTimes;
  return name;
}

// Returns SIZE_MAX if `name` is not that of a subtitle track.
size_t FindSubtitleIndex(const Presentation& presentation, const TrackName& name) {
  const auto& tracks = presentation.stored_subtitles;
  const auto get_name = [](const StoredSubtitles& track) { return TrackName(StoredTrackName{track.track_id}); };
  const auto track = std::ranges::find(tracks, name, get_name);
  return track == tracks.end() ? SIZE_MAX : track - tracks.begin();
}

// Returns the index of the track at subtitles/TRACK/, or SIZE_MAX.
size_t ResolveSubtitleTrack(const Presentation& presentation, std::string_view track_text,
                            const proto::PlaybackClaims& token) {
  const size_t number = ParseCanonicalNumber(track_text).value_or(SIZE_MAX);
  if (presentation.stored_subtitles.empty()) return number;
  const std::optional<TrackName> name = FindListedTrack(presentation, token.subtitle_tracks(), number);
  return name ? FindSubtitleIndex(presentation, *name) : SIZE_MAX;
}

}  // namespace

Result<FilePlan> PresentationFiles::PlanFile(std::string_view path, const proto::PlaybackClaims& token) {
  if (path == kHlsFileName) return FilePlan{kPlaylistType, GetManifest(path, "")};
  if (path == kDashFileName) return FilePlan{"application/dash+xml", GetManifest(path, "")};
  const std::vector<std::string> parts = absl::StrSplit(absl::string_view(path.data(), path.size()), '/');
  std::optional<FilePlan> plan;
  if (parts.size() == 2) {
    plan = PlanCdnFile(parts[0], parts[1]);
  } else if (parts.size() == 3 && parts[0] == "subtitles") {
    plan = PlanSubtitleFile(ResolveSubtitleTrack(presentation_, parts[1], token), parts[2]);
  } else if (parts.size() == 3 && parts[0] == "tracks") {
    const TrackName name = ParseTrackName(parts[1]).value_or(RenditionName());
    plan = PlanTrackFile(name, parts[2], SegmentNaming::kUnitRange);
    if (!plan) plan = PlanSubtitleFile(FindSubtitleIndex(presentation_, name), parts[2]);
  } else if (parts.size() == 3 && parts[0] == "previews") {
    for (const auto* track : {&presentation_.tiles, &presentation_.iframes, &presentation_.chapters}) {
      if (*track && path.starts_with((*track)->GetDirectory())) plan = PlanPreviewFile(**track, parts[2]);
    }
  } else if (parts.size() == 3) {
    const auto name = ResolveExportedTrack(presentation_, parts[0], parts[1], token);
    if (name) plan = PlanTrackFile(*name, parts[2], SegmentNaming::kNumber);
  }
  if (plan) return std::move(*plan);
  return MakeError(ErrorCode::kNotFound, "the playback has no file {}", QuoteText(path.substr(0, kMaxQuotedLength)));
}

std::optional<FilePlan> PresentationFiles::PlanTrackFile(const TrackName& name, std::string_view file_name,
                                                         SegmentNaming naming) {
  const std::optional<TrackLocation> location = presentation_.FindTrack(name);
  if (!location) return std::nullopt;
  const Rendition& rendition = *presentation_.renditions[location->rendition];
  if (file_name == "playlist.m3u8") return FilePlan{kPlaylistType, {GetMediaPlaylist(*location, naming)}};
  if (file_name == "init.mp4") {
    const auto* packaged = std::get_if<PackagedTrackName>(&name);
    const Buffer file = GetFile(FormatTrackName(name), [&] {
      return packaged == nullptr ? rendition.timeline.init_segment()
                                 : CreatePackager(*rendition.media, *packaged)
                                       .WriteInitSegment(AsBytes(rendition.media->description().movie_header()));
    });
    return FilePlan{GetMediaType(rendition.IsVideo(location->track)), {file}};
  }
  constexpr std::string_view kExtension = ".m4s";
  if (!file_name.ends_with(kExtension)) return std::nullopt;
  file_name.remove_suffix(kExtension.size());
  return FindSegment(file_name, naming, rendition.timeline, *FindSegments(name)).transform([&](const Segment& segment) {
    return PlanSegment(name, *location, segment.first_unit, segment.last_unit);
  });
}

std::optional<FilePlan> PresentationFiles::PlanCdnFile(std::string_view id, std::string_view file_name) {
  const auto track = cdn_tracks_.find(id);
  if (track == cdn_tracks_.end()) return std::nullopt;
  auto plan = PlanTrackFile(presentation_.GetTrackName(track->second), file_name, SegmentNaming::kTime);
  // A playlist's target duration depends on the playback's other tracks.
  if (plan) plan->is_immutable = file_name != "playlist.m3u8";
  return plan;
}

std::optional<FilePlan> PresentationFiles::PlanSubtitleFile(size_t index, std::string_view file_name) {
  if (index >= subtitles_.size()) return std::nullopt;
  if (file_name == "playlist.m3u8") return MakeTextPlan(kPlaylistType, WriteSubtitlePlaylist(presentation_));
  if (file_name != "cues.vtt") return std::nullopt;
  if (presentation_.stored_subtitles.empty() || files_.contains(presentation_.GetSubtitleDirectory(index)))
    return FilePlan{kCuesType, {GetSubtitleCues(index)}};
  return FilePlan{kCuesType, {}, SourceUnits{StoredTrackName{presentation_.stored_subtitles[index].track_id}}};
}

std::optional<FilePlan> PresentationFiles::PlanPreviewFile(const PreviewTrack& track, std::string_view file_name) {
  const auto plan_text = [&](const char* content_type, auto write_file, const auto& content) {
    return FilePlan{content_type,
                    {GetFile(track.GetDirectory().append(file_name), [&] { return write_file(content); })}};
  };
  const proto::MediaDescription& description = track.description;
  if (description.has_chapter_list()) {
    if (file_name == kChapterCuesFileName) return plan_text(kCuesType, WriteChapterCues, description.chapter_list());
    if (file_name != kChapterJsonFileName) return std::nullopt;
    return plan_text("application/json", WriteChapterJson, description.chapter_list());
  }
  if (file_name == "playlist.m3u8") return plan_text(kPlaylistType, WritePreviewPlaylist, track);
  if (file_name == kThumbnailCuesFileName && description.has_image_tiles())
    return plan_text(kCuesType, WriteThumbnailCues, track);
  if (file_name == kIFrameHeaderFileName && description.has_iframes())
    return MakeTextPlan(GetUnitContentType(track), track.timeline.init_segment());
  const auto unit = ParseCanonicalNumber(file_name.substr(0, file_name.find('.')), track.timeline.unit_count() - 1);
  if (!unit || file_name != fmt::format("{}.{}", *unit, GetUnitExtension(track))) return std::nullopt;
  const StoredTrackName name{track.track_id};
  const auto index = static_cast<UnitIndex>(*unit);
  return FilePlan{.content_type = GetUnitContentType(track),
                  .units = SourceUnits{name, index, index},
                  .is_preview = true,
                  .track = name,
                  .first_unit = index};
}

FilePlan PresentationFiles::PlanSegment(const TrackName& name, TrackLocation location, UnitIndex first_unit,
                                        UnitIndex last_unit) {
  const Rendition& rendition = *presentation_.renditions[location.rendition];
  const bool is_video = rendition.IsVideo(location.track);
  FilePlan plan{.content_type = GetMediaType(is_video),
                .units = SourceUnits{name, first_unit, last_unit},
                .rendition = &rendition,
                .track = name,
                .first_unit = first_unit,
                .is_video = is_video};
  if (rendition.track_id) return plan;
  plan.units->source = RenditionName{location.rendition};
  plan.units->first = FindFirstInputUnit(*rendition.media, location.track, first_unit);
  for (const RenditionIndex index : presentation_.ListRenditions()) {
    if (index == location.rendition || HasSameAudio(location, index)) plan.equivalent_renditions.push_back(index);
  }
  return plan;
}

Result<BufferList> PresentationFiles::AssembleFile(const FilePlan& plan, BufferList units) {
  const TrackName& source = plan.units->source;
  if (const auto* interleaved = std::get_if<RenditionName>(&source)) {
    return PackageUnits(presentation_.GetMedia(interleaved->rendition), std::get<PackagedTrackName>(plan.track),
                        plan.first_unit, units);
  }
  if (plan.rendition != nullptr || plan.is_preview) return units;
  proto::SubtitleTrack track;
  if (!track.ParseFromArray(units.front().span().data(), static_cast<int>(units.front().size())))
    return MakeError(ErrorCode::kDataLoss, "the unit of subtitle track {} is malformed", FormatTrackName(source));
  const std::string key = presentation_.GetSubtitleDirectory(FindSubtitleIndex(presentation_, source));
  return BufferList{GetFile(key, [&] { return WriteWebVtt(track); })};
}

const std::vector<Segment>* PresentationFiles::FindSegments(const TrackName& name) {
  const std::optional<TrackLocation> location = presentation_.FindTrack(name);
  if (!location) return nullptr;
  const std::vector<Segment>& segments =
      presentation_.renditions[location->rendition]->tracks[location->track].segments;
  const auto* packaged = std::get_if<PackagedTrackName>(&name);
  if (packaged == nullptr || packaged->version != PackagingVersion::kCommonTimescale) return &segments;
  const auto [entry, is_new] = converted_segments_.try_emplace(name);
  const uint32_t timescale = presentation_.GetMedia(location->rendition).GetMovieTrack(location->track).timescale;
  if (is_new) entry->second = ConvertSegmentTimes(segments, {timescale, kCommonVideoTimescale});
  return &entry->second;
}

}  // namespace stripecast
