#include "media/subtitles/ttml_parser.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <optional>
#include <set>

#include "media/track_roles.h"
#include "media/xml_element.h"

namespace stripecast {
namespace {

// The paragraphs of further languages count as malformed.
constexpr size_t kMaxLanguageCount = 64;
// A paragraph whose spans start or end at more times is one cue, because each time repeats its text.
constexpr size_t kMaxChangeCount = 64;
constexpr Duration kIndefiniteTime = 1'000'000h;

std::optional<double> ParseNumber(const std::string& text) {
  double value = 0;
  if (text.find_first_not_of("0123456789.") != std::string::npos || !absl::SimpleAtod(text, &value))
    return std::nullopt;
  return value;
}

// Converts time expressions with the parameters of the root element (TTML 1, sections 6.2 and 10.3.1).
class TimeParser {
 public:
  explicit TimeParser(const XmlElement& root)
      : nominal_frame_rate_(ParseNumber(root.GetAttribute("frameRate")).value_or(30)),
        is_timecode_(root.GetAttribute("timeBase") == "smpte"),
        drops_frames_(root.GetAttribute("dropMode") == "dropNTSC") {
    const std::pair<std::string, std::string> multiplier =
        absl::StrSplit(root.GetAttribute("frameRateMultiplier"), absl::ByAnyChar(" :/"), absl::SkipEmpty());
    frame_rate_ =
        nominal_frame_rate_ * ParseNumber(multiplier.first).value_or(1) / ParseNumber(multiplier.second).value_or(1);
    tick_rate_ =
        ParseNumber(root.GetAttribute("tickRate")).value_or(root.GetAttribute("frameRate").empty() ? 1 : frame_rate_);
  }

  [[nodiscard]] std::optional<Duration> ParseTime(const std::string& text) const {
    constexpr double kMaxSeconds = 1e6;
    // Final Cut Pro cancels the timecode of a film's start with a division that begins at a negative time.
    const bool is_negative = text.starts_with('-');
    const std::string magnitude = text.substr(is_negative ? 1 : 0);
    const std::optional<double> seconds = text.contains(':') ? ParseClockTime(magnitude) : ParseOffsetTime(magnitude);
    if (!seconds || !(*seconds <= kMaxSeconds)) return std::nullopt;
    return std::lround(*seconds * (is_negative ? -1000 : 1000)) * 1ms;
  }

 private:
  [[nodiscard]] std::optional<double> ParseClockTime(const std::string& text) const {
    std::vector<double> fields;
    for (const absl::string_view field :
         absl::StrSplit(absl::StrReplaceAll(text, {{",", "."}}), absl::ByAnyChar(":;"))) {
      const std::optional<double> value = ParseNumber(std::string(field));
      if (!value) return std::nullopt;
      fields.push_back(*value);
    }
    if (fields.size() == 2) return 60 * fields[0] + fields[1];
    if (fields.size() > 4) return std::nullopt;
    const double minutes = 60 * fields[0] + fields[1];
    const double seconds = 60 * minutes + fields[2];
    if (fields.size() == 3 && (!is_timecode_ || text.contains('.'))) return seconds;
    const double frame_count = fields.size() == 4 ? fields[3] : 0;
    // Some editors write milliseconds in place of frames. Those have three digits only at rates above 100.
    const std::string last_field = text.substr(text.find_last_of(":;") + 1);
    if (last_field.size() == 3 && !last_field.contains('.') && nominal_frame_rate_ <= 100)
      return seconds + frame_count / 1000;
    if (!is_timecode_) return seconds + frame_count / frame_rate_;
    // A timecode counts frames, so its seconds are longer than a clock's at a rate such as 24000/1001.
    const double dropped_count = drops_frames_ ? 2 * (minutes - std::floor(minutes / 10)) : 0;
    return (seconds * nominal_frame_rate_ + frame_count - dropped_count) / frame_rate_;
  }

  [[nodiscard]] std::optional<double> ParseOffsetTime(const std::string& text) const {
    const std::map<std::string, double> unit_seconds = {
        {"h", 3600}, {"m", 60}, {"s", 1}, {"", 1}, {"ms", 0.001}, {"f", 1 / frame_rate_}, {"t", 1 / tick_rate_}};
    const size_t number_size = std::min(text.find_first_not_of("0123456789."), text.size());
    const std::optional<double> count = ParseNumber(text.substr(0, number_size));
    const auto unit = unit_seconds.find(text.substr(number_size));
    return count && unit != unit_seconds.end() ? std::optional(*count * unit->second) : std::nullopt;
  }

