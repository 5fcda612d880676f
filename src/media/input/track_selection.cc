#include "media/input/track_selection.h"

#include <algorithm>

#include "media/input/header_muxer.h"
#include "media/input/subtitle_reader.h"
#include "media/ts/elementary_stream.h"

namespace stripecast {
namespace {

// Returns the first video stream that is not cover art, then the audio streams of its program.
Result<std::vector<const AVStream*>> FindMainStreams(const Demuxer& demuxer) {
  const auto video = std::ranges::find_if(demuxer.streams(), [](const AVStream* stream) {
    return stream->codecpar->codec_type == AVMEDIA_TYPE_VIDEO &&
           (stream->disposition & AV_DISPOSITION_ATTACHED_PIC) == 0;
  });
  if (video == demuxer.streams().end()) return MakeError(ErrorCode::kInvalidArgument, "the file has no video stream");
  std::vector<const AVStream*> streams = {*video};
  std::ranges::copy_if(demuxer.streams(), std::back_inserter(streams), [&](const AVStream* stream) {
    return stream->codecpar->codec_type == AVMEDIA_TYPE_AUDIO && stream->codecpar->sample_rate > 0 &&
           demuxer.FindProgram(stream->index) == demuxer.FindProgram((*video)->index) &&
           (!demuxer.HasFormat("mpegts") || IsSelfFramingAudio(avcodec_get_name(stream->codecpar->codec_id)));
  });
  return streams;
}

TrackSelection DescribeStreams(const Demuxer& demuxer, const std::vector<const AVStream*>& streams) {
  TrackSelection selection;
  for (const AVStream* stream : streams) {
    proto::MediaTrack& track = *selection.description.add_tracks();
    track.set_track_id(stream->id);
    *track.mutable_label() = GetTrackLabel(*stream);
    track.set_codec_name(avcodec_get_name(stream->codecpar->codec_id));
    track.set_width(stream->codecpar->width);
    track.set_height(stream->codecpar->height);
    track.set_sample_rate(stream->codecpar->sample_rate);
    track.set_channel_count(stream->codecpar->ch_layout.nb_channels);
    selection.stream_indexes.push_back(stream->index);
  }
  for (const AVStream* stream : demuxer.streams()) {
    if (std::ranges::count(streams, stream) > 0 || IsTextSubtitle(*stream)) continue;
    selection.omitted_streams.push_back(DescribeStream(*stream));
  }
  return selection;
}

// Leaves `first_packet` null for a stream that has none.
Result<std::vector<HeaderTrack>> ReadFirstPackets(Demuxer& demuxer, const std::vector<const AVStream*>& streams) {
  std::vector<HeaderTrack> tracks;
  for (const AVStream* stream : streams) tracks.push_back({stream});
  for (size_t missing_count = tracks.size(); missing_count > 0;) {
    Result<Packet> packet = demuxer.ReadPacket();
    if (!packet) return ForwardError(packet);
    if (*packet == nullptr) break;
    const auto track = std::ranges::find(tracks, demuxer.streams()[(*packet)->stream_index], &HeaderTrack::stream);
    if (track == tracks.end() || track->first_packet) continue;
    track->first_packet = std::move(*packet);
    --missing_count;
  }
  return tracks;
}

uint32_t GetAudioFrameDuration(const HeaderTrack& track) {
  const AVCodecParameters& codec = *track.stream->codecpar;
  if (codec.codec_type != AVMEDIA_TYPE_AUDIO || codec.frame_size > 0) return codec.frame_size;
  return av_rescale_q(track.first_packet->duration, track.stream->time_base, {1, codec.sample_rate});
}

}  // namespace

std::vector<std::string> TrackSelection::FormatWarnings(std::string_view predicate) const {
  std::vector<std::string> warnings;
  for (const std::string& stream : omitted_streams) warnings.push_back(fmt::format("{} {}", stream, predicate));
  return warnings;
}

Result<TrackSelection> SelectTracks(const Demuxer& demuxer) {
  const auto streams = FindMainStreams(demuxer);
  if (!streams) return ForwardError(streams);
  return DescribeStreams(demuxer, *streams);
}

Result<TrackSelection> SelectTracksAndBuildHeader(Demuxer& demuxer) {
  auto streams = FindMainStreams(demuxer);
  if (!streams) return ForwardError(streams);
  Result<std::vector<HeaderTrack>> tracks = ReadFirstPackets(demuxer, *streams);
  if (!tracks) return ForwardError(tracks);
  if (!tracks->front().first_packet) return MakeError(ErrorCode::kInvalidArgument, "the video stream has no frames");
  const bool has_audio_packet = std::any_of(tracks->begin() + 1, tracks->end(),
                                            [](const HeaderTrack& track) { return track.first_packet != nullptr; });
  // MP4 and QuickTime hold different codecs, so each track is tested together with those before it.
  for (auto track = tracks->begin() + 1; track != tracks->end();) {
    track = track->first_packet && MuxMovieHeader({tracks->begin(), track + 1}) ? track + 1 : tracks->erase(track);
  }
  const std::optional<std::string> header = MuxMovieHeader(*tracks);
  if (!header) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{} is corrupt or cannot be stored in MP4; encode it again, as H.264 for example",
                     DescribeStream(*streams->front()));
  }

  if (tracks->size() == 1 && has_audio_packet && !demuxer.HasFormat("mpegts")) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{} cannot be stored in MP4 with the video, and the title would have no sound; encode it again, "
                     "as AAC for example",
                     DescribeStream(*streams->back()));
  }

  streams->clear();
  for (const HeaderTrack& track : *tracks) streams->push_back(track.stream);
  TrackSelection selection = DescribeStreams(demuxer, *streams);
  selection.description.set_movie_header(*header);
  for (int index = 0; index < std::ssize(*tracks); ++index) {
    proto::MediaTrack& track = *selection.description.mutable_tracks(index);
    track.set_track_id(index + 1);
    if (!demuxer.HasFormat("mpegts")) continue;
    track.set_pid((*streams)[index]->id);
    track.set_frame_duration(GetAudioFrameDuration((*tracks)[index]));
  }
  return selection;
}

}  // namespace stripecast
