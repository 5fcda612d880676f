#pragma once

#include <deque>

#include "media/codecs/frame_inspector.h"
#include "media/timeline/segment_timing.h"
#include "media/unit_demuxer.h"
#include "media/validation/frame_damage.h"

namespace stripecast {

// What one unit does not state about the samples of a track.
struct TrackTiming {
  std::optional<int64_t> decode_time;
  std::optional<proto::SampleTable> table;  // Without its unit.
};

// Returns the MediaTrack.sample_checksum of the samples that `checksum` covers and those of `fragment`.
uint64_t ExtendSampleChecksum(uint64_t checksum, const TrackFragment& fragment);

// Completes a MediaDescription with the times and sizes of each track in each unit.
class DescriptionBuilder {
 public:
  // `description` has its header, its tracks without times, and its MPEG-TS framing.
  static Result<std::unique_ptr<DescriptionBuilder>> Create(proto::MediaDescription description);

  // Call it for each unit, in order. `timings` is empty, or has an entry for each track.
  Result<> AddUnit(ByteSpan unit, std::span<const TrackTiming> timings);

  // The samples of the last unit, as UnitDemuxer has returned them.
  [[nodiscard]] const std::vector<TrackFragment>& fragments() const { return fragments_; }
  // Adds the last unit to `prediction`, which starts empty. That gets the header, and the decode times and sample
  // counts, of FinishDescription with the same `origin`, unless later units change them.
  void ExtendPrediction(Duration origin, proto::MediaDescription& prediction) const;

  // Both are on the units' presentation timeline, and require a video frame.
  [[nodiscard]] Duration FindFirstPresentationTime() const;
  [[nodiscard]] Duration GetFirstVideoTime() const { return GetStartTime(description_.tracks(0).track_id()); }
  [[nodiscard]] bool has_video_frame() const { return starts_.contains(description_.tracks(0).track_id()); }

  // Returns the serialized description, whose time 0 is `origin`. That and the cue times in `subtitles` are on the
  // units' presentation timeline. Requires a video frame. Call it once.
  std::string FinishDescription(Duration origin, std::vector<proto::SubtitleTrack> subtitles);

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
  void AddVideoFrames(const TrackFragment& fragment, int64_t decode_time);
  [[nodiscard]] Duration GetStartTime(uint32_t track_id) const;
  int64_t SetStartTimes(Duration origin, proto::MediaTrack& track) const;
  void ShiftTrack(Duration origin, proto::MediaTrack& track) const;
  void AddSubtitles(Duration origin, proto::SubtitleTrack track);

  proto::MediaDescription description_;
  Movie movie_;
  std::unique_ptr<UnitDemuxer> demuxer_;
  std::vector<TrackFragment> fragments_;
  std::map<uint32_t, TrackStart> starts_;  // By track id.
  VideoFrames video_frames_;
  std::deque<FrameInspector> inspectors_;  // One for each track.
  std::vector<std::string> warnings_;
  uint64_t length_ = 0;
};

}  // namespace stripecast
