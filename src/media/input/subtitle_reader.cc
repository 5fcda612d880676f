#include "media/input/subtitle_reader.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

namespace stripecast {
namespace {

// `overrides` is the text between braces, such as "\i1\pos(10,20)".
std::string ConvertOverrides(absl::string_view overrides) {
  std::string tags;
  for (const absl::string_view code : absl::StrSplit(overrides, '\\')) {
    if (code == "r") tags += "</u></i></b>";  // A style reset. WebVTT ignores an end tag that closes nothing.
    if (code.size() != 2 || !std::string_view("ibu").contains(code[0])) continue;
    tags += fmt::format("<{}{}>", code[1] == '0' ? "/" : "", code[0]);
  }
  return tags;
}

}  // namespace

bool IsTextSubtitle(const AVStream& stream) {
  const AVCodecDescriptor* codec = avcodec_descriptor_get(stream.codecpar->codec_id);
  return codec != nullptr && (codec->props & AV_CODEC_PROP_TEXT_SUB) != 0 && avcodec_find_decoder(codec->id) != nullptr;
}

std::string ConvertAssToCueText(std::string_view dialogue) {
  constexpr int kFieldCountBeforeText = 8;
  for (int field = 0; field < kFieldCountBeforeText; ++field) dialogue.remove_prefix(dialogue.find(',') + 1);
  const std::string escaped = absl::StrReplaceAll(
      std::string(dialogue),
      {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\\N", "\n"}, {"\\n", "\n"}, {"\\h", " "}, {"\r", ""}});
  std::string text;
  for (size_t offset = 0; offset < escaped.size();) {
    const size_t begin = escaped.find('{', offset);
    const size_t end = escaped.find('}', begin);
    text += escaped.substr(offset, end == std::string::npos ? end : begin - offset);
    if (end == std::string::npos) break;
    text += ConvertOverrides(escaped.substr(begin + 1, end - begin - 1));
    offset = end + 1;
  }
  return absl::StrJoin(absl::StrSplit(text, '\n', absl::SkipWhitespace()), "\n");  // An empty line would end the cue.
}

SubtitleReader::SubtitleReader(const Demuxer& demuxer) {
  for (const AVStream* stream : demuxer.streams()) {
    if (!IsTextSubtitle(*stream)) continue;
    Track track{CodecPointer<AVCodecContext>(avcodec_alloc_context3(avcodec_find_decoder(stream->codecpar->codec_id)))};
    avcodec_parameters_to_context(track.decoder.get(), stream->codecpar);
    track.decoder->pkt_timebase = stream->time_base;
    *track.subtitles.mutable_label() = GetTrackLabel(*stream);
    if (demuxer.HasFormat("mov")) track.subtitles.mutable_label()->clear_is_default();
    if (avcodec_open2(track.decoder.get(), nullptr, nullptr) >= 0) tracks_.emplace(stream->index, std::move(track));
  }
}

void SubtitleReader::AddPacket(AVPacket& packet) {
  const auto track = tracks_.find(packet.stream_index);
  if (track == tracks_.end() || packet.pts == AV_NOPTS_VALUE) return;
  // The packets of a fragmented MP4 have no duration, so their cues end with the next packet.
  auto& cues = *track->second.subtitles.mutable_cues();
  if (!cues.empty() && cues.rbegin()->end_us() <= cues.rbegin()->start_us()) {
    cues.rbegin()->set_end_us(av_rescale_q(packet.pts, track->second.decoder->pkt_timebase, {1, AV_TIME_BASE}));
  }
  DecodeCues(packet, track->second);
}

// The CEA-608 decoder returns a caption with the packet that ends it, so the times are not those of `packet`.
void SubtitleReader::DecodeCues(AVPacket& packet, Track& track) {
  AVSubtitle subtitle{};
  int has_subtitle = 0;
  if (avcodec_decode_subtitle2(track.decoder.get(), &subtitle, &has_subtitle, &packet) < 0) return;
  for (const AVSubtitleRect* region : std::span(subtitle.rects, subtitle.num_rects)) {
    std::string text = region->ass == nullptr ? "" : ConvertAssToCueText(region->ass);
    if (text.empty()) continue;
    proto::SubtitleCue& cue = *track.subtitles.add_cues();
    cue.set_start_us(av_sat_add64(subtitle.pts, int64_t{subtitle.start_display_time} * 1000));
    cue.set_end_us(av_sat_add64(subtitle.pts, int64_t{subtitle.end_display_time} * 1000));
    cue.set_text(std::move(text));
  }
  avsubtitle_free(&subtitle);
}

std::vector<proto::SubtitleTrack> SubtitleReader::TakeTracks() {
  std::vector<proto::SubtitleTrack> tracks;
  const Packet flush_packet(av_packet_alloc());
  for (auto& [index, track] : tracks_) {
    DecodeCues(*flush_packet, track);
    tracks.push_back(std::move(track.subtitles));
  }
  return tracks;
}

}  // namespace stripecast
