#pragma once

#include "media/unit_demuxer.h"

namespace stripecast {

// Returns a demuxer that converts the PES packets of MPEG-TS units to MP4 samples. See UnitDemuxer::Create.
std::unique_ptr<UnitDemuxer> CreateTsUnitDemuxer(const proto::MediaDescription& description, const Movie& movie);

}  // namespace stripecast