  double nominal_frame_rate_;
  bool is_timecode_;
  bool drops_frames_;
  double frame_rate_ = 0;
  double tick_rate_ = 0;
};

// Whether each WebVTT tag, by its name, applies. A tag without an entry is inherited.
using Style = std::map<char, bool>;
// A key of Style that is no tag: the text annotates the text before it, and is shown in parentheses.
constexpr char kRubyText = '(';
// A key of Style that is no tag: the text is not shown.
constexpr char kHidden = '-';

// What an element passes on to its children.
struct Scope {
  Duration start_time{};
  Duration end_time = kIndefiniteTime;
  Style style;
  bool preserves_space = false;
  size_t list_index = 0;
};

// The text of one node of a paragraph, as WebVTT.
struct Run {
  Duration start_time{};
  Duration end_time{};
  std::string text;
};

std::string FormatRun(const xmlNode& node, const Scope& scope) {
  std::string text;
  if (scope.style.contains(kHidden) && scope.style.at(kHidden)) return text;
  for (const char character : EscapeCueText(reinterpret_cast<const char*>(node.content))) {
    const bool is_collapsed = !scope.preserves_space && absl::ascii_isspace(character);
    if (!is_collapsed || !text.ends_with(' ')) text += is_collapsed ? ' ' : character;
  }
  if (absl::StripAsciiWhitespace(text).empty()) return text;
  for (const auto& [tag, is_applied] : scope.style) {
    if (is_applied) text = tag == kRubyText ? "(" + text + ")" : fmt::format("<{0}>{1}</{0}>", tag, text);
  }
  return text;
}

void AddParagraphCue(Duration start_time, Duration end_time, const std::string& text, CueList& list) {
  std::string lines;
  for (std::string line : std::vector<std::string>(absl::StrSplit(text, '\n'))) {
    absl::RemoveExtraAsciiWhitespace(&line);
    lines += line + "\n";
  }
  list.AddCue(start_time, end_time == kIndefiniteTime ? start_time : end_time, lines, CueMarkup::kWebVtt);
}

// Adds a cue for each interval in which the same runs are shown.
void AddParagraph(std::span<const Run> runs, CueList& list) {
  std::set<Duration> times;
  for (const Run& run : runs) {
    if (!absl::StripAsciiWhitespace(run.text).empty()) times.insert({run.start_time, run.end_time});
  }
  if (times.empty()) return;
  const bool is_whole = times.size() == 1 || times.size() > kMaxChangeCount;
  std::vector<Duration> boundaries(times.begin(), times.end());
  if (is_whole) boundaries = {*times.begin(), *times.rbegin()};
  for (size_t index = 1; index < boundaries.size(); ++index) {
    std::string text;
    for (const Run& run : runs) {
      if (is_whole || (run.start_time < boundaries[index] && run.end_time >= boundaries[index])) text += run.text;
    }
    AddParagraphCue(boundaries[index - 1], boundaries[index], text, list);
  }
}

class TtmlParser {
 public:
  explicit TtmlParser(const XmlElement& root)
      : time_parser_(root),
        has_absolute_times_(root.GetAttribute("timeBase") == "smpte" &&
                            root.GetAttribute("markerMode") == "discontinuous") {
    for (const XmlElement& style : root.MergeChildren("head").MergeChildren("styling").ListChildren("style")) {
      Style values;
      ApplyStyle(style, values);
      styles_[style.GetAttribute("id")] = std::move(values);
    }
  }

  // Returns the element's end time. `previous_end_time` is that of its previous sibling if they are in a sequence.
  // libxml2 limits the depth of the recursion.
  Duration ReadElement(const xmlNode& node, const Scope& parent, Duration previous_end_time) {
    const std::string name = absl::AsciiStrToLower(reinterpret_cast<const char*>(node.name));
    if (name == "br") runs_.push_back({parent.start_time, parent.end_time, "\n"});
    const XmlElement element({&node});
    if (name == "image" || !element.GetAttribute("backgroundImage").empty()) ++lists_[parent.list_index].drawing_count;
    // Many files have HTML's inline elements, which TTML lacks.
    const bool is_inline = std::string_view(" span a b em font i strong u ").contains(" " + name + " ");
    if (!is_inline && !std::string_view(" tt body div p ").contains(" " + name + " ")) return previous_end_time;
    std::optional<Scope> scope = EnterElement(element, is_inline || name == "p", parent, previous_end_time);
    if (!scope) {
      ++lists_[parent.list_index].malformed_count;
      return previous_end_time;
    }
    if (name == "i" || name == "b" || name == "u") scope->style[name.front()] = true;
    const bool is_sequence = element.GetAttribute("timeContainer") == "seq";
    Duration end_time = scope->start_time;
    for (const xmlNode* child = node.children; child != nullptr; child = child->next) {
      if (child->type == XML_ELEMENT_NODE) {
        end_time = std::max(end_time, ReadElement(*child, *scope, is_sequence ? end_time : scope->start_time));
      } else if (child->type == XML_TEXT_NODE || child->type == XML_CDATA_SECTION_NODE) {
        runs_.push_back({scope->start_time, scope->end_time, FormatRun(*child, *scope)});
      }
    }
    if (!is_inline) AddParagraph(std::exchange(runs_, {}), lists_[scope->list_index]);
    return element.GetAttribute("end").empty() && element.GetAttribute("dur").empty() ? end_time : scope->end_time;
  }

