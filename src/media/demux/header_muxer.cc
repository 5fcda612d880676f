#include "media/demux/header_muxer.h"

#include <algorithm>

#include "media/mp4/movie.h"

extern "C" {
#include <libavcodec/ac3_parser.h>
}

namespace stripecast {
namespace {

void FreeMuxer(AVFormatContext* muxer) {
  uint8_t* output = nullptr;
  avio_close_dyn_buf(muxer->pb, &output);
  av_free(output);
  avformat_free_context(muxer);
}

void AddStream(const AVStream& input, AVFormatContext& muxer) {
  AVStream& output = *CheckAllocation(avformat_new_stream(&muxer, nullptr));
  AVCodecParameters& codec = *output.codecpar;
  CheckAllocation(avcodec_parameters_copy(&codec, input.codecpar));
  if (codec.codec_id == AV_CODEC_ID_VP8) codec.codec_id = AV_CODEC_ID_VP9;  // See RestoreVp8EntryType.
  if (av_codec_get_id(muxer.oformat->codec_tag, codec.codec_tag) != codec.codec_id || codec.codec_tag <= UINT16_MAX) {
    codec.codec_tag = 0;
  }
  output.time_base = input.time_base;
  if (input.sample_aspect_ratio.num != 0) codec.sample_aspect_ratio = input.sample_aspect_ratio;
  output.sample_aspect_ratio = codec.sample_aspect_ratio;
  output.disposition = input.disposition;
  if (const AVDictionaryEntry* language = av_dict_get(input.metadata, "language", nullptr, 0)) {
    av_dict_set(&output.metadata, "language", language->value, 0);
  }
  for (const AVPacketSideData& entry : std::span(input.side_data, input.nb_side_data)) {  // Rotation and HDR metadata.
    std::copy_n(entry.data, entry.size, CheckAllocation(av_stream_new_side_data(&output, entry.type, entry.size)));
  }
}

// libavformat does not write VP8's sample entry, which differs from VP9's only in its type.
void RestoreVp8EntryType(std::string& header) {
  const std::string_view type = Movie::Parse(AsBytes(header))->tracks.front().sample_entry.type;
  header.replace(type.data() - header.data(), type.size(), "vp08");
}

bool InitializeMuxer(AVFormatContext& muxer) {
  AVDictionary* options = nullptr;
  av_dict_parse_string(&options, "movflags=frag_custom+delay_moov+default_base_moof:use_editlist=0:write_btrt=0", "=",
                       ":", 0);
  const int status = avformat_init_output(&muxer, &options);
  av_dict_free(&options);
  return status >= 0;
}

std::optional<std::string> MuxHeaderInFormat(const char* format_name, std::span<const HeaderTrack> tracks) {
  AVFormatContext* muxer = nullptr;
  CheckAllocation(avformat_alloc_output_context2(&muxer, nullptr, format_name, nullptr));
  CheckAllocation(avio_open_dyn_buf(&muxer->pb));
  const std::unique_ptr<AVFormatContext, decltype(&FreeMuxer)> owner(muxer, FreeMuxer);
  muxer->flags |= AVFMT_FLAG_BITEXACT;
  muxer->strict_std_compliance = FF_COMPLIANCE_EXPERIMENTAL;  // For FLAC and TrueHD.
  for (const HeaderTrack& track : tracks) AddStream(*track.stream, *muxer);
  if (!InitializeMuxer(*muxer)) return std::nullopt;
  muxer->flags |= AVFMT_FLAG_AUTO_BSF;  // Initialization clears it, but ADTS AAC needs its filter.
  if (avformat_write_header(muxer, nullptr) < 0) return std::nullopt;
  bool has_failed = false;
  for (int index = 0; index < std::ssize(tracks); ++index) {
    const Packet packet(CheckAllocation(av_packet_clone(tracks[index].first_packet.get())));
    av_packet_rescale_ts(packet.get(), tracks[index].stream->time_base, muxer->streams[index]->time_base);
    packet->stream_index = index;
    packet->pts = packet->dts = 0;
    packet->flags = AV_PKT_FLAG_KEY;
    has_failed |= av_write_frame(muxer, packet.get()) < 0;
  }
  if (has_failed || av_write_trailer(muxer) < 0) return std::nullopt;

  uint8_t* output = nullptr;
  const size_t output_size = avio_get_dyn_buf(muxer->pb, &output);
  // After an error in a sample entry, libavformat leaves the boxes open and still reports success.
  if (FindBox(ByteSpan(output, output_size), {"moov", "mvex"}).empty()) return std::nullopt;
  TrackEdits edits;
  for (uint32_t track_id = 1; track_id <= tracks.size(); ++track_id) edits[track_id] = 0;
  std::string header = WriteInitSegment({output, output_size}, edits);
  const Result<Movie> movie = Movie::Parse(AsBytes(header));
  if (!movie || movie->tracks.size() != tracks.size()) return std::nullopt;
  if (tracks.front().stream->codecpar->codec_id == AV_CODEC_ID_VP8) RestoreVp8EntryType(header);
  return header;
}

// The QuickTime muxer also accepts any WAVE codec, but the result is not always decodable, as for WMA.
bool HasQuickTimeEntry(const HeaderTrack& track) {
  const AVCodecTag* const tags[] = {avformat_get_mov_video_tags(), avformat_get_mov_audio_tags(), nullptr};
  const AVCodecParameters& codec = *track.stream->codecpar;
  // For other layouts of uncompressed video, the muxer writes an entry that states a different one.
  if (codec.codec_id == AV_CODEC_ID_RAWVIDEO) {
    return av_codec_get_id(tags, codec.codec_tag) == AV_CODEC_ID_RAWVIDEO || codec.format == AV_PIX_FMT_UYVY422;
  }
  return av_codec_get_tag(tags, codec.codec_id) != 0;
}

// libavformat leaks a buffer when it finds that it cannot write one of these configurations in MP4.
bool HasWritableConfiguration(const HeaderTrack& track) {
  constexpr int kFlacStreamInfoSize = 34;
  constexpr int kOpusHeaderSize = 19;
  constexpr int kMaxAc3BitstreamId = 8;
  const AVCodecParameters& codec = *track.stream->codecpar;
  const AVPacket& packet = *track.first_packet;
  if (codec.codec_id == AV_CODEC_ID_FLAC) return codec.extradata_size == kFlacStreamInfoSize;
  if (codec.codec_id == AV_CODEC_ID_OPUS) return codec.extradata_size >= kOpusHeaderSize;
  if (codec.codec_id != AV_CODEC_ID_AC3) return true;
  return ByteReader(ByteSpan(packet.data, packet.size)).SkipBytes(5).ReadInteger(1) >> 3 <= kMaxAc3BitstreamId;
}

}  // namespace

bool CanStartTrack(const AVCodecParameters& codec, const AVPacket& packet) {
  constexpr uint64_t kTrueHdMajorSync = 0xf8726fba;
  if (codec.codec_id == AV_CODEC_ID_TRUEHD)
    return ByteReader(ByteSpan(packet.data, packet.size)).SkipBytes(4).ReadInteger(4) == kTrueHdMajorSync;
  if (codec.codec_id != AV_CODEC_ID_AC3 && codec.codec_id != AV_CODEC_ID_EAC3) return true;
  uint8_t bitstream_id = 0;
  uint16_t frame_size = 0;
  return av_ac3_parse_header(packet.data, packet.size, &bitstream_id, &frame_size) >= 0 && frame_size <= packet.size;
}

std::optional<std::string> MuxMovieHeader(std::span<const HeaderTrack> tracks) {
  std::optional<std::string> header =
      std::ranges::all_of(tracks, HasWritableConfiguration) ? MuxHeaderInFormat("mp4", tracks) : std::nullopt;
  return header || !std::ranges::all_of(tracks, HasQuickTimeEntry) ? header : MuxHeaderInFormat("mov", tracks);
}

}  // namespace stripecast
