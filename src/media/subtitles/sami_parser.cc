#include "media/subtitles/sami_parser.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <map>
#include <optional>

#include "media/track_roles.h"

namespace stripecast {
namespace {

constexpr size_t kNotFound = std::string_view::npos;
// The paragraphs of further classes count as malformed.
constexpr size_t kMaxClassCount = 64;

// A start tag, and the text up to the next one of its name. SAMI omits most end tags.
struct Element {
  std::string attributes;  // In lower case.
  std::string_view content;
};

// Returns the offset of the first start tag called `name`, which is in lower case.
size_t FindStartTag(std::string_view text, std::string_view name) {
  for (size_t offset = text.find('<'); offset != kNotFound; offset = text.find('<', offset + 1)) {
    const std::string start = absl::AsciiStrToLower(std::string(text.substr(offset + 1, name.size() + 1)));
    if (start.size() > name.size() && start.starts_with(name) &&
        (start.back() == '>' || absl::ascii_isspace(start.back())))
      return offset;
  }
  return kNotFound;
}

// The first element has no attributes, and the text before the first tag.
std::vector<Element> SplitAtTags(std::string_view text, std::string_view name) {
  std::vector<Element> elements{{.content = text.substr(0, FindStartTag(text, name))}};
  for (text.remove_prefix(elements.front().content.size()); !text.empty();) {
    text.remove_prefix(1);
    const std::string_view element = text.substr(0, FindStartTag(text, name));
    const size_t tag_size = std::min(element.find_first_of("<>"), element.size());
    elements.push_back({absl::AsciiStrToLower(std::string(element.substr(0, tag_size))),
                        element.substr(tag_size + (element.substr(tag_size).starts_with('>') ? 1 : 0))});
    text.remove_prefix(element.size());
  }
  return elements;
}

std::string GetAttribute(const Element& element, std::string_view name) {
  const std::vector<std::string> words =
      absl::StrSplit(element.attributes, absl::ByAnyChar(" \t\n=\"'"), absl::SkipEmpty());
  const auto word = std::ranges::find(words, name);
  return words.end() - word > 1 ? word[1] : "";
}

std::optional<Duration> ParseMilliseconds(std::string text) {
  if (text.ends_with("ms")) text.resize(text.size() - 2);
  double value = 0;
  if (!absl::SimpleAtod(text, &value) || !(std::abs(value) < 1e9)) return std::nullopt;
  return FromSeconds(value / 1000);
}

// Returns the label of each rule such as ".ENCC {Name: English; lang: en-US;}", by its class in lower case.
std::map<std::string, proto::TrackLabel> ParseClassLabels(std::string_view text) {
  std::map<std::string, proto::TrackLabel> labels;
  const std::string head(text.substr(0, FindStartTag(text, "sync")));
  for (const absl::string_view rule : absl::StrSplit(head, '}')) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(rule, absl::MaxSplits('{', 1));
    if (!parts.first.contains('.')) continue;
    proto::TrackLabel& label =
        labels[absl::AsciiStrToLower(absl::StripAsciiWhitespace(parts.first.substr(parts.first.rfind('.') + 1)))];
    for (const absl::string_view declaration : absl::StrSplit(parts.second, ';')) {
      const std::pair<absl::string_view, std::string> entry = absl::StrSplit(declaration, absl::MaxSplits(':', 1));
      const std::string key = absl::AsciiStrToLower(absl::StripAsciiWhitespace(entry.first));
      const std::string value(absl::StripAsciiWhitespace(absl::StrReplaceAll(entry.second, {{"\"", ""}})));
      if (key == "name") label.set_name(value);
      // Many files spell Korean and Japanese by their countries.
      if (key == "lang") SetLanguage(absl::StrReplaceAll(value, {{"kr-KR", "ko-KR"}, {"jp-JP", "ja-JP"}}), label);
    }
  }
  return labels;
}

// A class without a rule has a conventional name, such as ENCC or ENUSCC.
proto::TrackLabel GuessClassLabel(const std::string& name) {
  static const std::map<std::string, std::string> kLanguages = {{"de", "de"}, {"en", "en"}, {"es", "es"}, {"fr", "fr"},
                                                                {"ja", "ja"}, {"jp", "ja"}, {"ko", "ko"}, {"kr", "ko"}};
  proto::TrackLabel label;
  label.set_name(absl::AsciiStrToUpper(name));
  const auto language = kLanguages.find(name.substr(0, 2));
  if (name.ends_with("cc") && language != kLanguages.end()) label.set_language(language->second);
  return label;
}

std::string RemoveComments(std::string_view text) {
  std::string output;
  for (size_t begin = text.find("<!--"); begin != kNotFound; begin = text.find("<!--")) {
    const size_t end = text.find("-->", begin);
    if (end == kNotFound) break;
    output += text.substr(0, begin);
    text.remove_prefix(end + 3);
  }
  return output.append(text);
}

// Returns an empty string for a paragraph that only clears the screen.
std::string ConvertParagraph(std::string_view content) {
  // Many files omit the semicolon of this reference.
  std::string html = absl::StrReplaceAll(
      std::string(content), {{"&nbsp;", " "}, {"&nbsp", " "}, {"&NBSP;", " "}, {"&NBSP", " "}, {"\n", " "}});
  absl::RemoveExtraAsciiWhitespace(&html);
  bool has_drawing = false;
  std::string text;
  for (const absl::string_view line : absl::StrSplit(ConvertToCueText(html, CueMarkup::kHtml, has_drawing), '\n'))
    text.append(std::string(absl::StripAsciiWhitespace(line))).push_back('\n');
  const std::string visible_text = absl::StrReplaceAll(
      text, {{"<i>", ""}, {"</i>", ""}, {"<b>", ""}, {"</b>", ""}, {"<u>", ""}, {"</u>", ""}, {"\u00a0", ""}});
  return absl::StripAsciiWhitespace(visible_text).empty() ? "" : text;
}

struct Caption {
  std::string text;
  std::optional<Duration> end_time;
};

struct ParagraphClass {
  std::string name;
  std::map<Duration, Caption> captions;  // By start time.
};

// `clear_times` are in ascending order.
CueList ListCues(const ParagraphClass& paragraph_class, std::span<const Duration> clear_times) {
  CueList list;
  const auto& captions = paragraph_class.captions;
  for (auto entry = captions.begin(); entry != captions.end();) {
    const auto& [start_time, caption] = *entry++;
    Duration end_time = caption.end_time.value_or(Duration::max());
    if (entry != captions.end()) end_time = std::min(end_time, entry->first);
    if (const auto clear_time = std::ranges::upper_bound(clear_times, start_time); clear_time != clear_times.end())
      end_time = std::min(end_time, *clear_time);
    list.AddCue(start_time, end_time == Duration::max() ? start_time : end_time, caption.text, CueMarkup::kWebVtt);
  }
  return list;
}

class SamiParser {
 public:
  void AddSync(const Element& sync) {
    const std::optional<Duration> start_time = ParseMilliseconds(GetAttribute(sync, "start"));
    if (!start_time) {
      ++malformed_count_;
      return;
    }
    bool clears_all = true;
    for (const Element& paragraph : SplitAtTags(sync.content, "p")) {
      const std::string name = GetAttribute(paragraph, "class");
      const std::string text = ConvertParagraph(paragraph.content);
      if (name.empty() && text.empty()) continue;
      clears_all = false;
      if (!SelectClass(name)) {
        ++malformed_count_;
        continue;
      }
      Caption& caption = classes_[class_index_].captions[*start_time];
      caption.text += text;
      caption.end_time = ParseMilliseconds(GetAttribute(sync, "end"));
    }
    if (clears_all) clear_times_.push_back(*start_time);
  }

