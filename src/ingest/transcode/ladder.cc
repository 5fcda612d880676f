#include "ingest/transcode/ladder.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/exceptions.h"
#include "media/demux/demuxer.h"

namespace stripecast {
namespace {

constexpr double kGopDurationS = 2;
// A rendition that is nearly as large as the next adds no useful choice.
constexpr double kMinSizeRatio = 1.1;

int RoundToEven(double length) { return std::max(2, 2 * static_cast<int>(length / 2 + 0.25)); }

std::string MakeVideoGraph(const Master::Video& video, std::span<const LadderRung> ladder) {
  // Only frames that are marked as interlaced are changed. A constant rate gives every GOP the same duration.
  std::string graph = fmt::format("[0:{}]bwdif=mode=send_frame:deint=interlaced,fps={}/{}:start_time=0,",
                                  video.stream_index, video.frame_rate_numerator, video.frame_rate_denominator);
  // The colors are converted once, at the largest size.
  graph += MakeColorFilters(video, fmt::format("w={}:h={}", ladder.back().width, ladder.back().height));
  graph += fmt::format(",split={}", ladder.size());
  for (size_t index = 0; index < ladder.size(); ++index) graph += fmt::format("[s{}]", index);
  for (size_t index = 0; const LadderRung& rung : ladder) {
    graph += fmt::format(";[s{0}]scale={1}:{2},setsar=1[v{0}]", index++, rung.width, rung.height);
  }
  return graph;
}

// The graph's outputs are [aINDEX] and the following ones, with the channel layouts `layouts`.
std::string MakeAudioGraph(const Master::Audio& audio, std::span<const std::string_view> layouts, size_t first_index) {
  std::string graph = ";";
  for (const int index : audio.stream_indexes) graph += fmt::format("[0:{}]", index);
  if (audio.stream_indexes.size() == 2) graph += "join=2:stereo:0.0-FL|1.0-FR,";
  if (audio.stream_indexes.size() == 6) graph += "join=6:5.1:0.0-FL|1.0-FR|2.0-FC|3.0-LFE|4.0-BL|5.0-BR,";
  graph += fmt::format("asplit={}", layouts.size());
  for (size_t index = 0; index < layouts.size(); ++index) graph += fmt::format("[m{}]", first_index + index);
  for (size_t index = first_index; const std::string_view layout : layouts) {
    // A downmix is scaled so that it cannot clip.
    graph +=
        fmt::format(";[m{0}]aresample=48000:async=1:first_pts=0:rematrix_maxval=1,aformat=channel_layouts={1}[a{0}]",
                    index++, layout);
  }
  return graph;
}

// Returns whether the mixes differ at most in their channels.
bool HaveSameContent(const Master::Audio& first, const Master::Audio& second) {
  return first.label.language() == second.label.language() && first.label.name() == second.label.name() &&
         GetDispositions(first.label) == GetDispositions(second.label);
}

class ArgumentList {
 public:
  // `text` has no argument with a space.
  template <typename... Args>
  void AddWords(fmt::format_string<Args...> text, Args&&... args) {
    const std::string words = fmt::format(text, std::forward<Args>(args)...);
    for (const auto word : absl::StrSplit(words, ' ')) arguments.emplace_back(word);
  }
  void AddOption(std::string name, std::string value) {
    arguments.push_back(std::move(name));
    arguments.push_back(std::move(value));
  }

