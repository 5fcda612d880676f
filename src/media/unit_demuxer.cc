#include "media/unit_demuxer.h"

#include "media/mp4/fragment_reader.h"
#include "media/mpegts/ts_unit_demuxer.h"

namespace stripecast {
namespace {

class Mp4UnitDemuxer : public UnitDemuxer {
 public:
  explicit Mp4UnitDemuxer(const Movie& movie) : movie_(movie) {}

  Result<std::vector<TrackFragment>> DemuxUnit(ByteSpan unit, uint64_t file_offset) override {
    return ParseUnitFragments(movie_, unit, file_offset);
  }

 private:
  const Movie& movie_;
};

}  // namespace

std::unique_ptr<UnitDemuxer> UnitDemuxer::Create(const proto::MediaDescription& description, const Movie& movie) {
  if (description.ts_stride() != 0) return CreateTsUnitDemuxer(description, movie);
  return std::make_unique<Mp4UnitDemuxer>(movie);
}

}  // namespace stripecast
