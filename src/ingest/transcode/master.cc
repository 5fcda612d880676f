#include "ingest/transcode/master.h"

#include <cmath>
#include <map>
#include <ranges>

#include "base/exceptions.h"
#include "media/demux/demuxer.h"
#include "media/subtitles/subtitle_reader.h"

extern "C" {
#include <libavutil/display.h>
}

namespace stripecast {
namespace {

constexpr int kMaxStandardDefinitionHeight = 576;
constexpr double kMaxFrameRate = 60.5;

Master::Video DescribeVideo(AVFormatContext& context, AVStream& stream) {
  const AVCodecParameters& codec = *stream.codecpar;
  AVRational frame_rate = av_guess_frame_rate(&context, &stream, nullptr);
  if (codec.width <= 0 || codec.height <= 0 || frame_rate.num <= 0 || frame_rate.den <= 0)
    ThrowError("{} has no picture size or frame rate", DescribeStream(stream));
  frame_rate = av_div_q(frame_rate, {static_cast<int>(std::ceil(av_q2d(frame_rate) / kMaxFrameRate)), 1});
  const AVRational pixel_aspect = av_guess_sample_aspect_ratio(&context, &stream, nullptr);
  Master::Video video{.stream_index = stream.index,
                      .width = codec.width * (pixel_aspect.num > 0 ? av_q2d(pixel_aspect) : 1),
                      .height = static_cast<double>(codec.height),
                      .frame_rate_numerator = frame_rate.num,
                      .frame_rate_denominator = frame_rate.den};
  proto::ColorDescription color;
  color.set_primaries(codec.color_primaries);
  color.set_transfer(codec.color_trc);
  color.set_matrix(codec.color_space);
  DescribeColors(color, codec.height, video);
  const auto* matrix =
      reinterpret_cast<const int32_t*>(av_stream_get_side_data(&stream, AV_PKT_DATA_DISPLAYMATRIX, nullptr));
  if (matrix != nullptr && std::lround(av_display_rotation_get(matrix)) % 180 != 0)
    std::swap(video.width, video.height);
  return video;
}

// Returns the index of a mono stream's channel in the order of Master::Audio, or -1. FFmpeg reports FC for a stream
// without a label.
int FindChannelIndex(const AVStream& stream) {
  static const std::map<AVChannel, int> kIndexes = {
      {AV_CHAN_FRONT_LEFT, 0},   {AV_CHAN_STEREO_LEFT, 0},   {AV_CHAN_FRONT_RIGHT, 1}, {AV_CHAN_STEREO_RIGHT, 1},
      {AV_CHAN_FRONT_CENTER, 2}, {AV_CHAN_LOW_FREQUENCY, 3}, {AV_CHAN_BACK_LEFT, 4},   {AV_CHAN_SIDE_LEFT, 4},
      {AV_CHAN_BACK_RIGHT, 5},   {AV_CHAN_SIDE_RIGHT, 5}};
  const auto found = kIndexes.find(av_channel_layout_channel_from_index(&stream.codecpar->ch_layout, 0));
  return found == kIndexes.end() ? -1 : found->second;
}

Master::Audio DescribeMix(std::span<const AVStream* const> streams, std::vector<std::string>& warnings) {
  const AVStream& first = *streams.front();
  Master::Audio audio{.channel_count = first.codecpar->ch_layout.nb_channels * static_cast<int>(streams.size()),
                      .language = GetMetadata(first, "language"),
                      .label = GetTrackLabel(first)};
  std::vector<const AVStream*> ordered(streams.begin(), streams.end());
  const auto get_channel = [](const AVStream* stream) { return FindChannelIndex(*stream); };
  std::ranges::sort(ordered, {}, get_channel);
  const bool has_labels =
      std::ranges::equal(ordered, std::views::iota(0, static_cast<int>(streams.size())), {}, get_channel);
  for (const AVStream* stream : has_labels ? ordered : streams) audio.stream_indexes.push_back(stream->index);
  if (streams.size() > 1) audio.label.clear_name();  // It names one channel.
  if (streams.size() > 1 && !has_labels) {
    warnings.push_back(fmt::format("the mono streams {} have no channel labels, and are taken as {}",
                                   fmt::join(audio.stream_indexes, ", "),
                                   streams.size() == 2 ? "left and right" : "L, R, C, LFE, Ls and Rs"));
  }
  // FFmpeg guesses a layout from the count, but eight channels are as often 5.1 and stereo as they are 7.1.
  if (const AVChannelLayout& layout = first.codecpar->ch_layout;
      layout.order == AV_CHANNEL_ORDER_UNSPEC && layout.nb_channels > 6) {
    warnings.push_back(fmt::format(
        "the {} channels of {} have no labels, and are taken as one surround mix; if they are several mixes, store "
        "each as a stream",
        layout.nb_channels, DescribeStream(first)));
  }
  return audio;
}

// Studios deliver uncompressed audio with a stream for each channel: two for stereo, six for 5.1, or both in that
// order.
void AddMixes(std::span<const AVStream* const> streams, Master& master) {
  while (!streams.empty()) {
    const auto is_channel = [&](const AVStream* stream) {
      return stream->codecpar->ch_layout.nb_channels == 1 &&
             av_get_exact_bits_per_sample(stream->codecpar->codec_id) >= 16 &&
             GetMetadata(*stream, "language") == GetMetadata(*streams.front(), "language");
    };
    const auto channel_count = std::ranges::find_if_not(streams, is_channel) - streams.begin();
    const bool starts_with_stereo = channel_count == 8 && FindChannelIndex(*streams[2]) == 0;
    const size_t stream_count = channel_count >= 6 && !starts_with_stereo ? 6 : channel_count >= 2 ? 2 : 1;
    master.audio.push_back(DescribeMix(streams.first(stream_count), master.warnings));
    streams = streams.subspan(stream_count);
  }
}

}  // namespace

void DescribeColors(const std::optional<proto::ColorDescription>& color, int height, Master::Video& video) {
  // FFmpeg's constants are the code points of ITU-T H.273.
  const auto primaries = color ? static_cast<AVColorPrimaries>(color->primaries()) : AVCOL_PRI_UNSPECIFIED;
  video.is_high_dynamic_range =
      color && (color->transfer() == AVCOL_TRC_SMPTE2084 || color->transfer() == AVCOL_TRC_ARIB_STD_B67);
  video.has_wide_gamut =
      primaries == AVCOL_PRI_BT2020 || primaries == AVCOL_PRI_SMPTE431 || primaries == AVCOL_PRI_SMPTE432;
  const bool has_primaries = primaries != AVCOL_PRI_UNSPECIFIED;
  if (video.is_high_dynamic_range && !has_primaries) video.assumed_primaries = "bt2020";
  const bool has_matrix = color && color->matrix() != AVCOL_SPC_UNSPECIFIED;
  video.has_bt709_matrix = has_matrix ? color->matrix() == AVCOL_SPC_BT709 : height > kMaxStandardDefinitionHeight;
  if (has_matrix) return;
  if (has_primaries ? primaries == AVCOL_PRI_BT2020 : video.is_high_dynamic_range) {
    video.assumed_matrix = "bt2020nc";
  } else if (video.is_high_dynamic_range || video.has_wide_gamut || height > kMaxStandardDefinitionHeight) {
    video.assumed_matrix = "bt709";  // The scaler would assume the matrix of standard definition.
  }
}

Master ProbeMaster(const std::filesystem::path& path) {
  const auto demuxer = GetValueOrThrow(Demuxer::Open(GetValueOrThrow(InputFile::Open(path))));
  AVFormatContext& context = demuxer->context();
  const std::string_view format_names = context.iformat->name;
  Master master{.format = std::string(format_names.substr(0, format_names.find(',')))};
  // An estimate from the bitrate cannot show that the file is truncated.
  if (context.duration > 0 && context.duration_estimation_method != AVFMT_DURATION_FROM_BITRATE)
    master.duration = Duration(context.duration);
  std::vector<const AVStream*> audio_streams;
  for (AVStream* stream : demuxer->streams()) {
    const AVMediaType type = stream->codecpar->codec_type;
    const bool has_decoder = avcodec_find_decoder(stream->codecpar->codec_id) != nullptr;
    if (type == AVMEDIA_TYPE_DATA || type == AVMEDIA_TYPE_ATTACHMENT ||
        (stream->disposition & AV_DISPOSITION_ATTACHED_PIC) != 0)
      continue;
    if (type == AVMEDIA_TYPE_VIDEO && has_decoder && master.video.width == 0) {
      master.video = DescribeVideo(context, *stream);
    } else if (type == AVMEDIA_TYPE_AUDIO && has_decoder && stream->codecpar->ch_layout.nb_channels > 0) {
      audio_streams.push_back(stream);
    } else if (IsTextSubtitle(*stream)) {
      master.subtitles.push_back({stream->index, GetTrackLabel(*stream)});
    } else {
      master.warnings.push_back(fmt::format(
          "{} is left out: it is not the first video, audio or text that FFmpeg can decode", DescribeStream(*stream)));
    }
  }
  if (master.video.width == 0) ThrowError("the file has no video that FFmpeg can decode");
  AddMixes(audio_streams, master);
  return master;
}

}  // namespace stripecast
