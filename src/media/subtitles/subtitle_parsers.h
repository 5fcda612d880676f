#pragma once

#include "media/subtitles/cue_list.h"

// libavformat 5.1 skips a SubRip or ASS cue with an unusual time, or appends it to the previous cue, without an error.
// It also skips the lines of an SBV cue that start with a square bracket. These functions take UTF-8, and count each
// cue that they cannot read in `list`.
namespace stripecast {

// Returns false if `text` has no SubRip timing line.
bool ParseSubRip(const std::string& text, CueList& list);
// Reads SBV and SubViewer 2. Returns false unless the first timing line of `text` is of those formats.
bool ParseSbv(const std::string& text, CueList& list);
// Returns false if `text` is not an ASS or SSA script.
bool ParseAss(const std::string& text, CueList& list);

}  // namespace stripecast
