#pragma once

#include <span>
#include <string>

#include "media/media_description.pb.h"

namespace stripecast {

// Returns the label of a subtitle file whose name has `tags`, such as "pt-BR.forced", between the film's stem and its
// extension. A tag that is neither a language nor a role becomes part of the label's name.
proto::TrackLabel ParseSidecarLabel(const std::string& tags);

struct TrailingLabel {
  proto::TrackLabel label;
  bool is_ambiguous = false;  // The word that gives the language may belong to the name of a film.
};

// Returns the label of a subtitle file with `stem`, such as "Dr.No.en", which may start with any name of its film. The
// words that it shares with the start of one of `film_names`, and those up to a year, are no tags.
TrailingLabel ParseTrailingLabel(const std::string& stem, std::span<const std::string> film_names);

}  // namespace stripecast
