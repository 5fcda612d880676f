#include "media/subtitles/subtitle_parsers.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "media/subtitles/webvtt_parser.h"

namespace stripecast {
namespace {

using StringPair = std::pair<std::string, std::string>;

bool IsCueNumber(const std::string& line) { return !line.empty() && std::ranges::all_of(line, absl::ascii_isdigit); }

// Returns the texts before and after the arrow, which may be misspelled, if `line` is meant as a timing line.
std::optional<StringPair> SplitTimingLine(const std::string& line, bool follows_cue_number) {
  constexpr const char* kTimeCharacters = "0123456789:,. \t";
  const bool starts_with_time = !line.empty() && line.substr(0, line.find_first_not_of(kTimeCharacters)).contains(':');
  if (line.contains("-->") && (starts_with_time || (follows_cue_number && line.contains(':')))) {
    return absl::StrSplit(line, absl::MaxSplits("-->", 1));
  }
  const size_t arrow_begin = line.find_first_not_of(kTimeCharacters);
  const size_t arrow_end = line.find_first_of("0123456789", arrow_begin);
  if (!starts_with_time || arrow_end == std::string::npos) return std::nullopt;
  const StringPair times(line.substr(0, arrow_begin), line.substr(arrow_end));
  const std::string arrow = line.substr(arrow_begin, arrow_end - arrow_begin);
  // Text can also have two times, such as "10:30 - 11:00".
  const bool is_timing = follows_cue_number || (std::ranges::count(times.first, ':') > 1 && times.first.contains(','));
  return is_timing && times.second.contains(':') && std::ranges::none_of(arrow, absl::ascii_isalpha)
             ? std::optional(times)
             : std::nullopt;
}

// Some editors write a colon before the milliseconds, or coordinates after the time.
std::optional<Duration> ParseSubRipTime(const std::string& text) {
  std::string time = absl::StrReplaceAll(text.substr(0, text.find_first_of("Xx", text.find(" X"))), {{" ", ""}});
  if (std::ranges::count(time, ':') == 3) time[time.rfind(':')] = '.';
  if (const std::optional<Duration> parsed = ParseCueTimestamp(time)) return parsed;
  const StringPair fields = absl::StrSplit(text, absl::ByAnyChar(" \t"), absl::SkipEmpty());
  return ParseCueTimestamp(fields.first);
}

// Returns the start and the end if `line` is such as "0:00:01.000,0:00:02.500".
std::optional<std::pair<Duration, Duration>> ParseSbvTiming(const std::string& line) {
  const std::vector<std::string> fields = absl::StrSplit(line, ',');
  if (fields.size() != 2 || !line.contains('.')) return std::nullopt;
  const std::optional<Duration> start_time = ParseCueTimestamp(fields[0]);
  const std::optional<Duration> end_time = ParseCueTimestamp(fields[1]);
  return start_time && end_time ? std::optional(std::pair(*start_time, *end_time)) : std::nullopt;
}

}  // namespace

bool ParseSbv(const std::string& text, CueList& list) {
  std::optional<std::pair<Duration, Duration>> timing;
  std::string cue_text;
  const auto finish_cue = [&] {
    if (timing) {
      list.AddCue(timing->first, timing->second, absl::StrReplaceAll(cue_text, {{"[br]", "\n"}, {"[BR]", "\n"}}),
                  CueMarkup::kHtml);
    }
    cue_text.clear();
  };
  bool has_timing = false;
  bool starts_block = true;
  size_t malformed_count = 0;
  for (std::string line : SplitTextLines(absl::StrReplaceAll(text, {{"\xef\xbb\xbf", ""}}))) {
    absl::StripAsciiWhitespace(&line);
    if (!has_timing && line.contains("->")) return false;
    const auto next_timing = ParseSbvTiming(line);
    const bool is_malformed_timing = !next_timing && starts_block && line.contains(',') &&
                                     absl::ascii_isdigit(line.front()) && std::ranges::count(line, ':') > 1;
    if (next_timing || is_malformed_timing) {
      finish_cue();
      timing = next_timing;
      has_timing |= timing.has_value();
      malformed_count += is_malformed_timing ? 1 : 0;
    } else if (!line.starts_with("[COLF]")) {  // SubViewer's style line may recur between cues.
      cue_text += line + "\n";
    }
    starts_block = line.empty();
  }
  finish_cue();
  if (has_timing) list.malformed_count += malformed_count;
  return has_timing;
}

bool ParseSubRip(const std::string& text, CueList& list) {
  std::optional<StringPair> timing;
  std::vector<std::string> lines;
  uint32_t cue_number = 0;
  const auto finish_cue = [&] {
    if (!timing) return;
    const std::optional<Duration> start_time = ParseSubRipTime(timing->first);
    const std::optional<Duration> end_time = ParseSubRipTime(timing->second);
    if (start_time && end_time) {
      list.AddCue(*start_time, *end_time, absl::StrJoin(lines, "\n"), CueMarkup::kSubRip);
    } else {
      ++list.malformed_count;
    }
  };
  // Joined files have further byte order marks.
  for (std::string line : SplitTextLines(absl::StrReplaceAll(text, {{"\xef\xbb\xbf", ""}}))) {
    absl::StripAsciiWhitespace(&line);
    const bool follows_number = !lines.empty() && IsCueNumber(lines.back());
    // Text can also have a number, but the number of a cue starts a block and continues the count.
    const bool follows_next_number = follows_number && lines.back() == std::to_string(cue_number + 1);
    const bool follows_block_number = follows_number && (lines.size() > 1 ? lines.rbegin()[1].empty() : !timing);
    if (std::optional<StringPair> next_timing =
            SplitTimingLine(line, follows_block_number || (follows_number && line.contains("-->")))) {
      if (!follows_number || !absl::SimpleAtoi(lines.back(), &cue_number)) ++cue_number;
      const auto last_text = std::ranges::find_if_not(lines.rbegin(), lines.rend(), &std::string::empty);
      const bool is_own_block = last_text != lines.rend() && last_text + 1 != lines.rend() && last_text[1].empty();
      if (follows_number || (is_own_block && IsCueNumber(*last_text))) lines.erase(last_text.base() - 1, lines.end());
      finish_cue();
      timing = std::move(next_timing);
      lines.clear();
    } else if (follows_block_number && follows_next_number && !line.empty()) {
      // A numbered block whose timing line is missing or unrecognizable.
      lines.pop_back();
      ++cue_number;
      finish_cue();
      timing = StringPair();
      lines.clear();
    } else {
      lines.push_back(std::move(line));
    }
  }
  finish_cue();
  return timing.has_value() && (!timing->first.empty() || !list.track.cues().empty());
}

bool ParseAss(const std::string& text, CueList& list) {
  std::vector<std::string> names = {"layer", "start", "end", "style", "name", "left", "right", "top", "effect", "text"};
  bool is_script = false;
  bool is_in_events = false;
  bool has_dialogue = false;
  for (const std::string& padded_line : SplitTextLines(text)) {
    const std::string line(absl::StripAsciiWhitespace(padded_line));
    StringPair entry = absl::StrSplit(line, absl::MaxSplits(':', 1));
    absl::AsciiStrToLower(&entry.first);
    if (line.starts_with('[')) is_in_events = entry.first == "[events]";
    is_script |= is_in_events || entry.first == "[script info]";
    if (is_in_events && entry.first == "format") {
      names = absl::StrSplit(absl::AsciiStrToLower(entry.second), absl::ByAnyChar(", \t"), absl::SkipEmpty());
    }
    if (!is_script || entry.first != "dialogue") continue;
    has_dialogue = true;
    const std::vector<std::string> fields =
        absl::StrSplit(entry.second, absl::MaxSplits(',', static_cast<int>(names.size()) - 1));
    const auto parse_time = [&](std::string_view name) {
      const size_t index = std::ranges::find(names, name) - names.begin();
      return index < fields.size() ? ParseCueTimestamp(fields[index]) : std::nullopt;
    };
    const std::optional<Duration> start_time = parse_time("start");
    const std::optional<Duration> end_time = parse_time("end");
    if (start_time && end_time && fields.size() == names.size()) {
      list.AddCue(*start_time, *end_time, fields.back(), CueMarkup::kAss);
    } else {
      ++list.malformed_count;
    }
  }
  // A SubRip cue can also have a line such as "[Events]".
  return is_script && (has_dialogue || !text.contains("-->"));
}

}  // namespace stripecast
