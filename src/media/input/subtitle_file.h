#pragma once

#include "media/input/cue_list.h"
#include "media/input/media_input.h"

namespace stripecast {

// Reads a subtitle file, or the subtitle segments of a package, that belongs to `video`. The cues' times count from the
// first frame, and a cue that several segments repeat or divide is one cue.
Result<CueList> ReadSubtitleInput(const TrackInput& input, const TrackInput& video);

// Returns the source_sha256 of the track that ReadSubtitleInput returns.
Result<std::string> HashSubtitleInput(const TrackInput& input);

// Returns the concatenation of all parts of `inputs`.
Result<InputFile> ConcatenateInputs(std::span<const TrackInput> inputs);

}  // namespace stripecast
