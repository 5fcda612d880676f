#pragma once

#include "media/subtitles/cue_list.h"

// libavformat 5.1 joins the languages of a SAMI file, and libavcodec does not decode its character references.
namespace stripecast {

bool IsSami(std::string_view text);

// Returns the language whose legacy encoding the SAMI file `text` is likeliest to have. `language` is that of its name.
std::string FindSamiEncodingLanguage(const std::string& text, const std::string& language);

// Returns one list for each class of paragraphs that has cues. A cue lasts until the next SYNC that has a paragraph of
// its class, or none. `text` is UTF-8.
std::vector<CueList> ParseSami(const std::string& text);

}  // namespace stripecast
