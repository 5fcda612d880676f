#include "media/rendition_media.h"

#include <algorithm>

#include "media/codecs/header_properties.h"
#include "media/mpegts/ts_packet.h"

namespace stripecast {

Result<std::unique_ptr<const RenditionMedia>> RenditionMedia::Parse(const std::string& bytes, UnitIndex unit_count) {
  auto media = std::make_unique<RenditionMedia>();
  proto::MediaDescription& description = media->description_;
  if (!description.ParseFromString(bytes) || description.tracks().empty()) {
    return MakeError(ErrorCode::kFailedPrecondition, "the title has no media description; ingest it from a video file");
  }
  if (description.format_version() > kMediaDescriptionVersion) {
    return MakeError(ErrorCode::kFailedPrecondition, "the media description has format version {}; upgrade to read it",
                     description.format_version());
  }
  CompleteSampleEntries(description);
  Result<Movie> movie = Movie::Parse(AsBytes(description.movie_header()));
  if (!movie) return ForwardError(movie);
  const int entry_count = static_cast<int>(unit_count);
  const auto is_consistent = [&](const proto::MediaTrack& track) {
    return movie->FindTrack(track.track_id()) != nullptr && track.decode_times_size() == entry_count &&
           track.sample_counts_size() == entry_count && track.byte_counts_size() == entry_count &&
           (track.segment_times().empty() || track.segment_times_size() == entry_count + 1) &&
           std::ranges::count(track.sample_counts(), 0U) < entry_count;
  };
  if (description.unit_offsets_size() != entry_count || !std::ranges::all_of(description.tracks(), is_consistent) ||
      (description.ts_stride() != 0 && std::ranges::count(kTsStrides, description.ts_stride()) == 0)) {
    return MakeError(ErrorCode::kDataLoss, "the media description does not match the title's {} units", unit_count);
  }
  CompleteFromHeader(*movie, description);
  media->movie_ = std::move(*movie);
  return media;
}

const proto::MediaTrack& RenditionMedia::GetTrack(TrackIndex track) const {
  return description_.tracks(static_cast<int>(track));
}

const MovieTrack& RenditionMedia::GetMovieTrack(TrackIndex track) const {
  return *movie_.FindTrack(GetTrack(track).track_id());
}

std::string RenditionMedia::WriteTrackInitSegment(TrackIndex track, uint32_t video_timescale) const {
  return TrackPackager(GetTrack(track), GetMovieTrack(track), video_timescale)
      .WriteInitSegment(AsBytes(description_.movie_header()));
}

TrackExtractor::TrackExtractor(const RenditionMedia& media, uint32_t video_timescale)
    : media_(media),
      video_timescale_(video_timescale),
      demuxer_(UnitDemuxer::Create(media.description(), media.movie())) {}

Result<std::vector<BufferList>> TrackExtractor::ExtractTracks(UnitIndex unit, const Buffer& unit_data) {
  const int index = static_cast<int>(unit);
  const auto unit_fragments = demuxer_->DemuxUnit(unit_data.span(), media_.description().unit_offsets(index));
  if (!unit_fragments) return ForwardError(unit_fragments);
  const bool is_transport_stream = media_.description().ts_stride() != 0;
  lacks_earlier_unit_ = false;
  std::vector<BufferList> outputs(media_.track_count());
  for (TrackIndex track = 0; track < outputs.size(); ++track) {
    const proto::MediaTrack& media_track = media_.GetTrack(track);
    if (track != kVideoTrack && is_transport_stream) {
      const auto first = std::ranges::find(*unit_fragments, media_track.track_id(), &TrackFragment::track_id);
      const size_t byte_count = first == unit_fragments->end() ? 0 : first->data.front().size();
      lacks_earlier_unit_ |= byte_count != media_track.byte_counts(index);
    }
    const std::vector<TrackFragment> fragments =
        TrackPackager(media_track, media_.GetMovieTrack(track), video_timescale_).PackageUnit(index, *unit_fragments);
    if (fragments.empty()) continue;
    outputs[track] = track == kVideoTrack && !is_transport_stream ? SliceTrackUnit(index, fragments, unit_data)
                                                                  : BufferList{WriteTrackUnit(index, fragments)};
  }
  return outputs;
}

}  // namespace stripecast
