#include <libxml/parser.h>

#include <algorithm>
#include <map>

#include "media/package/dash_segments.h"
#include "media/tracks/track_roles.h"

namespace stripecast {
namespace {

struct Representation {
  TrackInput input;
  int64_t bandwidth = 0;
  std::string format;  // The codec and the channels.
};

// By content type: "video", "audio" or "text".
using PeriodInputs = std::map<std::string, std::vector<TrackInput>>;

std::string ResolveBaseUri(const std::string& parent_uri, const MpdElement& element) {
  const std::vector<MpdElement> urls = element.ListChildren("BaseURL");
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

std::string GetContentType(const MpdElement& representation) {
  const std::string mime_type = representation.GetAttribute("mimeType");
  const std::string type = representation.GetAttribute("contentType", mime_type.substr(0, mime_type.find('/')));
  if (representation.MergeChildren("EssentialProperty").GetAttribute("schemeIdUri").ends_with("trickmode")) return "";
  return type == "application" ? "text" : type;
}

proto::TrackLabel ParseLabel(TrackKind kind, const MpdElement& set) {
  proto::TrackLabel label;
  SetLanguage(set.GetAttribute("lang"), label);
  if (const MpdElement name = set.MergeChildren("Label"); name.is_present()) label.set_name(name.GetText());
  for (const char* element : {"Role", "Accessibility"}) {
    for (const MpdElement& descriptor : set.ListChildren(element)) {
      AddNamedRole(kind, descriptor.GetAttribute("schemeIdUri"), descriptor.GetAttribute("value"), label);
      if (descriptor.GetAttribute("value") == "main") label.set_is_default(true);
    }
  }
  return label;
}

void ReadAdaptationSet(const MpdElement& set, const std::string& base_uri, PeriodTimes times, PackageBuilder& builder,
                       PeriodInputs& inputs) {
  std::map<std::string, std::vector<Representation>> representations_by_type;
  for (const MpdElement& child : set.ListChildren("Representation")) {
    const MpdElement element = child.InheritFrom(set);
    const std::string type = GetContentType(element);
    representations_by_type[type].push_back(
        {{fmt::format("representation {:?}", element.GetAttribute("id")),
          {ListDashSegments(element, ResolveBaseUri(base_uri, child), times, builder)},
          type == "video" ? proto::TrackLabel()
                          : ParseLabel(type == "audio" ? TrackKind::kAudio : TrackKind::kSubtitles, set),
          /*is_packaged=*/true},
         builder.ParseInteger(element.GetAttribute("bandwidth", "0")),
         element.GetAttribute("codecs") + " " +
             element.MergeChildren("AudioChannelConfiguration").GetAttribute("value")});
  }
  for (auto& [type, representations] : representations_by_type) {
    std::map<std::string, int64_t> max_bandwidths;
    for (const auto& [input, bandwidth, format] : representations)
      max_bandwidths[format] = std::max(max_bandwidths[format], bandwidth);
    for (auto& [input, bandwidth, format] : representations) {
      if (type != "video" && type != "audio" && type != "text") {
        builder.package().warnings.push_back(input.name + " is left out: it is not the main video, audio or subtitles");
      } else if (type == "audio" && bandwidth < max_bandwidths[format]) {
        builder.package().warnings.push_back(input.name +
                                             " is left out: its adaptation set has that audio at a higher bitrate");
      } else {
        inputs[type].push_back(std::move(input));
      }
    }
  }
}

// Each track continues with the first of `period` that has its type and language, or else its type. Only subtitles may
// be absent from some periods.
void AppendPeriod(PeriodInputs period, Duration start_time, PackageBuilder& builder, PeriodInputs& inputs) {
  for (const std::string type : {"video", "audio", "text"}) {
    std::vector<TrackInput>& continuations = period[type];
    if (type != "text" && continuations.size() != inputs[type].size()) {
      return builder.Fail(
          "the period at {:.0f} s has {} {} representations, but the first has {}; encode the periods alike",
          ToSeconds(start_time), continuations.size(), type, inputs[type].size());
    }
    for (TrackInput& input : inputs[type]) {
      auto next = std::ranges::find(continuations, input.label.language(),
                                    [](const TrackInput& other) { return other.label.language(); });
      if (next == continuations.end() && type == "text") continue;
      if (next == continuations.end()) next = continuations.begin();
      input.parts.push_back(std::move(next->parts.front()));
      continuations.erase(next);
    }
    std::ranges::move(continuations, std::back_inserter(inputs[type]));
  }
}

}  // namespace

void ReadDashPackage(const std::string& text, PackageBuilder& builder) {
  const std::unique_ptr<xmlDoc, decltype(&xmlFreeDoc)> document(
      xmlReadMemory(text.data(), static_cast<int>(text.size()), nullptr, nullptr,
                    XML_PARSE_NONET | XML_PARSE_NOERROR | XML_PARSE_NOWARNING),
      xmlFreeDoc);
  if (!document || document->intSubset != nullptr)
    return builder.Fail("the MPD is not well-formed XML without a document type");
  const MpdElement mpd({xmlDocGetRootElement(document.get())});
  if (mpd.GetAttribute("type") == "dynamic") builder.Fail("the MPD is dynamic, so the title is live or incomplete");
  const std::vector<MpdElement> periods = mpd.ListChildren("Period");
  PeriodInputs inputs;
  PeriodTimes times;
  const auto get_time = [&](const MpdElement& element, const char* name, Duration default_value) {
    return element.GetAttribute(name).empty() ? default_value : ParseDuration(element.GetAttribute(name), builder);
  };
  for (auto period = periods.begin(); period != periods.end(); ++period) {
    Duration end_time = get_time(mpd, "mediaPresentationDuration", {});
    if (period + 1 != periods.end()) end_time = get_time(period[1], "start", end_time);
    times.start_time = get_time(*period, "start", times.start_time + times.duration);
    times.duration = get_time(*period, "duration", end_time - times.start_time);
    const std::string base_uri = ResolveBaseUri(ResolveBaseUri("", mpd), *period);
    PeriodInputs period_inputs;
    for (const MpdElement& set : period->ListChildren("AdaptationSet")) {
      ReadAdaptationSet(set.InheritFrom(*period), ResolveBaseUri(base_uri, set), times, builder,
                        period == periods.begin() ? inputs : period_inputs);
    }
    if (period != periods.begin()) AppendPeriod(std::move(period_inputs), times.start_time, builder, inputs);
  }
  constexpr size_t kMaxVideoCount = 64;  // Bounds the copies below; the catalog has its own, lower limit.
  if (inputs["video"].size() > kMaxVideoCount)
    return builder.Fail("the MPD has more than {} video representations", kMaxVideoCount);
  for (TrackInput& video : inputs["video"]) {
    MediaInput& rendition = builder.package().renditions.emplace_back(MediaInput{inputs["audio"], inputs["text"]});
    rendition.streams.insert(rendition.streams.begin(), std::move(video));
  }
}

}  // namespace stripecast
