#pragma once

#include <memory>

#include "media/media_description.pb.h"
#include "media/mp4/fragment.h"
#include "media/mp4/movie.h"

namespace stripecast {

// Separates the tracks of a rendition's units. Ingest and the gateway use the same code, so they agree on which samples
// a unit holds.
class UnitDemuxer {
 public:
  // `description` and `movie`, its parsed header, must outlive the demuxer.
  static std::unique_ptr<UnitDemuxer> Create(const proto::MediaDescription& description, const Movie& movie);
  virtual ~UnitDemuxer() = default;

  // Returns the samples of `unit`, which starts at `file_offset` in the rendition. The result is valid while `unit` is,
  // until the next call. In MPEG-TS, an audio packet that crosses units belongs to the unit in which it ends, and is
  // missing unless the previous call had the previous unit. Its fragments have no decode times.
  virtual Result<std::vector<TrackFragment>> DemuxUnit(ByteSpan unit, uint64_t file_offset) = 0;
};

}  // namespace stripecast
