#include <absl/strings/str_split.h>
#include <libxml/parser.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/quote.h"
#include "media/demux/package/dash_segments.h"
#include "media/demux/package/key_systems.h"
#include "media/mp4/movie.h"
#include "media/track_roles.h"

namespace stripecast {
namespace {

constexpr size_t kMaxTrackCount = 256;  // Of one type. It bounds the pairs that two periods have.

struct Representation {
  TrackInput input;
  int64_t bandwidth = 0;
  std::string format;  // The codec and the channels.
  // What it shares with its continuation in another period, in descending order of importance.
  std::vector<std::string> identity;
};

// By content type: "video", "audio" or "text".
using PeriodInputs = std::map<std::string, std::vector<Representation>>;

std::string ResolveBaseUri(const std::string& parent_uri, const XmlElement& element) {
  const std::vector<XmlElement> urls = element.ListChildren("BaseURL");
  return urls.empty() ? parent_uri : ResolveUri(parent_uri, urls.front().GetText());
}

// `text` is an ISO 8601 duration, such as "PT1H2M3.5S", or empty.
Duration ParseDuration(const std::string& text, PackageBuilder& builder) {
  static const std::map<char, int> kUnitSeconds = {{'D', 86400}, {'H', 3600}, {'M', 60}, {'S', 1}};
  Duration duration{};
  std::string number;
  for (const char character : text) {
    if (kUnitSeconds.contains(character)) duration += kUnitSeconds.at(character) * builder.ParseSeconds(number);
    number = absl::ascii_isalpha(character) ? "" : std::move(number) + character;
    if (duration > 1000h) return builder.ParseSeconds(text);  // It fails, and names the text.
  }
  return duration;
}

std::string GetContentType(const XmlElement& representation) {
  const std::string mime_type = representation.GetAttribute("mimeType");
  const std::string type = representation.GetAttribute("contentType", mime_type.substr(0, mime_type.find('/')));
  if (representation.MergeChildren("EssentialProperty").GetAttribute("schemeIdUri").ends_with("trickmode")) return "";
  return type == "application" ? "text" : type;
}

proto::TrackLabel ParseLabel(TrackKind kind, const XmlElement& set) {
  proto::TrackLabel label;
  SetLanguage(set.GetAttribute("lang"), label);
  if (const XmlElement name = set.MergeChildren("Label"); name.is_present()) label.set_name(name.GetText());
  for (const char* element : {"Role", "Accessibility"}) {
    for (const XmlElement& descriptor : set.ListChildren(element)) {
      AddNamedRole(kind, descriptor.GetAttribute("schemeIdUri"), descriptor.GetAttribute("value"), label);
      if (descriptor.GetAttribute("value") == "main") label.set_is_default(true);
    }
  }
  return label;
}

// SCTE 214-1 has values such as "CC1=eng;CC3=spa" and "1=lang:eng,war:1". Without numbers, the entries count from 1,
// except that two CEA-608 entries are the first channels of both fields.
std::map<std::string, proto::TrackLabel> ParseCaptionLabels(const XmlElement& set) {
  constexpr size_t kMaxServiceCount = 63;
  std::map<std::string, proto::TrackLabel> labels;
  for (const XmlElement& descriptor : set.ListChildren("Accessibility")) {
    const bool is_cea608 = descriptor.GetAttribute("schemeIdUri") == kCea608Scheme;
    if (!is_cea608 && descriptor.GetAttribute("schemeIdUri") != kCea708Scheme) continue;
    const std::vector<std::string> entries = absl::StrSplit(descriptor.GetAttribute("value"), ';', absl::SkipEmpty());
    for (size_t index = 0; index < entries.size() && labels.size() < kMaxServiceCount; ++index) {
      std::pair<std::string, std::string> fields = absl::StrSplit(entries[index], '=');
      auto& [number, language] = fields;
      if (language.empty()) fields = {std::to_string((is_cea608 && entries.size() == 2 ? 2 : 1) * index + 1), number};
      const std::string prefix = number.starts_with("CC") ? "" : is_cea608 ? "CC" : "SERVICE";
      SetLanguage(language.substr(language.starts_with("lang:") ? 5 : 0), labels[prefix + number]);
    }
  }
  return labels;
}

std::set<std::string> ListDescriptorValues(const XmlElement& set, const char* name) {
  std::set<std::string> values;
  for (const XmlElement& descriptor : set.ListChildren(name)) values.insert(descriptor.GetAttribute("value"));
  return values;
}

XmlElement GetFirstRepresentation(const XmlElement& set) {
  return set.MergeChildren("Representation").InheritFrom(set);
}

bool HasMainRole(const XmlElement& set) {
  const std::set<std::string> roles = ListDescriptorValues(set, "Role");
  return roles.empty() || roles.contains("main");
}

// Returns whether the video of `set` has other pictures than that of `main_set`, such as a sign language or another
// camera. The role "alternate" also marks the same pictures in another codec.
bool HasOtherPictures(const XmlElement& set, const XmlElement& main_set) {
  const auto get_codec = [](const XmlElement& element) {
    return GetFirstRepresentation(element).GetAttribute("codecs").substr(0, 2);
  };
  const std::set<std::string> roles = ListDescriptorValues(set, "Role");
  if (ListDescriptorValues(set, "Viewpoint") != ListDescriptorValues(main_set, "Viewpoint")) return true;
  if (roles.contains("sign") != ListDescriptorValues(main_set, "Role").contains("sign")) return true;
  if (HasMainRole(set) || roles == ListDescriptorValues(main_set, "Role")) return false;
  return roles != std::set<std::string>{"alternate"} || get_codec(set) == get_codec(main_set);
}

// Returns an absent element if `sets` have no video.
XmlElement FindMainVideo(std::vector<XmlElement> sets) {
  std::erase_if(sets, [](const XmlElement& set) { return GetContentType(GetFirstRepresentation(set)) != "video"; });
  const auto main_set = std::ranges::max_element(sets, {}, [](const XmlElement& set) {
    return std::pair(!ListDescriptorValues(set, "Role").contains("sign"), HasMainRole(set));
  });
  return main_set == sets.end() ? XmlElement({}) : *main_set;
}

// DASH-IF IOP 4.3, section 6.2.6. The representation's size is that of the whole grid.
PackageTiles ReadTiles(const XmlElement& representation, const std::string& base_uri, PeriodTimes times,
                       PackageBuilder& builder) {
  PackageTiles tiles{.images = ListDashSegments(representation, base_uri, times, builder).ranges};
  const auto [column_count, row_count] =
      builder.ParseSize(representation.MergeChildren("EssentialProperty").GetAttribute("value", "1x1"));
  const auto [width, height] =
      builder.ParseSize(representation.GetAttribute("width") + "x" + representation.GetAttribute("height"));
  tiles.layout.set_column_count(column_count);
  tiles.layout.set_row_count(row_count);
  tiles.layout.set_width(width / column_count);
  tiles.layout.set_height(height / row_count);
  // The only image of a short title covers more than the period.
  const XmlElement addressing = representation.MergeChildren("SegmentTemplate");
  const int64_t timescale =
      std::clamp<int64_t>(builder.ParseInteger(addressing.GetAttribute("timescale", "1")), 1, UINT32_MAX);
  const int64_t ticks = builder.ParseInteger(addressing.GetAttribute("duration", "0"));
  tiles.layout.set_image_duration_us(ConvertTicksToDuration(ticks, static_cast<uint32_t>(timescale)).count());
  if (times.has_other_periods)
    builder.Fail("the thumbnails of several periods cannot be joined; generate them with --thumbnails");
  return tiles;
}

void ReadAdaptationSet(const XmlElement& set, const XmlElement& main_video, const std::string& base_uri,
                       PeriodTimes times, PackageBuilder& builder, PeriodInputs& inputs) {
  std::map<std::string, std::vector<Representation>> representations_by_type;
  for (const XmlElement& child : set.ListChildren("Representation")) {
    const XmlElement element = child.InheritFrom(set);
    std::string type = GetContentType(element);
    if (type == "image") {
      builder.AddTiles(fmt::format("representation {}", QuoteText(element.GetAttribute("id"))),
                       [&] { return ReadTiles(element, ResolveBaseUri(base_uri, child), times, builder); });
      continue;
    }
    if (type == "video" && builder.has_current_rules() && HasOtherPictures(set, main_video)) type.clear();
    representations_by_type[type].push_back(
        {{fmt::format("representation {}", QuoteText(element.GetAttribute("id"))),
          {ListDashSegments(element, ResolveBaseUri(base_uri, child), times, builder)},
          type == "video" ? proto::TrackLabel()
                          : ParseLabel(type == "audio" ? TrackKind::kAudio : TrackKind::kSubtitles, set),
          /*is_packaged=*/true,
          ParseCaptionLabels(set),
          ParseContentProtection(child, set)},
         builder.ParseInteger(element.GetAttribute("bandwidth", "0")),
         element.GetAttribute("codecs") + " " +
             element.MergeChildren("AudioChannelConfiguration").GetAttribute("value")});
    Representation& added = representations_by_type[type].back();
    const proto::TrackLabel& label = added.input.label;
    added.identity = {label.language(),
                      fmt::format("{}", fmt::join(label.roles(), ",")),
                      element.GetAttribute("codecs").substr(0, 4),
                      element.GetAttribute("height"),
                      type == "audio" ? added.format : "",
                      label.name(),
                      std::to_string(static_cast<int>(label.is_default())),
                      set.GetAttribute("id"),
                      element.GetAttribute("id")};
  }
  for (auto& [type, representations] : representations_by_type) {
    std::map<std::string, int64_t> max_bandwidths;
    for (const auto& [input, bandwidth, format, identity] : representations)
      max_bandwidths[format] = std::max(max_bandwidths[format], bandwidth);
    for (Representation& representation : representations) {
      const auto& [input, bandwidth, format, identity] = representation;
      if (type != "video" && type != "audio" && type != "text") {
        builder.package().warnings.push_back(input.name + " is left out: it is not the main video, audio or subtitles");
      } else if (type == "audio" && bandwidth < max_bandwidths[format]) {
        builder.package().warnings.push_back(input.name +
                                             " is left out: its adaptation set has that audio at a higher bitrate");
      } else {
        inputs[type].push_back(std::move(representation));
      }
    }
  }
}

// Returns the pairs of an index in `tracks` and one in `continuations`, the most similar first. Video of one codec and
// size is told apart by the rank of its bitrate. Subtitles need the same language and roles.
std::vector<std::pair<size_t, size_t>> RankPairs(const std::string& type, std::span<const Representation> tracks,
                                                 std::span<const Representation> continuations,
                                                 bool has_current_rules) {
  const auto get_bitrate_rank = [](std::span<const Representation> all, const Representation& one) {
    return std::ranges::count_if(all, [&](const Representation& other) { return other.bandwidth < one.bandwidth; });
  };
  constexpr size_t kBitrateImportance = 4;
  std::multimap<std::vector<int64_t>, std::pair<size_t, size_t>> pairs;
  for (size_t track = 0; track < tracks.size(); ++track) {
    for (size_t next = 0; next < continuations.size(); ++next) {
      std::vector<int64_t> differences;
      std::ranges::transform(tracks[track].identity, continuations[next].identity, std::back_inserter(differences),
                             std::not_equal_to());
      if (type == "text" && differences[0] + differences[1] > 0) continue;
      if (type == "video") {
        differences[kBitrateImportance] =
            std::abs(get_bitrate_rank(tracks, tracks[track]) - get_bitrate_rank(continuations, continuations[next]));
      }
      if (!has_current_rules) differences = {static_cast<int64_t>(track), differences[0]};
      pairs.emplace(std::move(differences), std::pair(track, next));
    }
  }
  std::vector<std::pair<size_t, size_t>> ranked;
  ranked.reserve(pairs.size());
  for (const auto& [differences, pair] : pairs) ranked.push_back(pair);
  return ranked;
}

// Only subtitles may be absent from some periods.
void AppendPeriod(PeriodInputs period, Duration start_time, PackageBuilder& builder, PeriodInputs& inputs) {
  for (const std::string type : {"video", "audio", "text"}) {
    std::vector<Representation>& continuations = period[type];
    if (std::max(inputs[type].size(), continuations.size()) > kMaxTrackCount) {
      return builder.Fail("the periods of the MPD have more than {} {} representations", kMaxTrackCount, type);
    }
    if (type != "text" && continuations.size() != inputs[type].size()) {
      return builder.Fail(
          "the period at {:.0f} s has {} {} representations, but the first has {}; encode the periods alike",
          ToSeconds(start_time), continuations.size(), type, inputs[type].size());
    }
    std::set<size_t> continued_tracks;
    for (const auto& [track, next] : RankPairs(type, inputs[type], continuations, builder.has_current_rules())) {
      std::vector<InputPart>& parts = continuations[next].input.parts;
      if (parts.empty() || !continued_tracks.insert(track).second) continue;
      inputs[type][track].input.parts.push_back(std::exchange(parts, {}).front());
    }
    std::ranges::copy_if(continuations, std::back_inserter(inputs[type]),
                         [](const Representation& added) { return !added.input.parts.empty(); });
  }
}

}  // namespace

void ReadDashPackage(const std::string& text, PackageBuilder& builder) {
  const XmlDocument document = ParseXml(text);
  if (!document) return builder.Fail("the MPD is not well-formed XML without a document type");
  const XmlElement mpd({xmlDocGetRootElement(document.get())});
  if (mpd.GetAttribute("type") == "dynamic") builder.Fail("the MPD is dynamic, so the title is live or incomplete");
  const std::vector<XmlElement> periods = mpd.ListChildren("Period");
  PeriodInputs inputs;
  PeriodTimes times{.has_other_periods = periods.size() > 1};
  const auto get_time = [&](const XmlElement& element, const char* name, Duration default_value) {
    return element.GetAttribute(name).empty() ? default_value : ParseDuration(element.GetAttribute(name), builder);
  };
  for (auto period = periods.begin(); period != periods.end(); ++period) {
    Duration end_time = get_time(mpd, "mediaPresentationDuration", {});
    if (period + 1 != periods.end()) end_time = get_time(period[1], "start", end_time);
    times.start_time = get_time(*period, "start", times.start_time + times.duration);
    times.duration = get_time(*period, "duration", end_time - times.start_time);
    // An empty period marks where an advertisement may be inserted.
    const bool has_end = !period->GetAttribute("duration").empty() ||
                         (period + 1 != periods.end() && !period[1].GetAttribute("start").empty());
    const bool is_empty = periods.size() > 1 && has_end && times.duration == 0s && builder.has_current_rules();
    const Result<> validity = builder.package().validity;
    const std::string base_uri = ResolveBaseUri(ResolveBaseUri("", mpd), *period);
    PeriodInputs period_inputs;
    const XmlElement main_video = FindMainVideo(period->ListChildren("AdaptationSet"));
    for (const XmlElement& set : period->ListChildren("AdaptationSet")) {
      ReadAdaptationSet(set.InheritFrom(*period), main_video, ResolveBaseUri(base_uri, set), times, builder,
                        period_inputs);
    }
    if (is_empty) {  // Its files belong to the package, but its faults do not matter.
      if (!builder.is_full()) builder.package().validity = validity;
    } else if (inputs.empty()) {
      inputs = std::move(period_inputs);
    } else {
      AppendPeriod(std::move(period_inputs), times.start_time, builder, inputs);
    }
  }
  constexpr size_t kMaxVideoCount = 64;  // Bounds the copies below; the catalog has its own, lower limit.
  if (inputs["video"].size() > kMaxVideoCount)
    return builder.Fail("the MPD has more than {} video representations", kMaxVideoCount);
  for (const Representation& video : inputs["video"]) {
    MediaInput& rendition =
        builder.package().renditions.emplace_back(MediaInput{.streams = {video.input}, .has_periods = true});
    for (const Representation& audio : inputs["audio"]) rendition.streams.push_back(audio.input);
    for (const Representation& subtitles : inputs["text"]) rendition.subtitles.push_back(subtitles.input);
  }
}

}  // namespace stripecast
