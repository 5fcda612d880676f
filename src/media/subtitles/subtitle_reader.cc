#include "media/subtitles/subtitle_reader.h"

namespace stripecast {
namespace {

CueMarkup GetMarkup(AVCodecID codec_id) {
  if (codec_id == AV_CODEC_ID_WEBVTT) return CueMarkup::kWebVtt;
  if (codec_id == AV_CODEC_ID_SUBRIP || codec_id == AV_CODEC_ID_TEXT) return CueMarkup::kSubRip;
  return codec_id == AV_CODEC_ID_ASS || codec_id == AV_CODEC_ID_SSA ? CueMarkup::kAss : CueMarkup::kDecodedAss;
}

// `dialogue` is a line as libavcodec's subtitle decoders return it.
std::string GetDialogueText(std::string_view dialogue) {
  constexpr int kFieldCountBeforeText = 8;
  for (int field = 0; field < kFieldCountBeforeText; ++field) dialogue.remove_prefix(dialogue.find(',') + 1);
  return std::string(dialogue);
}

}  // namespace

bool IsTextSubtitle(const AVStream& stream) {
  const AVCodecDescriptor* codec = avcodec_descriptor_get(stream.codecpar->codec_id);
  return codec != nullptr && (codec->props & AV_CODEC_PROP_TEXT_SUB) != 0 && avcodec_find_decoder(codec->id) != nullptr;
}

SubtitleReader::SubtitleReader(const Demuxer& demuxer) : is_mp4_(demuxer.HasFormat("mov")) {
  for (const AVStream* stream : demuxer.streams()) {
    if (!IsTextSubtitle(*stream)) continue;
    Track track{CodecPointer<AVCodecContext>(
        CheckAllocation(avcodec_alloc_context3(avcodec_find_decoder(stream->codecpar->codec_id))))};
    CheckAllocation(avcodec_parameters_to_context(track.decoder.get(), stream->codecpar));
    track.decoder->pkt_timebase = stream->time_base;
    track.decoder->sub_charenc_mode = FF_SUB_CHARENC_MODE_IGNORE;
    track.cues.name = DescribeStream(*stream);
    *track.cues.track.mutable_label() = GetTrackLabel(*stream);
    if (is_mp4_)
      track.cues.track.mutable_label()->clear_is_default();  // There it only means that the track is enabled.
    avcodec_open2(track.decoder.get(), nullptr, nullptr);
    tracks_.emplace(stream->index, std::move(track));
  }
}

void SubtitleReader::AddPacket(AVPacket& packet) {
  const auto entry = tracks_.find(packet.stream_index);
  if (entry == tracks_.end()) return;
  Track& track = entry->second;
  if (packet.pts == AV_NOPTS_VALUE || avcodec_is_open(track.decoder.get()) == 0) {
    ++track.cues.malformed_count;
    return;
  }
  const auto convert_time = [&](int64_t time) {
    return Duration(av_rescale_q(time, track.decoder->pkt_timebase, {1, AV_TIME_BASE}));
  };
  // libavcodec's SubRip decoder would remove all text in angle brackets.
  if (const CueMarkup markup = GetMarkup(track.decoder->codec_id);
      markup == CueMarkup::kWebVtt || markup == CueMarkup::kSubRip) {
    size_t size = 0;
    const uint8_t* settings = av_packet_get_side_data(&packet, AV_PKT_DATA_WEBVTT_SETTINGS, &size);
    const std::string_view text = AsText(ByteSpan(packet.data, packet.size));
    track.texts.emplace_back(text.substr(0, text.find('\0')));
    track.pending_cues.push_back({convert_time(packet.pts), convert_time(av_sat_add64(packet.pts, packet.duration)),
                                  std::string(AsText({settings, size}))});
    return;
  }
  // The packets of a fragmented MP4 have no duration, so their cues end with the next packet.
  if (auto& cues = track.pending_cues; is_mp4_ && !cues.empty() && cues.back().end_time <= cues.back().start_time) {
    cues.back().end_time = convert_time(packet.pts);
  }
  DecodeCues(packet, track);
}

// The CEA-608 decoder returns a caption with the packet that ends it, so the times are not those of `packet`.
void SubtitleReader::DecodeCues(AVPacket& packet, Track& track) {
  AVSubtitle subtitle{};
  int has_subtitle = 0;
  if (avcodec_decode_subtitle2(track.decoder.get(), &subtitle, &has_subtitle, &packet) < 0) {
    ++track.cues.malformed_count;
    return;
  }
  const auto convert_time = [&](int64_t time_ms) { return Duration(av_sat_add64(subtitle.pts, time_ms * 1000)); };
  for (const AVSubtitleRect* region : std::span(subtitle.rects, subtitle.num_rects)) {
    if (region->ass == nullptr) continue;
    track.texts.push_back(GetDialogueText(region->ass));
    track.pending_cues.push_back(
        {convert_time(subtitle.start_display_time), convert_time(static_cast<int32_t>(subtitle.end_display_time))});
  }
  avsubtitle_free(&subtitle);
}

std::vector<CueList> SubtitleReader::TakeTracks() {
  std::vector<CueList> tracks;
  const Packet flush_packet(CheckAllocation(av_packet_alloc()));
  for (auto& [index, track] : tracks_) {
    if (avcodec_is_open(track.decoder.get()) != 0) DecodeCues(*flush_packet, track);
    track.cues.conversion = ConvertLegacyTexts(track.texts, track.cues.track.label().language());
    for (auto text = track.texts.begin(); const auto& [start_time, end_time, settings] : track.pending_cues) {
      track.cues.AddCue(start_time, end_time, *text++, GetMarkup(track.decoder->codec_id), settings);
    }
    tracks.push_back(std::move(track.cues));
  }
  return tracks;
}

Result<std::vector<CueList>> ReadSubtitleStreams(const InputFile& file, const std::string& options) {
  const Result<std::unique_ptr<Demuxer>> demuxer = Demuxer::Open(file, options);
  if (!demuxer) return ForwardError(demuxer);
  for (AVStream* stream : (*demuxer)->streams()) {
    if (!IsTextSubtitle(*stream)) stream->discard = AVDISCARD_ALL;
  }
  SubtitleReader reader(**demuxer);
  while (true) {
    const Result<Packet> packet = (*demuxer)->ReadPacket();
    if (!packet) return ForwardError(packet);
    if (*packet == nullptr) return reader.TakeTracks();
    reader.AddPacket(**packet);
  }
}

}  // namespace stripecast
