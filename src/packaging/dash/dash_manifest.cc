#include "packaging/dash/dash_manifest.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <set>

#include "media/codecs/eac3_extension.h"
#include "media/drm_systems.h"
#include "media/mp4/sample_entry.h"
#include "media/track_roles.h"
#include "packaging/codec_string.h"
#include "packaging/previews.h"
#include "packaging/track_attributes.h"

namespace stripecast {
namespace {

std::string EscapeXml(std::string_view text) {
  return absl::StrReplaceAll(std::string(text), {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\"", "&quot;"}});
}

std::string FormatSegmentTimeline(std::span<const Segment> segments) {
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
  const RenditionMedia& media = *rendition.media;
  const TimescaleChange change = presentation.GetTimescaleChange({index, track});
  return fmt::format(R"(<Representation id="{0}-{1}" bandwidth="{2}" codecs="{3}" {4}>
{7}<SegmentTemplate timescale="{5}" initialization="{8}{9}init.mp4" media="{8}{9}t$Time$.m4s">
<SegmentTimeline>
{6}</SegmentTimeline>
</SegmentTemplate>
</Representation>
)",
                     index, track, rendition.tracks[track].peak_bits_per_second, GetCodecString(media, track),
                     attributes, change.target,
                     FormatSegmentTimeline(ConvertSegmentTimes(rendition.tracks[track].segments, change)), children,
                     base_url, presentation.GetTrackDirectory({index, track}));
}

std::string FormatProtection(const RenditionMedia& media, TrackIndex track) {
  const TrackProtection protection = GetProtection(media.GetMovieTrack(track));
  if (protection.scheme.empty()) return "";
  std::string text = fmt::format(
      "<ContentProtection schemeIdUri=\"urn:mpeg:dash:mp4protection:2011\" value=\"{}\" cenc:default_KID=\"{}\"/>\n",
      EscapeXml(protection.scheme), FormatUuid(protection.default_key_id));
  for (const ProtectionSystem& system : ListProtectionSystems(media, track)) {
    // Older PlayReady clients read only this element.
    const std::string playready_object =
        system.uuid != kPlayReadyUuid ? ""
                                      : fmt::format(R"(<mspr:pro xmlns:mspr="urn:microsoft:playready">{}</mspr:pro>)",
                                                    absl::Base64Escape(system.data));
    text +=
        fmt::format("<ContentProtection schemeIdUri=\"urn:uuid:{}\"><cenc:pssh>{}</cenc:pssh>{}</ContentProtection>\n",
                    system.uuid, system.base64_box, playready_object);
  }
  return text;
}

std::string FormatAdaptationSet(std::string_view mime_type, std::string_view attributes, std::string_view children) {
  return fmt::format("<AdaptationSet contentType=\"{}\" mimeType=\"{}\"{}>\n{}</AdaptationSet>\n",
                     mime_type.substr(0, mime_type.find('/')), mime_type, attributes, children);
}

std::string FormatDescriptor(std::string_view element, std::string_view scheme, const auto& value) {
  return fmt::format("<{} schemeIdUri=\"{}\" value=\"{}\"/>\n", element, scheme, value);
}

std::string FormatLanguage(const TrackChoice& choice) {
  return choice.language.empty() ? "" : fmt::format(" lang=\"{}\"", choice.language);
}

std::string FormatLabelAndRoles(TrackKind kind, const TrackChoice& choice) {
  std::string text = fmt::format("<Label>{}</Label>\n", EscapeXml(choice.name));
  std::vector<std::string_view> roles;
  if (kind == TrackKind::kAudio) {
    roles.emplace_back(choice.is_default ? "main" : "alternate");
  } else if (!choice.HasRole(proto::TRACK_ROLE_FORCED) && !choice.HasRole(proto::TRACK_ROLE_HEARING_IMPAIRED)) {
    roles.emplace_back("subtitle");
  }
  for (const RoleNames& names : ListRoleNames(kind)) {
    if (!choice.HasRole(names.role)) continue;
    if (!names.audio_purpose.empty())
      text += FormatDescriptor("Accessibility", kAudioPurposeScheme, names.audio_purpose);
    if (!names.dash_role.empty()) roles.push_back(names.dash_role);
  }
  if (kind == TrackKind::kSubtitles && choice.is_default) roles.emplace_back("main");
  for (const std::string_view role : roles) text += FormatDescriptor("Role", kDashRoleScheme, role);
  return text;
}

