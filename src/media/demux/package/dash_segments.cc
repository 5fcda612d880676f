#include "media/demux/package/dash_segments.h"

#include <absl/strings/str_split.h>

#include <map>

#include "base/quote.h"
#include "media/mp4/movie.h"

namespace stripecast {
namespace {

class SegmentLister {
 public:
  SegmentLister(const XmlElement& representation, const std::string& base_uri, PackageBuilder& builder)
      : representation_(representation), base_uri_(base_uri), builder_(builder) {}

  InputPart ListSegments(PeriodTimes period) {
    const XmlElement segment_template = representation_.MergeChildren("SegmentTemplate");
    const XmlElement list = representation_.MergeChildren("SegmentList");
    const XmlElement addressing =
        segment_template.InheritFrom(list).InheritFrom(representation_.MergeChildren("SegmentBase"));
    const auto timescale =
        static_cast<uint32_t>(std::clamp<int64_t>(GetInteger(addressing, "timescale", 1), 1, UINT32_MAX));
    const int64_t first_ticks = GetInteger(addressing, "presentationTimeOffset", 0);
    const XmlElement initialization = addressing.MergeChildren("Initialization");
    if (const std::string pattern = segment_template.GetAttribute("initialization"); !pattern.empty()) {
      AddRange(ExpandTemplate(pattern, 0, 0));
    } else if (const std::string uri = initialization.GetAttribute("sourceURL");
               !uri.empty() || (initialization.is_present() && list.is_present())) {
      AddRange(uri, initialization.GetAttribute("range"));
    }
    if (segment_template.is_present()) {
      AddTemplateSegments(segment_template, timescale, first_ticks,
                          first_ticks + ConvertDurationToTicks(period.duration, timescale));
    } else if (list.is_present()) {
      const Duration duration = ConvertTicksToDuration(GetInteger(list, "duration", 0), timescale);
      for (Duration rest = period.duration; const XmlElement& url : list.ListChildren("SegmentURL")) {
        AddRange(url.GetAttribute("media"), url.GetAttribute("mediaRange"));
        rest -= ranges_.back().duration = std::min(duration, std::max(rest, Duration::zero()));
      }
    } else {
      AddRange("");
    }
    if (ranges_.empty())
      builder_.Fail("representation {} has no segments", QuoteText(representation_.GetAttribute("id")));
    return {ShareRanges(std::move(ranges_)), period.start_time, period.duration,
            period.start_time - ConvertTicksToDuration(first_ticks, timescale)};
  }

 private:
  int64_t GetInteger(const XmlElement& element, const char* name, int64_t default_value) {
    return builder_.ParseInteger(element.GetAttribute(name, std::to_string(default_value)));
  }

  // `byte_range` is "FIRST-[LAST]", or empty for the whole file.
  void AddRange(const std::string& uri, const std::string& byte_range = "") {
    FileRange& range = ranges_.emplace_back(FileRange{builder_.AddFile(ResolveUri(base_uri_, uri))});
    const std::pair<std::string, std::string> offsets = absl::StrSplit(byte_range, '-');
    if (!offsets.first.empty()) range.offset = builder_.ParseInteger(offsets.first);
    if (!offsets.second.empty()) range.size = builder_.ParseInteger(offsets.second) + 1 - range.offset;
  }

  // Replaces identifiers such as $Number%05d$.
  std::string ExpandTemplate(const std::string& pattern, int64_t number, int64_t ticks) {
    constexpr int64_t kMaxWidth = 64;
    std::map<std::string, std::string> values = {{"", "$"},
                                                 {"RepresentationID", representation_.GetAttribute("id")},
                                                 {"Bandwidth", representation_.GetAttribute("bandwidth")},
                                                 {"Number", std::to_string(number)},
                                                 {"Time", std::to_string(ticks)}};
    std::string uri;
    for (size_t index = 0; const absl::string_view piece : absl::StrSplit(pattern, '$')) {
      if (index++ % 2 == 0) {
        uri += std::string(piece);
        continue;
      }
      const std::pair<std::string, std::string> identifier = absl::StrSplit(piece, '%');
      const int64_t width = builder_.ParseInteger("0" + identifier.second.substr(0, identifier.second.find('d')));
      uri += fmt::format("{:0>{}}", values[identifier.first], std::min(width, kMaxWidth));
    }
    return uri;
  }

  void AddTemplateSegments(const XmlElement& segment_template, uint32_t timescale, int64_t first_ticks,
                           int64_t end_ticks) {
    const std::string pattern = segment_template.GetAttribute("media");
    int64_t number = GetInteger(segment_template, "startNumber", 1);
    const int64_t end_number =
        builder_.has_current_rules() ? GetInteger(segment_template, "endNumber", kMaxTicks) : kMaxTicks;
    const std::vector<XmlElement> runs = segment_template.MergeChildren("SegmentTimeline").ListChildren("S");
    int64_t ticks = runs.empty() ? first_ticks : 0;
    const auto add_run = [&](int64_t duration, int64_t count, int64_t limit) {
      if (duration == 0)
        return builder_.Fail("representation {} has no segment duration",
                             QuoteText(representation_.GetAttribute("id")));
      for (; count > 0 && ticks < limit && number <= end_number && !builder_.is_full(); --count, ticks += duration) {
        AddRange(ExpandTemplate(pattern, number++, ticks));
        // Without a timeline, the duration is nominal, and the last segment ends with the period.
        ranges_.back().duration = ConvertTicksToDuration(std::min(duration, limit - ticks), timescale);
      }
    };
    if (runs.empty()) add_run(GetInteger(segment_template, "duration", 0), INT64_MAX, end_ticks);
    for (auto run = runs.begin(); run != runs.end(); ++run) {
      ticks = GetInteger(*run, "t", ticks);
      if (run->GetAttribute("r").starts_with('-')) {
        add_run(GetInteger(*run, "d", 0), INT64_MAX,
                run + 1 == runs.end() ? end_ticks : GetInteger(run[1], "t", end_ticks));
      } else {
        add_run(GetInteger(*run, "d", 0), GetInteger(*run, "r", 0) + 1, kMaxTicks);
      }
    }
  }

  const XmlElement& representation_;
  const std::string& base_uri_;
  PackageBuilder& builder_;
  std::vector<FileRange> ranges_;
};

}  // namespace

InputPart ListDashSegments(const XmlElement& representation, const std::string& base_uri, PeriodTimes period,
                           PackageBuilder& builder) {
  return SegmentLister(representation, base_uri, builder).ListSegments(period);
}

}  // namespace stripecast
