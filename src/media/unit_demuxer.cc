#include "media/unit_demuxer.h"

#include "media/mp4/fragment_reader.h"
#include "media/mpegts/ts_unit_demuxer.h"

namespace stripecast {
namespace {

// Appends the bytes of `ranges` to `spans`. Returns false unless they are inside `unit`, which is at `file_offset`.
bool ResolveRanges(ByteSpan unit, uint64_t file_offset, std::span<const ByteRange> ranges,
                   std::vector<ByteSpan>& spans) {
  return std::ranges::all_of(ranges, [&](const ByteRange& range) {
    ByteReader reader(unit);
    spans.push_back(reader.SkipBytes(range.offset - file_offset).ReadBytes(range.size));
    return !reader.has_failed();
  });
}

class Mp4UnitDemuxer : public UnitDemuxer {
 public:
  explicit Mp4UnitDemuxer(const Movie& movie) : movie_(movie) {}

  Result<std::vector<TrackFragment>> DemuxUnit(ByteSpan unit, uint64_t file_offset) override {
    std::vector<TrackFragment> fragments;
    size_t sample_count = 0;
    for (const Box& box : ParseBoxes(unit)) {
      if (box.type != "moof" && !(box.type == "moov" && file_offset == 0)) continue;
      const uint64_t box_offset = file_offset + (box.bytes.data() - unit.data());
      auto located =
          box.type == "moof" ? ParseMovieFragment(movie_, box.payload, box_offset) : ParseSampleTables(movie_);
      if (!located) return ForwardError(located);
      for (auto& [fragment, ranges, encryption_ranges] : *located) {
        if (!ResolveRanges(unit, file_offset, ranges, fragment.data) ||
            !ResolveRanges(unit, file_offset, encryption_ranges, fragment.encryption_data)) {
          return MakeError(ErrorCode::kInvalidArgument, "the {} box at byte {} refers to data outside its fragment",
                           box.type, box_offset);
        }
        sample_count += fragment.samples.size();
        if (sample_count > kMaxSampleCount) {
          return MakeError(ErrorCode::kInvalidArgument, "the fragments from byte {} to {} have more than {} samples",
                           file_offset, box_offset, kMaxSampleCount);
        }
        fragments.push_back(std::move(fragment));
      }
    }
    return fragments;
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
