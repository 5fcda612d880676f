#include "media/subtitles/cue_list.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>

#include "media/mp4/movie.h"

namespace stripecast {
namespace {

constexpr Duration kDefaultCueDuration = 4s;

// WebVTT forbids a cue that ends when it starts.
void CompleteDurations(CueList& list, std::vector<std::string>& warnings) {
  auto& cues = *list.track.mutable_cues();
  size_t completed_count = 0;
  for (auto cue = cues.begin(); cue != cues.end(); ++cue) {
    if (Duration(cue->end_us() - cue->start_us()) >= 1ms) continue;
    const auto next = std::partition_point(cue, cues.end(), [&](const proto::SubtitleCue& other) {
      return Duration(other.start_us() - cue->start_us()) < 1ms;
    });
    cue->set_end_us(
        std::min(cue->start_us() + kDefaultCueDuration.count(), next == cues.end() ? INT64_MAX : next->start_us()));
    ++completed_count;
  }
  if (completed_count == 0) return;
  warnings.push_back(fmt::format("{} of the cues of {} have no duration, and are shown until the next cue or for {} s",
                                 completed_count, list.name, ToSeconds(kDefaultCueDuration)));
}

}  // namespace

void CueList::AddCue(Duration start_time, Duration end_time, const std::string& text, CueMarkup markup,
                     const std::string& settings) {
  bool has_drawing = false;
  const std::string cue_text = ConvertToCueText(text, markup, has_drawing);
  // An empty line or an arrow would end the cue.
  const std::string lines =
      absl::StrJoin(absl::StrSplit(cue_text, absl::ByAnyChar("\r\n"), absl::SkipWhitespace()), "\n");
  drawing_count += has_drawing ? 1 : 0;
  if (lines.empty()) {
    markup_count += has_drawing || absl::StripAsciiWhitespace(text).empty() ? 0 : 1;
    return;
  }
  proto::SubtitleCue& cue = *track.add_cues();
  cue.set_start_us(std::clamp(start_time.count(), -kMaxTicks, kMaxTicks));
  cue.set_end_us(std::clamp(end_time.count(), -kMaxTicks, kMaxTicks));
  cue.set_text(absl::StrReplaceAll(lines, {{"-->", "--&gt;"}}));
  cue.set_settings(std::string(absl::StripAsciiWhitespace(settings)));
  std::ranges::replace_if(
      *cue.mutable_settings(), [](char character) { return !absl::ascii_isprint(character) || character == '>'; }, ' ');
}

void CueList::ShiftCues(Duration offset) {
  for (proto::SubtitleCue& cue : *track.mutable_cues()) {
    cue.set_start_us(cue.start_us() + offset.count());
    cue.set_end_us(cue.end_us() + offset.count());
  }
}

std::vector<proto::SubtitleTrack> FinishCueLists(std::vector<CueList> lists, std::vector<std::string>& warnings) {
  std::vector<proto::SubtitleTrack> tracks;
  for (CueList& list : lists) {
    for (const auto& [count, reason] : {std::pair(list.malformed_count, "malformed"),
                                        {list.drawing_count, "drawings"},
                                        {list.markup_count, "only comments or style codes"}}) {
      if (count > 0)
        warnings.push_back(fmt::format("{} of the cues of {} are left out: they are {}", count, list.name, reason));
    }
    if (list.empty_segment_count > 0) {
      warnings.push_back(fmt::format("{} of the segments of {} are empty, so cues may be missing",
                                     list.empty_segment_count, list.name));
    }
    auto& cues = *list.track.mutable_cues();
    if (cues.empty()) {
      warnings.push_back(list.name + " is left out: it has no cues");
      continue;
    }
    std::stable_sort(cues.pointer_begin(), cues.pointer_end(),
                     [](const auto* first, const auto* second) { return first->start_us() < second->start_us(); });
    if (list.conversion.text_count > 0) {
      warnings.push_back(
          fmt::format("some cues of {} are not UTF-8 and were read as {}; if that is wrong, convert them to UTF-8",
                      list.name, list.conversion.encoding));
    }
    CompleteDurations(list, warnings);
    tracks.push_back(std::move(list.track));
  }
  return tracks;
}

}  // namespace stripecast
