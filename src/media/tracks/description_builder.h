#pragma once

#include "media/tracks/unit_demuxer.h"

namespace stripecast {

// Completes a MediaDescription with the times and sizes of each track in each unit.
class DescriptionBuilder {
 public:
  // `description` has its header, its tracks without times, and its MPEG-TS framing.
  static Result<std::unique_ptr<DescriptionBuilder>> Create(proto::MediaDescription description);

  // Call it for each unit, in order.
  Result<> AddUnit(ByteSpan unit);
  // Returns the serialized description. Cue times in `subtitles` are on the units' presentation timeline. Call it once.
  Result<std::string> FinishDescription(std::vector<proto::SubtitleTrack> subtitles);

 private:
  // The times of a track's first sample.
  struct TrackStart {
    int64_t decode_time = 0;
    int64_t composition_time = 0;
  };

  void AddFragment(const TrackFragment& fragment, proto::MediaTrack& track);
  [[nodiscard]] Duration FindFirstPresentationTime() const;
  void ShiftTrack(Duration origin, proto::MediaTrack& track) const;

  proto::MediaDescription description_;
  Movie movie_;
  std::unique_ptr<UnitDemuxer> demuxer_;
  std::map<uint32_t, TrackStart> starts_;  // By track id.
  uint64_t length_ = 0;
};

}  // namespace stripecast
