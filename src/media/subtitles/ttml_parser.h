#pragma once

#include "base/result.h"
#include "media/subtitles/cue_list.h"

// TTML, with its profiles DFXP, IMSC, EBU-TT and iTunes Timed Text (iTT). libavformat 5.1 cannot read it.
namespace stripecast {

bool IsTtml(std::string_view text);

// Returns one list for each language of the paragraphs of `text`, which is UTF-8. Of the styles, it keeps italic, bold
// and underline.
Result<std::vector<CueList>> ParseTtml(const std::string& text);

}  // namespace stripecast
