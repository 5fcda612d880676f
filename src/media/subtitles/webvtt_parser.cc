#include "media/subtitles/webvtt_parser.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <cmath>

#include "media/mpegts/ts_packet.h"
#include "media/unit_demuxer.h"

namespace stripecast {
namespace {

using StringPair = std::pair<std::string, std::string>;

std::optional<Duration> ParseTimestampMap(const std::string& attributes) {
  std::optional<Duration> local_time;
  int64_t ticks = 0;
  for (const absl::string_view attribute : absl::StrSplit(attributes, ',')) {
    const StringPair field = absl::StrSplit(absl::StripAsciiWhitespace(attribute), absl::MaxSplits(':', 1));
    if (field.first == "LOCAL") local_time = ParseCueTimestamp(field.second);
    if (field.first == "MPEGTS" && !absl::SimpleAtoi(field.second, &ticks)) return std::nullopt;
  }
  return ConvertTicksToDuration(ticks, kTsTimescale) - local_time.value_or(0s);
}

bool IsMetadataBlock(const std::string& first_line) {
  constexpr std::string_view kKeywords[] = {"WEBVTT", "NOTE", "STYLE", "REGION", "X-TIMESTAMP-MAP"};
  return absl::StripAsciiWhitespace(first_line).empty() ||
         std::ranges::any_of(kKeywords, [&](std::string_view keyword) { return first_line.contains(keyword); });
}

void ParseCue(const std::string& timing_line, const std::string& text, CueList& list) {
  const StringPair timing = absl::StrSplit(timing_line, absl::MaxSplits("-->", 1));
  const StringPair end_and_settings =
      absl::StrSplit(absl::StripAsciiWhitespace(timing.second), absl::MaxSplits(absl::ByAnyChar(" \t"), 1));
  const std::optional<Duration> start_time = ParseCueTimestamp(timing.first);
  const std::optional<Duration> end_time = ParseCueTimestamp(end_and_settings.first);
  if (start_time && end_time)
    return list.AddCue(*start_time, *end_time, text, CueMarkup::kWebVtt, end_and_settings.second);
  ++list.malformed_count;
}

}  // namespace

std::optional<Duration> ParseCueTimestamp(const std::string& text) {
  const std::vector<std::string> fields = absl::StrSplit(absl::StrReplaceAll(text, {{",", "."}}), ':');
  if (fields.size() < 2 || fields.size() > 3) return std::nullopt;
  double seconds = 0;
  for (const std::string& field : fields) {
    double value = 0;
    if (field.find_first_not_of("0123456789. \t") != std::string::npos || !absl::SimpleAtod(field, &value) ||
        value > 1e6)
      return std::nullopt;
    seconds = 60 * seconds + value;
  }
  return std::lround(seconds * 1000) * 1ms;
}

std::optional<Duration> ParseWebVtt(const std::string& text, CueList& list) {
  constexpr std::string_view kMapHeader = "X-TIMESTAMP-MAP=";
  const std::vector<std::string> lines = SplitTextLines(text);
  std::optional<Duration> origin;
  for (auto line = lines.begin(); line != lines.end();) {
    // A block ends at an empty line, or at the timing line of a second cue.
    const auto is_timing = [](const std::string& next) { return next.contains("-->"); };
    const auto is_empty = [](const std::string& next) { return next.empty(); };
    const auto timing =
        std::find_if(line, lines.end(), [&](const auto& next) { return is_empty(next) || is_timing(next); });
    for (const std::string& header : std::span(line, timing)) {
      if (header.starts_with(kMapHeader)) origin = ParseTimestampMap(header.substr(kMapHeader.size()));
    }
    if (timing == lines.end() || timing->empty()) {
      if (line != timing && !IsMetadataBlock(*line)) ++list.malformed_count;
      line = std::find_if_not(timing, lines.end(), is_empty);
      continue;
    }
    line = std::find_if(timing + 1, lines.end(), [&](const auto& next) { return is_empty(next) || is_timing(next); });
    ParseCue(*timing, absl::StrJoin(timing + 1, line, "\n"), list);
  }
  return origin;
}

Result<> ParseWebVttInMp4(ByteSpan file, CueList& list) {
  const Result<Movie> movie = Movie::Parse(file);
  if (!movie) return ForwardError(movie);
  const auto fragments = UnitDemuxer::Create(proto::MediaDescription::default_instance(), *movie)->DemuxUnit(file, 0);
  if (!fragments) return ForwardError(fragments);
  int64_t ticks = 0;
  for (const TrackFragment& fragment : *fragments) {
    const uint32_t timescale = movie->FindTrack(fragment.track_id)->timescale;
    ticks = fragment.decode_time.value_or(ticks);
    for (auto sample = fragment.samples.begin(); const ByteSpan bytes : fragment.SplitSamples()) {
      const Duration start_time = ConvertTicksToDuration(ticks, timescale);
      ticks += sample++->duration;
      for (const Box& cue : ParseBoxes(bytes)) {
        list.AddCue(start_time, ConvertTicksToDuration(ticks, timescale),
                    std::string(AsText(FindBox(cue.payload, {"payl"}))), CueMarkup::kWebVtt,
                    std::string(AsText(FindBox(cue.payload, {"sttg"}))));
      }
    }
  }
  return {};
}

}  // namespace stripecast
