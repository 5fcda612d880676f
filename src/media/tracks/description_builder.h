#pragma once

#include <deque>

#include "media/tracks/frame_damage.h"
#include "media/tracks/frame_inspector.h"
#include "media/tracks/unit_demuxer.h"

namespace stripecast {

// Completes a MediaDescription with the times and sizes of each track in each unit.
class DescriptionBuilder {
 public:
  // `description` has its header, its tracks without times, and its MPEG-TS framing.
  static Result<std::unique_ptr<DescriptionBuilder>> Create(proto::MediaDescription description);

  // Call it for each unit, in order.
  Result<> AddUnit(ByteSpan unit);
  // Returns the serialized description. Cue times in `subtitles` are on the units' presentation timeline, or count from
  // the first frame if their track has a source_sha256. Call it once.
  Result<std::string> FinishDescription(std::vector<proto::SubtitleTrack> subtitles);

  // What the description leaves out, and what players may not follow.
  [[nodiscard]] const std::vector<std::string>& warnings() const { return warnings_; }

 private:
  // The times of a track's first sample.
  struct TrackStart {
    int64_t decode_time = 0;
    int64_t composition_time = 0;
  };

  [[nodiscard]] Result<> CheckFrames(const TrackFragment& fragment, const proto::MediaTrack& track) const;
  [[nodiscard]] double GetUnitSeconds(const proto::MediaTrack& track) const;
  void AddFragment(const TrackFragment& fragment, proto::MediaTrack& track);
  [[nodiscard]] Duration FindFirstPresentationTime() const;
  void ShiftTrack(Duration origin, proto::MediaTrack& track) const;
  void AddSubtitles(Duration origin, proto::SubtitleTrack track);

  proto::MediaDescription description_;
  Movie movie_;
  std::unique_ptr<UnitDemuxer> demuxer_;
  std::map<uint32_t, TrackStart> starts_;  // By track id.
  std::deque<FrameInspector> inspectors_;  // One for each track.
  std::vector<std::string> warnings_;
  uint64_t length_ = 0;
};

}  // namespace stripecast
