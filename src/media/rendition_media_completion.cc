// The part of rendition_media.h that needs libavcodec, which nodes do not link.
#include "media/codecs/header_properties.h"
#include "media/rendition_media.h"

namespace stripecast {

Result<std::unique_ptr<const RenditionMedia>> RenditionMedia::Parse(const std::string& bytes, UnitIndex unit_count) {
  auto media = std::make_unique<RenditionMedia>();
  if (const Result<> parsed = media->ParseDescription(bytes); !parsed) return ForwardError(parsed);
  CompleteSampleEntries(media->description_);
  if (const Result<> parsed = media->ParseHeader(unit_count); !parsed) return ForwardError(parsed);
  CompleteFromHeader(media->movie_, media->description_);
  return media;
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