  std::vector<std::string> arguments;
};

// Returns the filter graph of the tracks.
std::string AddAudioTracks(const Master& master, const EncodeProfile& profile, ArgumentList& list) {
  const auto default_audio =
      std::ranges::max_element(master.audio, {}, [](const Master::Audio& audio) { return audio.label.is_default(); });
  std::string graph;
  size_t track_count = 0;
  bool has_default = false;
  for (const Master::Audio& audio : master.audio) {
    const auto is_other_stereo_mix = [&](const Master::Audio& other) {
      return other.channel_count == 2 && HaveSameContent(other, audio);
    };
    std::vector<std::string_view> layouts;
    if (audio.channel_count <= 2 || std::ranges::none_of(master.audio, is_other_stereo_mix))
      layouts.push_back("stereo");
    if (audio.channel_count > 2) layouts.push_back("5.1");
    graph += MakeAudioGraph(audio, layouts, track_count);
    for (const std::string_view layout : layouts) {
      const size_t index = track_count++;
      const bool is_stereo = layout == "stereo";
      const bool is_default = is_stereo && HaveSameContent(audio, *default_audio) && !std::exchange(has_default, true);
      list.AddWords("-map [a{0}] -b:a:{0} {1}k -disposition:a:{0} {2}", index,
                    is_stereo ? profile.stereo_kbit : profile.surround_kbit,
                    GetDispositions(audio.label) | (is_default ? AV_DISPOSITION_DEFAULT : 0));
      list.AddOption(fmt::format("-metadata:s:a:{}", index), "language=" + audio.language);
      list.AddOption(fmt::format("-metadata:s:a:{}", index), "title=" + audio.label.name());
    }
  }
  return graph;
}

}  // namespace

std::string MakeColorFilters(const Master::Video& video, std::string_view size) {
  std::string graph;
  if (!video.assumed_matrix.empty()) graph += fmt::format("setparams=colorspace={},", video.assumed_matrix);
  if (!video.assumed_primaries.empty()) graph += fmt::format("setparams=color_primaries={},", video.assumed_primaries);
  // zscale refuses an odd size with subsampled chroma.
  if (video.is_high_dynamic_range || video.has_wide_gamut) graph += "crop=2*trunc(iw/2):2*trunc(ih/2):0:0,";
  if (video.is_high_dynamic_range) {
    graph += fmt::format(
        "zscale={}:t=linear:npl=203,format=gbrpf32le,zscale=p=bt709,tonemap=mobius:desat=0,"
        "zscale=t=bt709:m=bt709:r=tv:d=error_diffusion",
        size);
  } else if (video.has_wide_gamut) {
    graph += fmt::format("zscale={}:tin=bt709:t=bt709:p=bt709:m=bt709:r=tv:d=error_diffusion", size);
  } else {
    graph += fmt::format("scale={}:in_color_matrix=auto:out_color_matrix=bt709:out_range=tv", size);
    if (!video.has_bt709_matrix) graph += fmt::format(":flags={}", kMatrixChangeFlags);
  }
  return graph +
         ",format=yuv420p,setparams=field_mode=prog:range=tv:color_primaries=bt709:color_trc=bt709:"
         "colorspace=bt709,sidedata=delete:MASTERING_DISPLAY_METADATA,sidedata=delete:CONTENT_LIGHT_LEVEL";
}

std::vector<LadderRung> PlanLadder(const Master::Video& video, const EncodeProfile& profile) {
  std::vector renditions = profile.renditions;
  const auto is_incomplete = [](const auto& rendition) { return rendition.height == 0 || rendition.max_kbit == 0; };
  if (renditions.empty() || std::ranges::any_of(renditions, is_incomplete))
    ThrowError("the profile needs at least one rendition, and each needs height and max_kbit");
  std::ranges::stable_sort(renditions, {}, &EncodeProfile::Rendition::height);
  const auto [short_side, long_side] = std::minmax(video.width, video.height);
  std::vector<LadderRung> ladder;
  for (const auto& [height, max_kbit] : renditions) {
    const double scale = std::min(height / short_side, height * 16.0 / 9 / long_side);
    if (scale * kMinSizeRatio <= 1 || (scale < 1 && height == renditions.back().height)) {
      ladder.push_back({RoundToEven(video.width * scale), RoundToEven(video.height * scale), max_kbit});
      continue;
    }
    // The bitrate for one quality grows with about the 0.75th power of the area.
    const auto scaled_kbit = static_cast<uint32_t>(max_kbit / std::pow(std::max(scale, 1.0), 1.5));
    ladder.push_back({RoundToEven(video.width), RoundToEven(video.height), std::max(scaled_kbit, 50U)});
    break;
  }
  return ladder;
}

std::string GetRenditionFileName(size_t rung_index) { return fmt::format("rendition-{}.mp4", rung_index); }
std::string GetSubtitleFileName(size_t subtitles_index) { return fmt::format("subtitles-{}.vtt", subtitles_index); }

std::vector<std::string> MakeOutputArguments(const Master& master, const EncodeProfile& profile) {
  const std::vector<LadderRung> ladder = PlanLadder(master.video, profile);
  ArgumentList list;
  std::vector<std::string> outputs;
  for (size_t index = 0; index < ladder.size(); ++index) {
    list.AddWords("-map [v{0}] -maxrate:v:{0} {1}k -bufsize:v:{0} {2}k", index, ladder[index].max_kbit,
                  2 * ladder[index].max_kbit);
    outputs.push_back(fmt::format("[select=\\'v:{},a\\':f=mp4:use_editlist=1]{}", index, GetRenditionFileName(index)));
  }
  const std::string graph = MakeVideoGraph(master.video, ladder) + AddAudioTracks(master, profile, list);
  list.AddOption("-filter_complex", graph);
  const double frame_rate =
      static_cast<double>(master.video.frame_rate_numerator) / master.video.frame_rate_denominator;
  list.AddWords("-c:v libx264 -preset {} -crf {} -g {} -sc_threshold 0", profile.preset, profile.crf,
                std::max(1L, std::lround(kGopDurationS * frame_rate)));
  list.AddWords("-color_primaries bt709 -color_trc bt709 -colorspace bt709 -color_range tv");
  list.AddWords("-c:a aac -flags +global_header+cgop -map_metadata -1 -map_chapters -1 -f tee {}",
                fmt::join(outputs, "|"));
  for (size_t index = 0; index < master.subtitles.size(); ++index)
    list.AddWords("-map 0:{} -c:s webvtt {}", master.subtitles[index].stream_index, GetSubtitleFileName(index));
  return list.arguments;
}

}  // namespace stripecast
