#pragma once

#include "media/unit_demuxer.h"

namespace stripecast {

// Returns a demuxer that converts the PES packets of MPEG-TS units to MP4 samples. See UnitDemuxer::Create. With
// `selected_track`, an index in `description.tracks`, it skips the packets of the others.
std::unique_ptr<UnitDemuxer> CreateTsUnitDemuxer(const proto::MediaDescription& description, const Movie& movie,
                                                 std::optional<uint32_t> selected_track = std::nullopt);

}  // namespace stripecast
