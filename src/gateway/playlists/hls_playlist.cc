#include "gateway/playlists/hls_playlist.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "gateway/playlists/track_attributes.h"
#include "media/mp4/sample_entry.h"

namespace stripecast {
namespace {

constexpr const char* kPlaylistHeader = "#EXTM3U\n#EXT-X-VERSION:6\n";

std::string FormatMediaTag(std::string_view type, std::string_view group, const TrackChoice& choice) {
  return fmt::format(R"(#EXT-X-MEDIA:TYPE={},GROUP-ID="{}",NAME="{}",{}DEFAULT={},AUTOSELECT={})", type, group,
                     choice.name, choice.language.empty() ? "" : fmt::format("LANGUAGE=\"{}\",", choice.language),
                     choice.is_default ? "YES" : "NO", choice.is_autoselected ? "YES" : "NO");
}

// Returns the audio group `group` and a variant with it for each rendition.
std::string FormatVariants(const Presentation& presentation, std::string_view base_url, std::string_view group,
                           const std::vector<TrackChoice>& audio_choices) {
  const Rendition& audio = presentation.GetAudioRendition();
  std::string text;
  std::set<std::string> audio_codecs;
  uint64_t audio_peak_bitrate = 0;
  uint64_t audio_mean_bitrate = 0;
  for (const TrackChoice& choice : audio_choices) {
    text += fmt::format("{},CHANNELS=\"{}\",URI=\"{}{}/{}/playlist.m3u8\"\n", FormatMediaTag("AUDIO", group, choice),
                        audio.media->GetTrack(choice.index).channel_count(), base_url, presentation.audio_rendition,
                        choice.index);
    audio_codecs.insert("," + GetCodecString(audio.media->GetMovieTrack(choice.index)));
    audio_peak_bitrate = std::max(audio_peak_bitrate, audio.tracks[choice.index].peak_bits_per_second);
    audio_mean_bitrate = std::max(audio_mean_bitrate, audio.tracks[choice.index].mean_bits_per_second);
  }
  std::string groups = audio_choices.empty() ? "" : fmt::format(",AUDIO=\"{}\"", group);
  if (!presentation.GetSubtitleSource().subtitles().empty()) groups += ",SUBTITLES=\"subtitles\"";
  uint64_t subtitle_bitrate = 0;
  for (const proto::SubtitleTrack& track : presentation.GetSubtitleSource().subtitles()) {
    subtitle_bitrate = std::max(subtitle_bitrate, EstimateWebVttBitrate(track, presentation.GetDuration()));
  }
  for (RenditionIndex index = 0; index < presentation.renditions.size(); ++index) {
    const RenditionMedia& media = *presentation.renditions[index]->media;
    const SegmentList& video = presentation.renditions[index]->tracks[kVideoTrack];
    text += fmt::format(
        "#EXT-X-STREAM-INF:BANDWIDTH={},AVERAGE-BANDWIDTH={},CODECS=\"{}{}\",RESOLUTION={}x{},FRAME-RATE={:.3f}{}\n",
        video.peak_bits_per_second + audio_peak_bitrate + subtitle_bitrate,
        video.mean_bits_per_second + audio_mean_bitrate + subtitle_bitrate,
        GetCodecString(media.GetMovieTrack(kVideoTrack)), fmt::join(audio_codecs, ""),
        media.GetTrack(kVideoTrack).width(), media.GetTrack(kVideoTrack).height(), GetPeakFrameRate(media), groups);
    text += fmt::format("{}{}/{}/playlist.m3u8\n", base_url, index, kVideoTrack);
  }
  return text;
}

std::string FormatKeyTags(const RenditionMedia& media, TrackIndex track) {
  const TrackProtection protection = GetProtection(media.GetMovieTrack(track));
  if (protection.scheme.empty()) return "";
  std::vector<ProtectionSystem> systems = ListProtectionSystems(media);
  // A playlist without the tag would declare that its segments are not encrypted.
  if (systems.empty()) systems.push_back(MakeCommonProtectionSystem(protection.default_key_id));
  std::string text;
  for (const ProtectionSystem& system : systems) {
    text +=
        fmt::format("#EXT-X-KEY:METHOD={},URI=\"data:text/plain;base64,{}\",KEYID=0x{:02X},KEYFORMAT=\"urn:uuid:{}\"\n",
                    protection.scheme == "cbcs" ? "SAMPLE-AES" : "SAMPLE-AES-CTR", system.base64_box,
                    fmt::join(protection.default_key_id, ""), system.uuid);
  }
  return text;
}

std::string FormatVodPlaylist(Duration max_segment_duration, std::string_view body) {
  return fmt::format("{}#EXT-X-TARGETDURATION:{}\n#EXT-X-PLAYLIST-TYPE:VOD\n{}#EXT-X-ENDLIST\n", kPlaylistHeader,
                     std::max(1L, std::lround(ToSeconds(max_segment_duration))), body);
}

}  // namespace

std::string WriteMasterPlaylist(const Presentation& presentation, std::string_view base_url) {
  std::string text = kPlaylistHeader;
  for (const TrackChoice& choice : ListSubtitleChoices(presentation)) {
    text += fmt::format("{},URI=\"{}subtitles/{}/playlist.m3u8\"\n", FormatMediaTag("SUBTITLES", "subtitles", choice),
                        base_url, choice.index);
  }
  std::vector<TrackChoice> audio_choices = ListAudioChoices(presentation);
  text += FormatVariants(presentation, base_url, "audio", audio_choices);
  // A player skips a variant if it lacks any of its codecs, so AAC tracks are also offered without the others.
  const size_t other_count = std::erase_if(audio_choices, [&](const TrackChoice& choice) {
    return presentation.GetAudioRendition().media->GetTrack(choice.index).codec_name() != "aac";
  });
  if (other_count > 0 && !audio_choices.empty()) text += FormatVariants(presentation, base_url, "aac", audio_choices);
  return text;
}

std::string WriteMediaPlaylist(const Presentation& presentation, const Rendition& rendition, TrackIndex track) {
  std::string body = FormatKeyTags(*rendition.media, track) + "#EXT-X-MAP:URI=\"init.mp4\"\n";
  const uint32_t timescale = rendition.media->GetMovieTrack(track).timescale;
  for (size_t index = 0; const Segment& segment : rendition.tracks[track].segments) {
    const Duration duration = ConvertTicksToDuration(segment.end_ticks - segment.start_ticks, timescale);
    body += fmt::format("#EXTINF:{:.6f},\n{}.m4s\n", ToSeconds(duration), index++);
  }
  return FormatVodPlaylist(presentation.GetMaxSegmentDuration(), body);
}

std::string WriteSubtitlePlaylist(const Presentation& presentation) {
  const Duration duration = presentation.GetDuration();
  return FormatVodPlaylist(duration, fmt::format("#EXTINF:{:.6f},\ncues.vtt\n", ToSeconds(duration)));
}

}  // namespace stripecast
