#include "media/demux/track_selection.h"

#include <algorithm>
#include <utility>

#include "media/codecs/header_properties.h"
#include "media/demux/container_metadata.h"
#include "media/subtitles/subtitle_reader.h"

namespace stripecast {
namespace {

int GetBitDepth(const AVCodecParameters& codec) {
  const AVCodecDescriptor* descriptor = avcodec_descriptor_get(codec.codec_id);
  if (codec.codec_type != AVMEDIA_TYPE_AUDIO || descriptor == nullptr || (descriptor->props & AV_CODEC_PROP_LOSSY) != 0)
    return 0;
  return std::max(codec.bits_per_raw_sample, av_get_exact_bits_per_sample(codec.codec_id));
}

}  // namespace

bool IsVideoStream(const AVStream& stream) {
  return stream.codecpar->codec_type == AVMEDIA_TYPE_VIDEO && (stream.disposition & AV_DISPOSITION_ATTACHED_PIC) == 0;
}

bool IsAudioStream(const AVStream& stream) {
  return stream.codecpar->codec_type == AVMEDIA_TYPE_AUDIO && stream.codecpar->sample_rate > 0;
}

std::string_view GetOmissionReason(const AVStream& stream) {
  if (IsVideoStream(stream)) return "a rendition has one video track";
  if (stream.codecpar->codec_type == AVMEDIA_TYPE_AUDIO) return "its format is unknown";
  if (stream.codecpar->codec_type == AVMEDIA_TYPE_SUBTITLE) return "it cannot be converted to WebVTT";
  return "a title has only video, audio and subtitle tracks";
}

Result<std::vector<HeaderTrack>> ReadFirstPackets(Demuxer& demuxer, const std::vector<const AVStream*>& streams) {
  std::vector<HeaderTrack> tracks;
  for (const AVStream* stream : streams)
    tracks.push_back({.stream = stream, .source_track = demuxer.FindMovieTrack(*stream)});
  for (size_t missing_count = tracks.size(); missing_count > 0;) {
    Result<Packet> packet = demuxer.ReadPacket();
    if (!packet) return ForwardError(packet);
    if (*packet == nullptr) break;
    const auto track = std::ranges::find(tracks, demuxer.streams()[(*packet)->stream_index], &HeaderTrack::stream);
    if (track == tracks.end() || track->first_packet || !CanStartTrack(*track->stream->codecpar, **packet)) continue;
    track->first_packet = std::move(*packet);
    --missing_count;
  }
  return tracks;
}

Result<std::vector<const AVStream*>> TrackSelection::FindMainStreams(const Demuxer& demuxer, bool needs_video) {
  std::vector<const AVStream*> streams;
  for (const AVStream* stream : demuxer.streams()) {
    if (IsVideoStream(*stream) && std::exchange(needs_video, false)) {
      streams.insert(streams.begin(), stream);
      if (GetMetadata(*stream, "alpha_mode") == "1")
        ReportOmission("the alpha channel of " + DescribeStream(*stream), "MP4 cannot hold it");
      if (!GetMetadata(*stream, kPixelCropKey).empty()) {
        ReportOmission("the cropping (PixelCrop) of " + DescribeStream(*stream),
                       "players will show the whole picture; to crop it, encode it again");
      }
    } else if (IsAudioStream(*stream)) {
      streams.push_back(stream);
    } else if (!IsTextSubtitle(*stream)) {
      ReportOmission(DescribeStream(*stream), GetOmissionReason(*stream));
    }
  }
  if (needs_video) return MakeError(ErrorCode::kInvalidArgument, "the file has no video stream");
  if (demuxer.context().nb_chapters > 0)
    ReportOmission("the chapter list", "it is saved only if the option --chapters names this file");
  return streams;
}

void TrackSelection::AddTrack(const AVStream& stream) {
  const AVCodecParameters& codec = *stream.codecpar;
  proto::MediaTrack& track = *description.add_tracks();
  track.set_track_id(stream.id);
  *track.mutable_label() = GetTrackLabel(stream);
  track.set_codec_name(avcodec_get_name(codec.codec_id));
  track.set_width(codec.width);
  track.set_height(codec.height);
  track.set_is_interlaced(codec.field_order > AV_FIELD_PROGRESSIVE);
  SetMissingColor(codec.color_primaries, codec.color_trc, codec.color_space, codec.color_range == AVCOL_RANGE_JPEG,
                  track);
  track.set_sample_rate(codec.sample_rate);
  track.set_channel_count(codec.ch_layout.nb_channels);
  track.set_bit_depth(GetBitDepth(codec));
}

Result<> TrackSelection::AddTracksAndHeader(std::vector<HeaderTrack>& tracks) {
  if (tracks.empty()) return MakeError(ErrorCode::kInvalidArgument, "the file has no audio stream");
  const bool has_video = IsVideoStream(*tracks.front().stream);
  if (!tracks.front().first_packet)
    return MakeError(ErrorCode::kInvalidArgument, "the {} stream has no frames", has_video ? "video" : "audio");
  const AVStream* unsupported_audio = nullptr;
  // MP4 and QuickTime hold different codecs, so each track is tested together with those before it.
  for (auto track = tracks.begin() + 1; track != tracks.end();) {
    if (track->first_packet && MuxMovieHeader({tracks.begin(), track + 1})) {
      ++track;
      continue;
    }
    if (track->first_packet) unsupported_audio = track->stream;
    ReportOmission(DescribeStream(*track->stream),
                   track->first_packet ? "MP4 cannot hold it with the other tracks" : "it has no frames");
    track = tracks.erase(track);
  }
  const std::optional<std::string> header = MuxMovieHeader(tracks);
  if (!header) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{} is corrupt or cannot be stored in MP4; encode it again, as {} for example",
                     DescribeStream(*tracks.front().stream), has_video ? "H.264" : "AAC");
  }
  if (has_video && tracks.size() == 1 && unsupported_audio != nullptr && !is_source_stored) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{} cannot be stored in MP4 with the video, and the title would have no sound; encode it again, "
                     "as AAC for example",
                     DescribeStream(*unsupported_audio));
  }
  description.set_movie_header(*header);
  for (const HeaderTrack& track : tracks) {
    AddTrack(*track.stream);
    proto::MediaTrack& added = *description.mutable_tracks()->rbegin();
    added.set_track_id(description.tracks_size());
    *added.mutable_label() = track.GetLabel();
  }
  return {};
}

void TrackSelection::ReportOmission(std::string_view subject, std::string_view reason) {
  warnings.push_back(fmt::format(
      "{} is {}: {}", subject, is_source_stored ? "stored, but is not offered over HLS and DASH" : "left out", reason));
}

}  // namespace stripecast
