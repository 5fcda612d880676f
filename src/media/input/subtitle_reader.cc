#include "media/input/subtitle_reader.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include "media/mp4/movie.h"

namespace stripecast {
namespace {

// `overrides` is the text between braces, such as "\i1\pos(10,20)".
std::string ConvertOverrides(absl::string_view overrides, bool& is_drawing) {
  std::string tags;
  for (const absl::string_view code : absl::StrSplit(overrides, '\\')) {
    if (code == "r") tags += "</u></i></b>";  // A style reset. WebVTT ignores an end tag that closes nothing.
    if (code.size() == 2 && code[0] == 'p') is_drawing = code[1] != '0';
    if (code.size() != 2 || !std::string_view("ibu").contains(code[0])) continue;
    tags += fmt::format("<{}{}>", code[1] == '0' ? "/" : "", code[0]);
  }
  return tags;
}

// Converts a dialogue line, as libavcodec's subtitle decoders return it, to WebVTT cue text. It keeps italic, bold and
// underline, and counts a cue with vector drawings in `drawing_count`.
std::string ConvertAssToCueText(std::string_view dialogue, size_t& drawing_count) {
  constexpr int kFieldCountBeforeText = 8;
  for (int field = 0; field < kFieldCountBeforeText; ++field) dialogue.remove_prefix(dialogue.find(',') + 1);
  const std::string escaped = absl::StrReplaceAll(
      std::string(dialogue),
      {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\\N", "\n"}, {"\\n", "\n"}, {"\\h", " "}, {"\r", ""}});
  std::string text;
  bool is_drawing = false;
  bool has_drawing = false;
  for (size_t offset = 0; offset < escaped.size();) {
    const size_t begin = escaped.find('{', offset);
    const size_t end = escaped.find('}', begin);
    if (!is_drawing) text += escaped.substr(offset, end == std::string::npos ? end : begin - offset);
    if (end == std::string::npos) break;
    text += ConvertOverrides(escaped.substr(begin + 1, end - begin - 1), is_drawing);
    has_drawing |= is_drawing;
    offset = end + 1;
  }
  drawing_count += has_drawing ? 1 : 0;
  return text;
}

}  // namespace

bool IsTextSubtitle(const AVStream& stream) {
  const AVCodecDescriptor* codec = avcodec_descriptor_get(stream.codecpar->codec_id);
  return codec != nullptr && (codec->props & AV_CODEC_PROP_TEXT_SUB) != 0 && avcodec_find_decoder(codec->id) != nullptr;
}

SubtitleReader::SubtitleReader(const Demuxer& demuxer) : is_mp4_(demuxer.HasFormat("mov")) {
  for (const AVStream* stream : demuxer.streams()) {
    if (!IsTextSubtitle(*stream)) continue;
    Track track{CodecPointer<AVCodecContext>(avcodec_alloc_context3(avcodec_find_decoder(stream->codecpar->codec_id)))};
    avcodec_parameters_to_context(track.decoder.get(), stream->codecpar);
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
  if (track.decoder->codec_id == AV_CODEC_ID_WEBVTT) {
    size_t size = 0;
    const uint8_t* settings = av_packet_get_side_data(&packet, AV_PKT_DATA_WEBVTT_SETTINGS, &size);
    return track.cues.AddCue(convert_time(packet.pts), convert_time(av_sat_add64(packet.pts, packet.duration)),
                             std::string(AsText(ByteSpan(packet.data, packet.size))),
                             std::string(AsText({settings, size})));
  }
  // The packets of a fragmented MP4 have no duration, so their cues end with the next packet.
  auto& cues = *track.cues.track.mutable_cues();
  if (is_mp4_ && !cues.empty() && cues.rbegin()->end_us() <= cues.rbegin()->start_us()) {
    cues.rbegin()->set_end_us(std::clamp(convert_time(packet.pts).count(), -kMaxTicks, kMaxTicks));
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
    track.cues.AddCue(convert_time(subtitle.start_display_time),
                      convert_time(static_cast<int32_t>(subtitle.end_display_time)),
                      ConvertAssToCueText(region->ass, track.cues.drawing_count));
  }
  avsubtitle_free(&subtitle);
}

std::vector<CueList> SubtitleReader::TakeTracks() {
  std::vector<CueList> tracks;
  const Packet flush_packet(av_packet_alloc());
  for (auto& [index, track] : tracks_) {
    if (avcodec_is_open(track.decoder.get()) != 0) DecodeCues(*flush_packet, track);
    tracks.push_back(std::move(track.cues));
  }
  return tracks;
}

Result<std::vector<CueList>> ReadSubtitleStreams(const InputFile& file) {
  const Result<std::unique_ptr<Demuxer>> demuxer = Demuxer::Open(file);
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
