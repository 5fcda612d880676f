#pragma once

#include <optional>

#include "base/buffer.h"
#include "base/result.h"
#include "media/subtitles/cue_list.h"

// libavformat 5.1 ends a WebVTT file at its first style block or malformed cue, and does not read WebVTT in MP4.
namespace stripecast {

// Parses "[HOURS:]MINUTES:SECONDS", with an optional fraction after a period or a comma.
std::optional<Duration> ParseCueTimestamp(const std::string& text);

// Adds the cues of the WebVTT file `text` to `list`. If the file has an X-TIMESTAMP-MAP header, returns the MPEG-TS
// time of its time 0.
std::optional<Duration> ParseWebVtt(const std::string& text, CueList& list);

// Adds the cues of a fragmented MP4 file with a `wvtt` track (ISO/IEC 14496-30) to `list`.
Result<> ParseWebVttInMp4(ByteSpan file, CueList& list);

}  // namespace stripecast
