#pragma once

#include <string>

#include "client/viewer/unit_assembler.h"
#include "media/tracks/track_interleaver.h"

namespace stripecast {

// Joins the stored tracks of a stream into one fragmented MP4 stream, whose units are those of the video. From unit 0
// on, it has the bytes of the export of those tracks. Not thread-safe.
class TrackJoiner {
 public:
  // `audio_init_segment` is empty if the stream has one track.
  TrackJoiner(const std::string& main_init_segment, const std::string& audio_init_segment);

  [[nodiscard]] const std::string& init_segment() const { return init_segment_; }
  // Call at a seek.
  void Restart() { next_audio_unit_ = 0; }
  // Unit 0 starts with the init segment, like that of an interleaved title. Fails if a part is no fragment.
  Result<Buffer> JoinUnit(const AssembledUnit& unit);

 private:
  std::string init_segment_;
  TrackInterleaver interleaver_;
  UnitIndex next_audio_unit_ = 0;
};

}  // namespace stripecast
