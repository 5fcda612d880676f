#include "media/demux/header_muxer.h"

#include <unicode/locid.h>

#include <algorithm>

#include "media/codecs/eac3_extension.h"
#include "media/mp4/sample_entry.h"
#include "media/track_roles.h"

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

// The `mdhd` box holds only a code of ISO 639-2. Some readers take the name from `udta`, and others from `hdlr`.
void SetLabel(const proto::TrackLabel& label, AVStream& stream) {
  std::string language = label.language().substr(0, label.language().find('-'));
  if (language.size() == 2) language = icu::Locale(language.c_str()).getISO3Language();
  if (!language.empty()) CheckAllocation(av_dict_set(&stream.metadata, "language", language.c_str(), 0));
  for (const char* key : {"title", "handler_name"}) {
    if (!label.name().empty()) CheckAllocation(av_dict_set(&stream.metadata, key, label.name().c_str(), 0));
  }
  stream.disposition |= GetDispositions(label);
}

void AddStream(const HeaderTrack& track, AVFormatContext& muxer) {
  const AVStream& input = *track.stream;
  AVStream& output = *CheckAllocation(avformat_new_stream(&muxer, nullptr));
  AVCodecParameters& codec = *output.codecpar;
  CheckAllocation(avcodec_parameters_copy(&codec, input.codecpar));
  if (codec.codec_id == AV_CODEC_ID_VP8) codec.codec_id = AV_CODEC_ID_VP9;  // See CompleteSampleEntry.
  if (av_codec_get_id(muxer.oformat->codec_tag, codec.codec_tag) != codec.codec_id || codec.codec_tag <= UINT16_MAX) {
    codec.codec_tag = 0;
  }
  output.time_base = input.time_base;
  if (input.sample_aspect_ratio.num != 0) codec.sample_aspect_ratio = input.sample_aspect_ratio;
  output.sample_aspect_ratio = codec.sample_aspect_ratio;
  output.disposition = input.disposition;
  SetLabel(track.GetLabel(), output);
  for (const AVPacketSideData& entry : std::span(input.side_data, input.nb_side_data)) {  // Rotation and HDR metadata.
    std::copy_n(entry.data, entry.size, CheckAllocation(av_stream_new_side_data(&output, entry.type, entry.size)));
  }
}

// Returns the sample entry that libavformat has written in `muxed`, with what it has dropped.
std::string CompleteSampleEntry(const HeaderTrack& track, MovieTrack muxed) {
  // These describe the samples, which remuxing does not change: cropping, HDR, further layers, stereoscopic and spatial
  // media, and channel layouts.
  constexpr std::string_view kCopiedTypes[] = {"clap", "amve", "cclv", "SmDm", "CoLL", "dvcC", "dvvC", "dvwC",
                                               "hvcE", "avcE", "lhvC", "vexu", "hfov", "SA3D", "chnl", "dec3"};
  const AVCodecParameters& codec = *track.stream->codecpar;
  EntryBoxes boxes;
  if (track.source_track != nullptr) {
    // Only the source's entry tells the variants of DTS apart.
    if (!FindEntryBox(*track.source_track, "ddts").empty())
      return std::string(AsText(track.source_track->sample_entry.bytes));
    for (const std::string_view type : kCopiedTypes) {
      if (const ByteSpan payload = FindEntryBox(*track.source_track, type); !payload.empty())
        boxes[type] = AsText(payload);
    }
  }
  if (codec.codec_id == AV_CODEC_ID_EAC3) {
    const uint32_t object_count = ReadAudioObjectCount(ByteSpan(track.first_packet->data, track.first_packet->size));
    if (object_count > 0)
      boxes["dec3"] = WriteEac3Configuration(boxes.contains("dec3") ? *track.source_track : muxed, object_count);
  }
  // libavformat does not write VP8's sample entry, which differs from VP9's only in its type.
  if (codec.codec_id == AV_CODEC_ID_VP8) {
    muxed.sample_entry.type = "vp08";
  } else if (boxes.empty()) {
    return std::string(AsText(muxed.sample_entry.bytes));
  }
  return WriteSampleEntry(muxed, std::move(boxes));
}

// Adds an `elng` box before the `minf` box of `muxed`.
void AddLanguageTag(std::string_view language, const MovieTrack& muxed, BoxReplacements& replacements) {
  const std::vector<Box> boxes = ParseBoxes(muxed.media);
  const Box& handler = *std::ranges::find(boxes, "hdlr", &Box::type);
  BoxWriter writer;
  writer.WriteBytes(handler.bytes);
  writer.BeginFullBox("elng", 0, 0);
  writer.WriteBytes(AsBytes(language));
  writer.WriteInteger(0, 1);
  writer.EndBox();
  replacements[handler.bytes.data()] = writer.bytes();
}

// By default, libavformat writes a `colr` box only if primaries, transfer and matrix are all known.
bool HasPartialColor(const AVCodecParameters& codec) {
  return codec.color_primaries != AVCOL_PRI_UNSPECIFIED || codec.color_trc != AVCOL_TRC_UNSPECIFIED ||
         codec.color_space != AVCOL_SPC_UNSPECIFIED;
}

bool InitializeMuxer(AVFormatContext& muxer) {
  AVDictionary* options = nullptr;
  av_dict_parse_string(&options, "movflags=frag_custom+delay_moov+default_base_moof:use_editlist=0:write_btrt=0", "=",
                       ":", 0);
  if (HasPartialColor(*muxer.streams[0]->codecpar)) av_dict_set(&options, "movflags", "+write_colr", AV_DICT_APPEND);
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
  for (const HeaderTrack& track : tracks) AddStream(track, *muxer);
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
  const ByteSpan header(output, output_size);
  const Result<Movie> movie = Movie::Parse(header);
  if (!movie || movie->tracks.size() != tracks.size()) return std::nullopt;
  BoxReplacements replacements;
  for (auto muxed = movie->tracks.begin(); const HeaderTrack& track : tracks) {
    if (muxed->sample_entry.bytes.empty()) return std::nullopt;
    replacements[muxed->sample_entry.bytes.data()] = CompleteSampleEntry(track, *muxed);
    if (const std::string language = track.GetLabel().language(); language.contains('-'))
      AddLanguageTag(language, *muxed, replacements);
    ++muxed;
  }
  return WriteInitSegment(AsBytes(ReplaceBoxes(header, replacements)), edits);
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

proto::TrackLabel HeaderTrack::GetLabel() const {
  proto::TrackLabel label = GetTrackLabel(*stream);
  OverrideLabel(manifest_label, label);
  return label;
}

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