// These are not essential properties, because players drop a set with one that they do not know.
std::string FormatColor(const RenditionMedia& media) {
  const proto::MediaTrack& video = media.GetTrack(kVideoTrack);
  constexpr uint32_t kBt2020Primaries = 9;
  if (!video.has_color() || (GetVideoRange(media) == "SDR" && video.color().primaries() < kBt2020Primaries)) return "";
  const auto format_property = [](std::string_view name, uint32_t value) {
    return FormatDescriptor("SupplementalProperty", fmt::format("urn:mpeg:mpegB:cicp:{}", name), value);
  };
  return format_property("ColourPrimaries", video.color().primaries()) +
         format_property("TransferCharacteristics", video.color().transfer()) +
         format_property("MatrixCoefficients", video.color().matrix());
}

// SCTE 214-1.
std::string FormatCaptions(const Presentation& presentation, std::span<const RenditionIndex> indexes) {
  std::map<std::string_view, std::set<std::string>> entries_by_scheme;
  for (const auto& [stream_id, choice] : ListCaptionChoices(presentation, indexes)) {
    const std::string language = choice.language.empty() ? "und" : choice.language;
    if (stream_id.starts_with("CC")) {
      entries_by_scheme[kCea608Scheme].insert(fmt::format("{}={}", stream_id, language));
    } else {
      const std::string service = stream_id.substr(std::string_view("SERVICE").size());
      entries_by_scheme[kCea708Scheme].insert(fmt::format("{}=lang:{}", service, language));
    }
  }
  std::string text;
  for (const auto& [scheme, entries] : entries_by_scheme) {
    text += FormatDescriptor("Accessibility", scheme, absl::StrJoin(entries, ";"));
  }
  return text;
}

// A player switches freely inside an adaptation set, so its renditions must share the codec and the color space.
std::vector<std::vector<RenditionIndex>> GroupVideoTracks(const Presentation& presentation) {
  std::vector<std::vector<RenditionIndex>> groups;
  std::map<std::string, size_t> group_indexes;
  for (const RenditionIndex index : presentation.ListRenditions()) {
    const RenditionMedia& media = presentation.GetMedia(index);
    const std::string key =
        fmt::format("{:.4} {} {}", GetCodecString(media, kVideoTrack), GetVideoRange(media), FormatColor(media));
    const auto [entry, is_new] = group_indexes.emplace(key, groups.size());
    if (is_new) groups.emplace_back();
    groups[entry->second].push_back(index);
  }
  return groups;
}

bool HaveAlignedSegments(const Rendition& first, const Rendition& second) {
  const auto make_projection = [](const Rendition& rendition) {
    return [timescale = rendition.media->GetMovieTrack(kVideoTrack).timescale](const Segment& segment) {
      return ConvertTicksToDuration(segment.start_ticks, timescale);
    };
  };
  return std::ranges::equal(first.tracks[kVideoTrack].segments, second.tracks[kVideoTrack].segments, {},
                            make_projection(first), make_projection(second));
}

// Returns the attributes that hold for all of `indexes`.
std::string FormatVideoSetAttributes(const Presentation& presentation, std::span<const RenditionIndex> indexes) {
  std::set<std::string> picture_aspects;
  bool is_aligned = true;
  bool is_independent = true;
  for (const RenditionIndex index : indexes) {
    const Rendition& rendition = *presentation.renditions[index];
    const proto::MediaTrack& video = rendition.media->GetTrack(kVideoTrack);
    const Ratio sample = GetSampleAspectRatio(*rendition.media);
    const Ratio picture = Ratio::Reduce(video.width() * sample.numerator, video.height() * sample.denominator);
    picture_aspects.insert(fmt::format(" par=\"{}:{}\"", picture.numerator, picture.denominator));
    is_aligned &= HaveAlignedSegments(rendition, *presentation.renditions[indexes.front()]);
    is_independent &= HasIndependentSegments(rendition);
  }
  return fmt::format("{}{}{}", picture_aspects.size() == 1 ? *picture_aspects.begin() : "",
                     is_aligned ? " segmentAlignment=\"true\"" : "", is_independent ? " startWithSAP=\"1\"" : "");
}

std::string FormatVideoAttributes(const RenditionMedia& media) {
  const proto::MediaTrack& video = media.GetTrack(kVideoTrack);
  const Ratio rate = GetFrameRateRatio(media);
  const Ratio aspect = GetSampleAspectRatio(media);
  std::string text =
      fmt::format(R"(width="{}" height="{}" frameRate="{}/{}" sar="{}:{}")", video.width(), video.height(),
                  rate.numerator, rate.denominator, aspect.numerator, aspect.denominator);
  if (video.is_interlaced()) text += " scanType=\"interlaced\"";
  if (const auto supplement = GetSupplementalCodec(media)) {
    text += fmt::format(R"( scte214:supplementalCodecs="{}" scte214:supplementalProfiles="{}")", supplement->codec,
                        supplement->brand);
  }
  return text;
}

