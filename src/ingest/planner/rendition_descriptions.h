#pragma once

#include "ingest/title_client.h"
#include "media/media_description.pb.h"

namespace stripecast {

// Returns a media description for each rendition of a title. With tracks, it has only what is needed to compare labels
// and sources: the description of the video, with the audio of its export and all subtitles. The first also has the
// audio that no export has.
std::vector<proto::MediaDescription> DescribeRenditions(const TitleManifests& title);

}  // namespace stripecast
