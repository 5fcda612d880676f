#pragma once

#include "media/media_description.pb.h"
#include "media/mp4/movie.h"

namespace stripecast {

// Finds the frames of one track in which zeros have replaced data, as in an incomplete download. The container's index
// and sizes do not show that.
class FrameDamageDetector {
 public:
  FrameDamageDetector(const proto::MediaTrack& track, const MovieTrack& movie_track);

  // `frame` has the form of an MP4 sample.
  [[nodiscard]] bool IsDamaged(ByteSpan frame) const;

 private:
  bool is_compressed_;
  bool is_inter_coded_;         // Intra-frame codecs and audio codecs may pad with zeros anywhere.
  size_t nal_length_size_ = 0;  // 0 for a codec without NAL units.
};

}  // namespace stripecast
