#pragma once

#include <string>
#include <vector>

#include "base/time.h"
#include "media/media_description.pb.h"
#include "media/subtitles/cue_markup.h"
#include "media/subtitles/text_encoding.h"

namespace stripecast {

// The cues of one subtitle track, as its source has them.
struct CueList {
  // `text` must be UTF-8. Ignores a cue without text, and counts one that has only markup.
  void AddCue(Duration start_time, Duration end_time, const std::string& text, CueMarkup markup,
              const std::string& settings = "");
  void ShiftCues(Duration offset);

  std::string name;  // For messages.
  proto::SubtitleTrack track;
  size_t malformed_count = 0;
  size_t drawing_count = 0;
  size_t markup_count = 0;
  size_t empty_segment_count = 0;
  LegacyConversion conversion;
};

// Returns the tracks that have cues, which are then in order and of a positive duration. Appends to
// `warnings` what is left out and what is assumed.
std::vector<proto::SubtitleTrack> FinishCueLists(std::vector<CueList> lists, std::vector<std::string>& warnings);

}  // namespace stripecast
