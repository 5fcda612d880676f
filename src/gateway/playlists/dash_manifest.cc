#include "gateway/playlists/dash_manifest.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "gateway/playlists/track_attributes.h"
#include "media/mp4/sample_entry.h"

namespace stripecast {
namespace {

std::string EscapeXml(std::string_view text) {
  return absl::StrReplaceAll(std::string(text), {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\"", "&quot;"}});
}

std::string FormatSegmentTimeline(const std::vector<Segment>& segments) {
  const auto get_duration = [](const Segment& segment) { return segment.end_ticks - segment.start_ticks; };
  std::string text;
  for (auto first = segments.begin(), end = first; first != segments.end(); first = end) {
    while (end != segments.end() && get_duration(*end) == get_duration(*first)) ++end;
    text += fmt::format("<S t=\"{}\" d=\"{}\" r=\"{}\"/>\n", first->start_ticks, get_duration(*first), end - first - 1);
  }
  return text;
}

std::string FormatRepresentation(const Presentation& presentation, std::string_view base_url, RenditionIndex index,
                                 TrackIndex track, std::string_view attributes, std::string_view children = "") {
  const Rendition& rendition = *presentation.renditions[index];
  const MovieTrack& movie_track = rendition.media->GetMovieTrack(track);
  return fmt::format(R"(<Representation id="{0}-{1}" bandwidth="{2}" codecs="{3}" {4}>
{7}<SegmentTemplate timescale="{5}" startNumber="0" initialization="{8}{0}/{1}/init.mp4" media="{8}{0}/{1}/$Number$.m4s">
<SegmentTimeline>
{6}</SegmentTimeline>
</SegmentTemplate>
</Representation>
)",
                     index, track, rendition.tracks[track].peak_bits_per_second, GetCodecString(movie_track),
                     attributes, movie_track.timescale, FormatSegmentTimeline(rendition.tracks[track].segments),
                     children, base_url);
}

std::string FormatProtection(const RenditionMedia& media, TrackIndex track) {
  const TrackProtection protection = GetProtection(media.GetMovieTrack(track));
  if (protection.scheme.empty()) return "";
  std::string text = fmt::format(
      "<ContentProtection schemeIdUri=\"urn:mpeg:dash:mp4protection:2011\" value=\"{}\" cenc:default_KID=\"{}\"/>\n",
      EscapeXml(protection.scheme), FormatUuid(protection.default_key_id));
  for (const ProtectionSystem& system : ListProtectionSystems(media)) {
    text +=
        fmt::format("<ContentProtection schemeIdUri=\"urn:uuid:{}\"><cenc:pssh>{}</cenc:pssh></ContentProtection>\n",
                    system.uuid, system.base64_box);
  }
  return text;
}

std::string FormatAdaptationSet(std::string_view mime_type, std::string_view language, std::string_view children) {
  return fmt::format("<AdaptationSet contentType=\"{}\" mimeType=\"{}\"{}>\n{}</AdaptationSet>\n",
                     mime_type.substr(0, mime_type.find('/')), mime_type,
                     language.empty() ? "" : fmt::format(" lang=\"{}\"", language), children);
}

std::string FormatLabelAndRole(const TrackChoice& choice, std::string_view role) {
  return fmt::format("<Label>{}</Label>\n<Role schemeIdUri=\"urn:mpeg:dash:role:2011\" value=\"{}\"/>\n",
                     EscapeXml(choice.name), role);
}

std::string FormatVideoSet(const Presentation& presentation, std::string_view base_url) {
  std::vector<std::string> protections;
  for (const auto& rendition : presentation.renditions)
    protections.push_back(FormatProtection(*rendition->media, kVideoTrack));
  const bool has_one_key = std::ranges::count(protections, protections.front()) == std::ssize(protections);
  std::string children = has_one_key ? protections.front() : "";
  for (RenditionIndex index = 0; index < presentation.renditions.size(); ++index) {
    const RenditionMedia& media = *presentation.renditions[index]->media;
    const int64_t millihertz = std::lround(GetMeanFrameRate(media) * 1000);
    const int64_t divisor = std::gcd(millihertz, 1000);
    const std::string attributes =
        fmt::format(R"(width="{}" height="{}" frameRate="{}/{}")", media.GetTrack(kVideoTrack).width(),
                    media.GetTrack(kVideoTrack).height(), millihertz / divisor, 1000 / divisor);
    children += FormatRepresentation(presentation, base_url, index, kVideoTrack, attributes,
                                     has_one_key ? "" : protections[index]);
  }
  return FormatAdaptationSet("video/mp4", "", children);
}

std::string FormatAudioSet(const Presentation& presentation, std::string_view base_url, const TrackChoice& choice) {
  const RenditionMedia& media = *presentation.GetAudioRendition().media;
  const proto::MediaTrack& track = media.GetTrack(choice.index);
  std::string children = fmt::format(
      "<AudioChannelConfiguration schemeIdUri=\"urn:mpeg:dash:23003:3:audio_channel_configuration:2011\" "
      "value=\"{}\"/>\n",
      track.channel_count());
  children += FormatProtection(media, choice.index);
  children += FormatLabelAndRole(choice, choice.is_default ? "main" : "alternate");
  children += FormatRepresentation(presentation, base_url, presentation.audio_rendition, choice.index,
                                   fmt::format("audioSamplingRate=\"{}\"", track.sample_rate()));
  return FormatAdaptationSet("audio/mp4", choice.language, children);
}

std::string FormatSubtitleSet(std::string_view base_url, const TrackChoice& choice) {
  const std::string representation = fmt::format(
      "<Representation id=\"text-{0}\" "
      "bandwidth=\"256\"><BaseURL>{1}subtitles/{0}/cues.vtt</BaseURL></Representation>\n",
      choice.index, base_url);
  return FormatAdaptationSet("text/vtt", choice.language, FormatLabelAndRole(choice, "subtitle") + representation);
}

}  // namespace

// Each URL repeats `base_url`, because FFmpeg does not resolve one relative BaseURL against another.
std::string WriteDashManifest(const Presentation& presentation, std::string_view base_url) {
  std::string sets = FormatVideoSet(presentation, base_url);
  for (const TrackChoice& choice : ListAudioChoices(presentation))
    sets += FormatAudioSet(presentation, base_url, choice);
  for (const TrackChoice& choice : ListSubtitleChoices(presentation)) sets += FormatSubtitleSet(base_url, choice);
  return fmt::format(R"(<?xml version="1.0" encoding="UTF-8"?>
<MPD xmlns="urn:mpeg:dash:schema:mpd:2011" xmlns:cenc="urn:mpeg:cenc:2013" type="static"
     profiles="urn:mpeg:dash:profile:full:2011" minBufferTime="PT{:.3f}S" mediaPresentationDuration="PT{:.6f}S">
<Period id="0" start="PT0S">
{}</Period>
</MPD>
)",
                     ToSeconds(presentation.GetMaxSegmentDuration()), ToSeconds(presentation.GetDuration()), sets);
}

}  // namespace stripecast