  std::vector<CueList> TakeLists(const std::map<std::string, proto::TrackLabel>& labels) {
    std::ranges::sort(clear_times_);
    std::vector<CueList> lists;
    std::map<std::string, size_t> counts_by_language;
    for (const ParagraphClass& paragraph_class : classes_) {
      CueList list = ListCues(paragraph_class, clear_times_);
      if (list.track.cues().empty()) continue;
      proto::TrackLabel& label = *list.track.mutable_label() = GuessClassLabel(paragraph_class.name);
      if (labels.contains(paragraph_class.name)) label.MergeFrom(labels.at(paragraph_class.name));
      ++counts_by_language[label.language()];
      lists.push_back(std::move(list));
    }
    // Players name a track by its language, in the viewer's own.
    for (CueList& list : lists) {
      const std::string& language = list.track.label().language();
      if (!language.empty() && counts_by_language[language] == 1) list.track.mutable_label()->clear_name();
    }
    if (lists.empty()) lists.emplace_back();
    lists.front().malformed_count = malformed_count_;
    return lists;
  }

 private:
  // A paragraph without a class has that of the previous one, or of the next if it is the first.
  bool SelectClass(const std::string& name) {
    if (classes_.empty()) classes_.emplace_back();
    if (name.empty()) return true;
    if (classes_.front().name.empty()) classes_.front().name = name;
    const size_t index = std::ranges::find(classes_, name, &ParagraphClass::name) - classes_.begin();
    if (index == kMaxClassCount) return false;
    if (index == classes_.size()) classes_.push_back({name});
    class_index_ = index;
    return true;
  }

  std::vector<ParagraphClass> classes_;
  size_t class_index_ = 0;
  std::vector<Duration> clear_times_;
  size_t malformed_count_ = 0;
};

}  // namespace

bool IsSami(std::string_view text) {
  const size_t first_offset = text.find_first_not_of(" \t\r\n");
  const bool starts_with_tag = first_offset != kNotFound && text[first_offset] == '<';
  return (starts_with_tag || FindStartTag(text, "sami") != kNotFound) && FindStartTag(text, "sync") != kNotFound;
}

// Every legacy encoding holds English.
std::string FindSamiEncodingLanguage(const std::string& text, const std::string& language) {
  if (!language.empty() && !language.starts_with("en")) return language;
  for (const auto& [name, label] : ParseClassLabels(text)) {
    if (!label.language().empty() && !label.language().starts_with("en")) return label.language();
  }
  return language;
}

std::vector<CueList> ParseSami(const std::string& text) {
  // The style rules are inside a comment, whose end some files omit.
  const size_t body_offset = FindStartTag(text, "body");
  const bool has_body_tag = body_offset < FindStartTag(text, "sync");
  const std::string body = RemoveComments(std::string_view(text).substr(has_body_tag ? body_offset : 0));
  const std::vector<Element> syncs = SplitAtTags(body, "sync");
  SamiParser parser;
  for (const Element& sync : std::span(syncs).subspan(1)) parser.AddSync(sync);
  return parser.TakeLists(ParseClassLabels(text));
}

}  // namespace stripecast
