#pragma once

#include <string>
#include <vector>

#include "base/time.h"
#include "media/tracks/media_description.pb.h"

namespace stripecast {

// The cues of one subtitle track, as its source has them.
struct CueList {
  // Ignores a cue without text. `text` is WebVTT cue text in any encoding.
  void AddCue(Duration start_time, Duration end_time, const std::string& text, const std::string& settings = "");

  std::string name;  // For messages.
  proto::SubtitleTrack track;
  size_t malformed_count = 0;
  size_t drawing_count = 0;
};

// Returns the tracks that have cues, which are then in order, in UTF-8 and of a positive duration. Appends to
// `warnings` what is left out and what is assumed.
std::vector<proto::SubtitleTrack> FinishCueLists(std::vector<CueList> lists, std::vector<std::string>& warnings);

}  // namespace stripecast
