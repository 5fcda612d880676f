#pragma once

#include "media/subtitles/cue_list.h"
#include "media/timeline/package_placement.h"

namespace stripecast {

// Of the cues of one rendition or added track. Gateways hold them in memory, and they travel in one message.
constexpr size_t kMaxSubtitleSize = 16 << 20;

// Reads a subtitle file, or the subtitle segments of a package, that belongs to `placed`. The cues' times count from
// the first video frame, and a cue that several segments repeat or divide is one cue. Time 0 of a file beside the film
// is `file_origin`. Returns one list for each language of the file.
Result<std::vector<CueList>> ReadSubtitleInput(const TrackInput& input, const PlacedInput& placed,
                                               Duration file_origin);

// Reads a subtitle file that is added to a stored title, whose time 0 is that of the cues. `frame_rate` is the title's.
Result<std::vector<CueList>> ReadAddedSubtitles(const TrackInput& input, double frame_rate);

// Returns the source_sha256 of the tracks that ReadSubtitleInput returns.
Result<std::string> HashSubtitleInput(const TrackInput& input);

// Returns the concatenation of all parts of `inputs`.
Result<InputFile> ConcatenateInputs(std::span<const TrackInput> inputs);

}  // namespace stripecast