std::string FormatVideoSet(const Presentation& presentation, std::string_view base_url,
                           std::span<const RenditionIndex> indexes) {
  const auto format_protection = [&](RenditionIndex index) {
    return FormatProtection(presentation.GetMedia(index), kVideoTrack);
  };
  const std::string first_protection = format_protection(indexes.front());
  const bool has_one_key = std::ranges::count(indexes, first_protection, format_protection) == std::ssize(indexes);
  std::string children = has_one_key ? first_protection : "";
  children += FormatColor(presentation.GetMedia(indexes.front())) + FormatCaptions(presentation, indexes);
  for (const RenditionIndex index : indexes) {
    children += FormatRepresentation(presentation, base_url, index, kVideoTrack,
                                     FormatVideoAttributes(presentation.GetMedia(index)),
                                     has_one_key ? "" : format_protection(index));
  }
  const bool has_trick_mode = presentation.iframes && indexes.front() == presentation.ListRenditions().front();
  const std::string id = has_trick_mode ? fmt::format(" id=\"{}\"", kMainVideoSetId) : "";
  return FormatAdaptationSet("video/mp4", id + FormatVideoSetAttributes(presentation, indexes), children);
}

std::string FormatAudioSet(const Presentation& presentation, std::string_view base_url, const TrackChoice& choice) {
  const auto& [rendition, index] = choice.location;
  const RenditionMedia& media = presentation.GetMedia(rendition);
  const proto::MediaTrack& track = media.GetTrack(index);
  std::string children = FormatDescriptor(
      "AudioChannelConfiguration", "urn:mpeg:dash:23003:3:audio_channel_configuration:2011", track.channel_count());
  children += FormatProtection(media, index);
  if (const uint32_t object_count = GetAudioObjectCount(media.GetMovieTrack(index)); object_count > 0) {
    children += FormatDescriptor("SupplementalProperty", "tag:dolby.com,2018:dash:EC3_ExtensionType:2018", "JOC");
    children += FormatDescriptor("SupplementalProperty", "tag:dolby.com,2018:dash:EC3_ExtensionComplexityIndex:2018",
                                 object_count);
  }
  children += FormatLabelAndRoles(TrackKind::kAudio, choice);
  children += FormatRepresentation(presentation, base_url, rendition, index,
                                   fmt::format("audioSamplingRate=\"{}\"", track.sample_rate()));
  return FormatAdaptationSet("audio/mp4", FormatLanguage(choice), children);
}

std::string FormatSubtitleSet(const Presentation& presentation, std::string_view base_url, const TrackChoice& choice) {
  const std::string representation = fmt::format(
      "<Representation id=\"text-{0}\" "
      "bandwidth=\"256\"><BaseURL>{1}{2}cues.vtt</BaseURL></Representation>\n",
      choice.location.track, base_url, presentation.GetSubtitleDirectory(choice.location.track));
  // Without an id, dash.js gives all tracks of one language the same text track.
  return FormatAdaptationSet("text/vtt", fmt::format(" id=\"{}\"{}", choice.location.track + 1, FormatLanguage(choice)),
                             FormatLabelAndRoles(TrackKind::kSubtitles, choice) + representation);
}

}  // namespace

// Each URL repeats `base_url`, because FFmpeg does not resolve one relative BaseURL against another.
std::string WriteDashManifest(const Presentation& presentation, std::string_view base_url) {
  std::string sets;
  for (const auto& indexes : GroupVideoTracks(presentation)) sets += FormatVideoSet(presentation, base_url, indexes);
  for (const TrackChoice& choice : ListAudioChoices(presentation, presentation.ListAudioTracks())) {
    sets += FormatAudioSet(presentation, base_url, choice);
  }
  for (const TrackChoice& choice : ListSubtitleChoices(presentation))
    sets += FormatSubtitleSet(presentation, base_url, choice);
  sets += FormatPreviewSets(presentation, base_url);
  return fmt::format(R"(<?xml version="1.0" encoding="UTF-8"?>
<MPD xmlns="urn:mpeg:dash:schema:mpd:2011" xmlns:cenc="urn:mpeg:cenc:2013"
     xmlns:scte214="urn:scte:dash:scte214-extensions" type="static"
     profiles="urn:mpeg:dash:profile:full:2011" minBufferTime="PT{:.3f}S" mediaPresentationDuration="PT{:.6f}S">
<Period id="0" start="PT0S">
{}</Period>
</MPD>
)",
                     ToSeconds(presentation.GetMaxSegmentDuration()), ToSeconds(presentation.GetDuration()), sets);
}

}  // namespace stripecast
