#pragma once

#include "media/container.h"
#include "media/demux/track_selection.h"
#include "media/mp4/mp4_index.h"

namespace stripecast {

// Adds the tracks of the fragmented `file` to the empty `selection`. Returns whether it has text subtitles too.
Result<bool> SelectMp4Tracks(const InputFile& file, const Mp4Index& index, bool needs_video, TrackSelection& selection);

// Returns a container for the unchanged bytes of the fragmented MP4 `file`. `index` has no remux reason.
Result<std::unique_ptr<Container>> OpenMp4Container(const InputFile& file, Mp4Index index, SourceUse use);

}  // namespace stripecast
