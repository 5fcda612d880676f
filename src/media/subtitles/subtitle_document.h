#pragma once

#include <functional>
#include <optional>

#include "media/demux/demuxer.h"
#include "media/subtitles/cue_list.h"

namespace stripecast {

// A subtitle file or segment, with its own times.
struct SubtitleDocument {
  std::vector<CueList> lists;      // One for each language, with the label that the file states.
  std::optional<Duration> origin;  // See ParseWebVtt.
};

// Recognizes the format of `file` by its content. `language` selects a legacy encoding, and may be empty.
// `get_frame_rate` returns the film's rate, or 0 if that is unknown, for MicroDVD, which need not state its own.
Result<SubtitleDocument> ParseSubtitleDocument(const InputFile& file, const std::string& language,
                                               const std::function<AVRational()>& get_frame_rate);

}  // namespace stripecast
