#pragma once

#include <string>

#include "media/media_description.pb.h"

namespace stripecast {

// Returns the label of a subtitle file whose name has `tags`, such as "pt-BR.forced", between the film's stem and its
// extension. A tag that is neither a language nor a role becomes part of the label's name.
proto::TrackLabel ParseSidecarLabel(const std::string& tags);

// Returns the label of a subtitle file with `stem`, which starts with the name of an unknown film, such as "Dr.No.en".
proto::TrackLabel ParseTrailingLabel(const std::string& stem);

}  // namespace stripecast
