#include "media/tracks/omitted_streams.h"

#include "media/demux/demuxer.h"
#include "media/rendition_media.h"
#include "media/subtitles/subtitle_reader.h"

namespace stripecast {

Result<std::vector<std::string>> ListOmittedStreams(const InputFile& file_start, const Manifest& manifest) {
  const auto media = RenditionMedia::Parse(manifest.media_description, manifest.unit_count());
  if (!media) return ForwardError(media);
  const proto::MediaDescription& description = (*media)->description();
  const auto is_described = [&](uint32_t id) {
    return std::ranges::any_of(description.tracks(), [&](const proto::MediaTrack& track) {
      if (description.ts_stride() == 0) return track.track_id() == id;
      return track.pid() == id || std::ranges::count(track.pid_ranges(), id, &proto::PidRange::pid) > 0;
    });
  };
  const Result<std::unique_ptr<Demuxer>> demuxer = Demuxer::Open(file_start);
  if (!demuxer) return ForwardError(demuxer);
  std::vector<std::string> streams;
  for (const AVStream* stream : (*demuxer)->streams()) {
    const AVMediaType type = stream->codecpar->codec_type;
    const bool is_media = type == AVMEDIA_TYPE_VIDEO || type == AVMEDIA_TYPE_AUDIO || type == AVMEDIA_TYPE_SUBTITLE;
    if (is_media && !IsTextSubtitle(*stream) && !is_described(stream->id)) streams.push_back(DescribeStream(*stream));
  }
  return streams;
}

}  // namespace stripecast
