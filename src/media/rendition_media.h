#pragma once

#include <memory>

#include "base/ids.h"
#include "media/track_packaging.h"
#include "media/unit_demuxer.h"

namespace stripecast {

constexpr uint32_t kMediaDescriptionVersion = 3;

// An index in MediaDescription::tracks.
using TrackIndex = uint32_t;
constexpr TrackIndex kVideoTrack = 0;

// A validated MediaDescription.
class RenditionMedia {
 public:
  // Rejects a later format version, and a description that does not have `unit_count` units.
  static Result<std::unique_ptr<const RenditionMedia>> Parse(const std::string& bytes, UnitIndex unit_count);
  // Like Parse, but derives no property that an earlier release has not stored. The result can package units, but may
  // describe a track incompletely in a playlist or an init segment.
  static Result<std::unique_ptr<const RenditionMedia>> ParseWithoutCompletion(const std::string& bytes,
                                                                              UnitIndex unit_count);

  [[nodiscard]] const proto::MediaDescription& description() const { return description_; }
  [[nodiscard]] const Movie& movie() const { return movie_; }
  [[nodiscard]] TrackIndex track_count() const { return description_.tracks_size(); }
  [[nodiscard]] bool IsTransportStream() const { return description_.ts_stride() != 0; }

  [[nodiscard]] const proto::MediaTrack& GetTrack(TrackIndex track) const;
  [[nodiscard]] const MovieTrack& GetMovieTrack(TrackIndex track) const;

 private:
  Result<> ParseDescription(const std::string& bytes);
  Result<> ParseHeader(UnitIndex unit_count);

  proto::MediaDescription description_;
  Movie movie_;  // Refers to `description_`.
};

}  // namespace stripecast
