#include "media/rendition_media.h"

#include <algorithm>

#include "media/mpegts/ts_packet.h"

namespace stripecast {

Result<std::unique_ptr<const RenditionMedia>> RenditionMedia::ParseWithoutCompletion(const std::string& bytes,
                                                                                     UnitIndex unit_count) {
  auto media = std::make_unique<RenditionMedia>();
  if (const Result<> parsed = media->ParseDescription(bytes); !parsed) return ForwardError(parsed);
  if (const Result<> parsed = media->ParseHeader(unit_count); !parsed) return ForwardError(parsed);
  return media;
}

Result<> RenditionMedia::ParseDescription(const std::string& bytes) {
  if (!description_.ParseFromString(bytes) || description_.tracks().empty()) {
    return MakeError(ErrorCode::kFailedPrecondition, "the title has no media description; ingest it from a video file");
  }
  if (description_.format_version() > kMediaDescriptionVersion) {
    return MakeError(ErrorCode::kFailedPrecondition, "the media description has format version {}; upgrade to read it",
                     description_.format_version());
  }
  return {};
}

Result<> RenditionMedia::ParseHeader(UnitIndex unit_count) {
  Result<Movie> movie = Movie::Parse(AsBytes(description_.movie_header()));
  if (!movie) return ForwardError(movie);
  const int entry_count = static_cast<int>(unit_count);
  const auto is_consistent = [&](const proto::MediaTrack& track) {
    return movie->FindTrack(track.track_id()) != nullptr && track.decode_times_size() == entry_count &&
           track.sample_counts_size() == entry_count && track.byte_counts_size() == entry_count &&
           (track.segment_times().empty() || track.segment_times_size() == entry_count + 1) &&
           std::ranges::count(track.sample_counts(), 0U) < entry_count;
  };
  if (description_.unit_offsets_size() != entry_count || !std::ranges::all_of(description_.tracks(), is_consistent) ||
      (description_.ts_stride() != 0 && std::ranges::count(kTsStrides, description_.ts_stride()) == 0)) {
    return MakeError(ErrorCode::kDataLoss, "the media description does not match the title's {} units", unit_count);
  }
  movie_ = std::move(*movie);
  return {};
}

const proto::MediaTrack& RenditionMedia::GetTrack(TrackIndex track) const {
  return description_.tracks(static_cast<int>(track));
}

const MovieTrack& RenditionMedia::GetMovieTrack(TrackIndex track) const {
  return *movie_.FindTrack(GetTrack(track).track_id());
}

}  // namespace stripecast