  std::vector<CueList> TakeLists(const XmlElement& root) {
    std::erase_if(lists_, [](const CueList& list) {
      return list.track.cues().empty() && list.malformed_count == 0 && list.drawing_count == 0;
    });
    // EBU-TT states the timecode of the film's first frame.
    const XmlElement metadata = root.MergeChildren("head").MergeChildren("metadata");
    const XmlElement start =
        metadata.InheritFrom(metadata.MergeChildren("documentMetadata")).MergeChildren("documentStartOfProgramme");
    if (start.is_present() && root.GetAttribute("timeBase") == "smpte") {
      for (CueList& list : lists_) list.ShiftCues(-time_parser_.ParseTime(start.GetText()).value_or(0s));
    }
    return std::move(lists_);
  }

 private:
  // Returns nullopt if a time is malformed.
  std::optional<Scope> EnterElement(const XmlElement& element, bool is_in_paragraph, Scope scope, Duration origin) {
    if (has_absolute_times_ && !element.GetAttribute("begin").empty()) origin = 0s;
    const std::optional<Duration> begin = time_parser_.ParseTime(element.GetAttribute("begin", "0s"));
    if (!begin) return std::nullopt;
    scope.start_time = std::min(origin + *begin, kIndefiniteTime);
    for (const auto& [attribute, base_time] :
         {std::pair("end", has_absolute_times_ ? 0s : origin), {"dur", scope.start_time}}) {
      const std::string text = element.GetAttribute(attribute);
      const std::optional<Duration> time = time_parser_.ParseTime(text);
      if (!text.empty() && !time) return std::nullopt;
      if (time) scope.end_time = std::min(scope.end_time, base_time + *time);
    }
    scope.end_time = std::max(scope.end_time, scope.start_time);
    ApplyStyle(element, scope.style);
    if (const std::string space = element.GetAttribute("space"); !space.empty())
      scope.preserves_space = space == "preserve";
    // A paragraph in another language, such as one foreign line, belongs to the track of its division.
    const std::string language = element.GetAttribute("lang");
    if (language.empty() || is_in_paragraph) return scope;
    proto::TrackLabel label;
    SetLanguage(language, label);
    const auto get_language = [](const CueList& list) { return list.track.label().language(); };
    scope.list_index = std::ranges::find(lists_, label.language(), get_language) - lists_.begin();
    if (scope.list_index == kMaxLanguageCount) return std::nullopt;
    if (scope.list_index == lists_.size()) *lists_.emplace_back().track.mutable_label() = label;
    return scope;
  }

  void ApplyStyle(const XmlElement& element, Style& style) const {
    for (const absl::string_view id : absl::StrSplit(element.GetAttribute("style"), ' ', absl::SkipEmpty())) {
      const auto entry = styles_.find(std::string(id));
      if (entry == styles_.end()) continue;
      for (const auto& [tag, is_applied] : entry->second) style[tag] = is_applied;
    }
    if (const std::string value = element.GetAttribute("fontStyle"); !value.empty()) style['i'] = value != "normal";
    if (const std::string value = element.GetAttribute("fontWeight"); !value.empty()) style['b'] = value == "bold";
    if (const std::string value = element.GetAttribute("textDecoration"); !value.empty())
      style['u'] = value.contains("underline");
    if (const std::string value = element.GetAttribute("ruby"); !value.empty()) {
      style[kRubyText] = value == "text";
      style[kHidden] = value == "delimiter";
    }
  }

  TimeParser time_parser_;
  bool has_absolute_times_;              // They are labels of frames, and not offsets from the parent's start.
  std::map<std::string, Style> styles_;  // By id.
  std::vector<CueList> lists_{1};        // The first has no language.
  std::vector<Run> runs_;                // Of the current paragraph.
};

}  // namespace

bool IsTtml(std::string_view text) {
  const size_t first_offset = text.find_first_not_of(" \t\r\n");
  return first_offset != std::string_view::npos && text[first_offset] == '<' &&
         std::ranges::any_of(std::array{"<tt>", "<tt ", "<tt\n", "<tt\t", ":tt ", ":tt\n"},
                             [&](const char* tag) { return text.contains(tag); });
}

Result<std::vector<CueList>> ParseTtml(const std::string& text) {
  const XmlDocument document = ParseXml(std::string_view(text).substr(text.find('<')), "UTF-8");
  if (!document) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "it is TTML, but not well-formed XML without a document type; find the error with xmllint");
  }
  const xmlNode& root = *xmlDocGetRootElement(document.get());
  TtmlParser parser(XmlElement({&root}));
  parser.ReadElement(root, {}, 0s);
  return parser.TakeLists(XmlElement({&root}));
}

}  // namespace stripecast
