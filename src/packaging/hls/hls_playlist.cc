#include "packaging/hls/hls_playlist.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "media/codecs/eac3_extension.h"
#include "media/track_roles.h"
#include "packaging/codec_string.h"
#include "packaging/hls/key_tags.h"
#include "packaging/previews.h"
#include "packaging/track_attributes.h"

namespace stripecast {
namespace {

// RFC 8216, section 7.
constexpr int kVersionWithInitSegments = 6;
constexpr int kVersionWithCaptionServices = 7;

std::string FormatHeader(int version) { return fmt::format("#EXTM3U\n#EXT-X-VERSION:{}\n", version); }

// EXT-X-MEDIA tags, and what they add to each variant that refers to them.
struct MediaGroup {
  std::string tags;
  std::string attribute;
  std::set<std::string> codecs;  // Each has a leading comma.
  uint64_t peak_bitrate = 0;
  uint64_t mean_bitrate = 0;
  int min_version = kVersionWithInitSegments;
};

std::string FormatMediaTag(std::string_view type, std::string_view group_id, const TrackChoice& choice) {
  std::string text =
      fmt::format(R"(#EXT-X-MEDIA:TYPE={},GROUP-ID="{}",NAME="{}",{}DEFAULT={},AUTOSELECT={})", type, group_id,
                  choice.name, choice.language.empty() ? "" : fmt::format("LANGUAGE=\"{}\",", choice.language),
                  choice.is_default ? "YES" : "NO", choice.is_autoselected ? "YES" : "NO");
  if (choice.HasRole(proto::TRACK_ROLE_FORCED)) text += ",FORCED=YES";
  std::vector<std::string_view> characteristics;
  for (const RoleNames& names : ListRoleNames(type == "AUDIO" ? TrackKind::kAudio : TrackKind::kSubtitles)) {
    if (choice.HasRole(names.role) && !names.hls_characteristics.empty())
      characteristics.push_back(names.hls_characteristics);
  }
  return characteristics.empty() ? text
                                 : fmt::format("{},CHARACTERISTICS=\"{}\"", text, fmt::join(characteristics, ","));
}

std::string FormatAudioAttributes(const RenditionMedia& media, TrackIndex index) {
  const proto::MediaTrack& track = media.GetTrack(index);
  const uint32_t object_count = GetAudioObjectCount(media.GetMovieTrack(index));
  return fmt::format("CHANNELS=\"{}\",SAMPLE-RATE={}{}",
                     object_count > 0 ? fmt::format("{}/JOC", object_count) : std::to_string(track.channel_count()),
                     track.sample_rate(), track.bit_depth() > 0 ? fmt::format(",BIT-DEPTH={}", track.bit_depth()) : "");
}

MediaGroup MakeAudioGroup(const Presentation& presentation, std::string_view base_url, std::string_view group_id,
                          std::span<const TrackChoice> choices) {
  MediaGroup group{.attribute = choices.empty() ? "" : fmt::format(",AUDIO=\"{}\"", group_id)};
  for (const TrackChoice& choice : choices) {
    const auto& [index, track] = choice.location;
    const Rendition& rendition = *presentation.renditions[index];
    group.tags += fmt::format("{},{},URI=\"{}{}playlist.m3u8\"\n", FormatMediaTag("AUDIO", group_id, choice),
                              FormatAudioAttributes(*rendition.media, track), base_url,
                              presentation.GetTrackDirectory(choice.location));
    group.codecs.insert("," + GetCodecString(*rendition.media, track));
    group.peak_bitrate = std::max(group.peak_bitrate, rendition.tracks[track].peak_bits_per_second);
    group.mean_bitrate = std::max(group.mean_bitrate, rendition.tracks[track].mean_bits_per_second);
  }
  return group;
}

// Returns one group for each codec if all can have the same members, as RFC 8216 4.3.4.1.1 requires; otherwise none. An
// AAC track stands in for one that another codec lacks.
std::vector<MediaGroup> GroupAudioByCodec(const Presentation& presentation, std::string_view base_url,
                                          std::span<const TrackLocation> tracks) {
  std::map<std::string, std::vector<TrackLocation>> tracks_by_codec;
  for (const TrackLocation& location : tracks) {
    tracks_by_codec[presentation.GetMedia(location.rendition).GetTrack(location.track).codec_name()].push_back(
        location);
  }
  if (tracks_by_codec.size() < 2) return {};
  const auto is_same_member = [](const TrackChoice& first, const TrackChoice& second) {
    return !first.language.empty() && first.language == second.language && first.name == second.name &&
           first.roles == second.roles;
  };
  const bool has_aac = tracks_by_codec.contains("aac");
  std::vector<TrackChoice> reference =
      ListAudioChoices(presentation, has_aac ? tracks_by_codec.at("aac") : tracks_by_codec.begin()->second);
  // The title's default track may have any codec.
  for (const TrackChoice& choice : ListAudioChoices(presentation, tracks)) {
    const auto match = std::ranges::find_if(reference, [&](const TrackChoice& member) {
      return member.is_autoselected && member.language == choice.language && member.roles == choice.roles;
    });
    if (!choice.is_default || match == reference.end()) continue;
    for (TrackChoice& member : reference) member.is_default = &member == &*match;
  }
  std::vector<MediaGroup> groups;
  for (const auto& [codec_name, locations] : tracks_by_codec) {
    const std::vector<TrackChoice> choices = ListAudioChoices(presentation, locations);
    if (!has_aac && choices.size() != reference.size()) return {};
    std::vector<TrackChoice> members = reference;
    for (const TrackChoice& choice : choices) {
      const auto member = std::ranges::find_if(members, std::bind_front(is_same_member, choice));
      if (member == members.end()) return {};
      member->location = choice.location;
    }
    groups.push_back(MakeAudioGroup(presentation, base_url, codec_name, members));
  }
  return groups;
}

// A player skips a variant if it lacks any of its codecs, so AAC tracks are always offered without the others too.
std::vector<MediaGroup> ListAudioGroups(const Presentation& presentation, std::string_view base_url) {
  const std::vector<TrackLocation> tracks = presentation.ListAudioTracks();
  std::vector<MediaGroup> groups = GroupAudioByCodec(presentation, base_url, tracks);
  if (!groups.empty()) return groups;
  std::vector<TrackChoice> choices = ListAudioChoices(presentation, tracks);
  groups.push_back(MakeAudioGroup(presentation, base_url, "audio", choices));
  const size_t other_count = std::erase_if(choices, [&](const TrackChoice& choice) {
    return presentation.GetMedia(choice.location.rendition).GetTrack(choice.location.track).codec_name() != "aac";
  });
  if (other_count > 0 && !choices.empty()) groups.push_back(MakeAudioGroup(presentation, base_url, "aac", choices));
  return groups;
}

MediaGroup MakeSubtitleGroup(const Presentation& presentation, std::string_view base_url) {
  MediaGroup group;
  for (const TrackChoice& choice : ListSubtitleChoices(presentation)) {
    group.attribute = ",SUBTITLES=\"subtitles\"";
    group.tags += fmt::format("{},URI=\"{}{}playlist.m3u8\"\n", FormatMediaTag("SUBTITLES", "subtitles", choice),
                              base_url, presentation.GetSubtitleDirectory(choice.location.track));
  }
  group.mean_bitrate = group.peak_bitrate = EstimateMaxWebVttBitrate(presentation);
  return group;
}

// Without the attribute, a player looks for captions itself.
MediaGroup MakeCaptionGroup(const Presentation& presentation) {
  const std::vector<RenditionIndex> indexes = presentation.ListRenditions();
  const bool is_known = std::ranges::all_of(indexes, [&](RenditionIndex index) {
    return presentation.GetMedia(index).GetTrack(kVideoTrack).has_frame_properties();
  });
  MediaGroup group{.attribute = is_known ? ",CLOSED-CAPTIONS=NONE" : ""};
  for (const auto& [stream_id, choice] : ListCaptionChoices(presentation, indexes)) {
    group.attribute = ",CLOSED-CAPTIONS=\"captions\"";
    if (stream_id.starts_with("SERVICE")) group.min_version = kVersionWithCaptionServices;
    group.tags +=
        fmt::format("{},INSTREAM-ID=\"{}\"\n", FormatMediaTag("CLOSED-CAPTIONS", "captions", choice), stream_id);
  }
  return group;
}

std::string FormatVideoAttributes(const RenditionMedia& media) {
  const proto::MediaTrack& video = media.GetTrack(kVideoTrack);
  const Ratio aspect = GetSampleAspectRatio(media);
  const uint64_t display_width = (video.width() * aspect.numerator + aspect.denominator / 2) / aspect.denominator;
  const auto supplement = GetSupplementalCodec(media);
  return fmt::format(
      "RESOLUTION={}x{},FRAME-RATE={:.3f},VIDEO-RANGE={}{}", display_width, video.height(), GetPeakFrameRate(media),
      GetVideoRange(media),
      supplement ? fmt::format(",SUPPLEMENTAL-CODECS=\"{}/{}\"", supplement->codec, supplement->brand) : "");
}

std::string FormatVodPlaylist(Duration max_segment_duration, std::string_view body) {
  return fmt::format("{}#EXT-X-TARGETDURATION:{}\n#EXT-X-PLAYLIST-TYPE:VOD\n{}#EXT-X-ENDLIST\n",
                     FormatHeader(kVersionWithInitSegments), std::max(1L, std::lround(ToSeconds(max_segment_duration))),
                     body);
}

}  // namespace

std::string WriteMasterPlaylist(const Presentation& presentation, std::string_view base_url) {
  const std::vector<RenditionIndex> indexes = presentation.ListRenditions();
  const MediaGroup captions = MakeCaptionGroup(presentation);
  std::string text = FormatHeader(captions.min_version);
  if (std::ranges::all_of(
          indexes, [&](RenditionIndex index) { return HasIndependentSegments(*presentation.renditions[index]); })) {
    text += "#EXT-X-INDEPENDENT-SEGMENTS\n";
  }
  const MediaGroup subtitles = MakeSubtitleGroup(presentation, base_url);
  text += subtitles.tags + captions.tags;
  for (const MediaGroup& audio : ListAudioGroups(presentation, base_url)) {
    text += audio.tags;
    for (const RenditionIndex index : indexes) {
      const RenditionMedia& media = presentation.GetMedia(index);
      const SegmentList& video = presentation.renditions[index]->tracks[kVideoTrack];
      text += fmt::format("#EXT-X-STREAM-INF:BANDWIDTH={},AVERAGE-BANDWIDTH={},CODECS=\"{}{}\",{}{}{}{}\n",
                          video.peak_bits_per_second + audio.peak_bitrate + subtitles.peak_bitrate,
                          video.mean_bits_per_second + audio.mean_bitrate + subtitles.mean_bitrate,
                          GetCodecString(media, kVideoTrack), fmt::join(audio.codecs, ""), FormatVideoAttributes(media),
                          audio.attribute, subtitles.attribute, captions.attribute);
      text += fmt::format("{}{}playlist.m3u8\n", base_url, presentation.GetTrackDirectory({index, kVideoTrack}));
    }
  }
  return text + FormatPreviewTags(presentation, base_url);
}

std::string WriteMediaPlaylist(const Presentation& presentation, TrackLocation location, SegmentNaming naming) {
  const Rendition& rendition = *presentation.renditions[location.rendition];
  const TrackIndex track = location.track;
  std::string body = FormatKeyTags(*rendition.media, track) + "#EXT-X-MAP:URI=\"init.mp4\"\n";
  const uint32_t timescale = rendition.media->GetMovieTrack(track).timescale;
  const std::vector<Segment> timed_segments =
      ConvertSegmentTimes(rendition.tracks[track].segments, presentation.GetTimescaleChange(location));
  for (size_t index = 0; const Segment& segment : rendition.tracks[track].segments) {
    const Duration duration = ConvertTicksToDuration(segment.end_ticks - segment.start_ticks, timescale);
    const std::string name = naming == SegmentNaming::kNumber ? std::to_string(index)
                             : naming == SegmentNaming::kTime
                                 ? fmt::format("t{}", timed_segments[index].start_ticks)
                                 : fmt::format("{}-{}", segment.first_unit, segment.last_unit);
    ++index;
    body += fmt::format("#EXTINF:{:.6f},\n{}.m4s\n", ToSeconds(duration), name);
  }
  return FormatVodPlaylist(presentation.GetMaxSegmentDuration(), body);
}

std::string WriteSubtitlePlaylist(const Presentation& presentation) {
  const Duration duration = presentation.GetDuration();
  return FormatVodPlaylist(duration, fmt::format("#EXTINF:{:.6f},\ncues.vtt\n", ToSeconds(duration)));
}

}  // namespace stripecast
