#pragma once

#include <nlohmann/json_fwd.hpp>

#include "protocol/catalog.pb.h"

namespace stripecast {

// The JSON form of a title in the CLI's output. The fields of rendition 0 are also at the top level.
nlohmann::json ConvertTitleToJson(const proto::TitleInfo& title);
// Returns the tracks of the current revision; none for an interleaved title.
nlohmann::json ConvertTracksToJson(const proto::TitleInfo& title);

}  // namespace stripecast
