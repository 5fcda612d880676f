#include "packaging/previews.h"

#include <nlohmann/json.hpp>

#include "media/subtitles/cue_markup.h"
#include "packaging/track_attributes.h"

namespace stripecast {
namespace {

// That of the I-frames' fragments.
constexpr int64_t kIFrameTimescale = 1000;

Duration GetUnitInterval(const PreviewTrack& track) {
  const proto::MediaDescription& description = track.description;
  return Duration(description.has_iframes() ? description.iframes().interval_us()
                                            : description.image_tiles().image_duration_us());
}

uint64_t GetPeakBitrate(const PreviewTrack& track) {
  return static_cast<uint64_t>(std::ceil(8.0 * track.max_unit_length / ToSeconds(GetUnitInterval(track))));
}

int64_t GetGridSize(const proto::ImageTiles& tiles) { return int64_t{tiles.column_count()} * tiles.row_count(); }

// DASH-IF IOP 4.3, section 6.2.6.
std::string FormatTileSet(const PreviewTrack& track, std::string_view base_url) {
  const proto::ImageTiles& tiles = track.description.image_tiles();
  return fmt::format(R"(<AdaptationSet id="{}" contentType="image" mimeType="{}">
<SegmentTemplate timescale="1000" duration="{}" startNumber="0" media="{}{}$Number$.{}"/>
<Representation id="thumbnails" bandwidth="{}" width="{}" height="{}">
<EssentialProperty schemeIdUri="http://dashif.org/guidelines/thumbnail_tile" value="{}x{}"/>
</Representation>
</AdaptationSet>
)",
                     kMainVideoSetId + 2, GetUnitContentType(track),
                     std::chrono::ceil<std::chrono::milliseconds>(GetUnitInterval(track)).count(), base_url,
                     track.GetDirectory(), GetUnitExtension(track), GetPeakBitrate(track),
                     tiles.width() * tiles.column_count(), tiles.height() * tiles.row_count(), tiles.column_count(),
                     tiles.row_count());
}

// DASH-IF IOP 4.3, section 3.2.9.
std::string FormatTrickModeSet(const Presentation& presentation, std::string_view base_url) {
  const PreviewTrack& track = *presentation.iframes;
  const proto::IFrames& frames = track.description.iframes();
  const int64_t ticks = ConvertDurationToTicks(GetUnitInterval(track), kIFrameTimescale);
  const Ratio frame_rate = Ratio::Reduce(kIFrameTimescale, ticks);
  const double main_frame_rate = GetPeakFrameRate(presentation.GetMedia(presentation.ListRenditions().front()));
  return fmt::format(R"(<AdaptationSet id="{0}" contentType="video" mimeType="video/mp4" startWithSAP="1">
<EssentialProperty schemeIdUri="http://dashif.org/guidelines/trickmode" value="{1}"/>
<Representation id="iframes" bandwidth="{2}" codecs="{3}" width="{4}" height="{5}" frameRate="{6}/{7}" sar="1:1" maxPlayoutRate="{8}" codingDependency="false">
<SegmentTemplate timescale="{9}" startNumber="0" initialization="{10}{11}{12}" media="{10}{11}$Number$.mp4">
<SegmentTimeline>
<S t="0" d="{13}" r="{14}"/>
</SegmentTimeline>
</SegmentTemplate>
</Representation>
</AdaptationSet>
)",
                     kMainVideoSetId + 1, kMainVideoSetId, GetPeakBitrate(track), frames.codec(), frames.width(),
                     frames.height(), frame_rate.numerator, frame_rate.denominator,
                     std::max(2L, std::lround(main_frame_rate * ToSeconds(GetUnitInterval(track)))), kIFrameTimescale,
                     base_url, track.GetDirectory(), kIFrameHeaderFileName, ticks, track.timeline.unit_count() - 1);
}

void AddCue(Duration start_time, Duration end_time, std::string text, proto::SubtitleTrack& cues) {
  proto::SubtitleCue& cue = *cues.add_cues();
  cue.set_start_us(start_time.count());
  cue.set_end_us(end_time.count());
  cue.set_text(std::move(text));
}

}  // namespace

const char* GetUnitContentType(const PreviewTrack& track) {
  if (track.description.has_iframes()) return "video/mp4";
  const std::string& type = track.description.image_tiles().content_type();
  return type == "image/png" ? "image/png" : type == "image/webp" ? "image/webp" : "image/jpeg";
}

std::string_view GetUnitExtension(const PreviewTrack& track) {
  const std::string_view type = GetUnitContentType(track);
  return type == "image/jpeg" ? "jpg" : type.substr(type.find('/') + 1);
}

std::string FormatPreviewTags(const Presentation& presentation, std::string_view base_url) {
  std::string text;
  if (const auto& track = presentation.iframes) {
    const proto::IFrames& frames = track->description.iframes();
    text += fmt::format(
        "#EXT-X-I-FRAME-STREAM-INF:BANDWIDTH={},CODECS=\"{}\",RESOLUTION={}x{},VIDEO-RANGE=SDR,URI=\"{}{}playlist."
        "m3u8\"\n",
        GetPeakBitrate(*track), frames.codec(), frames.width(), frames.height(), base_url, track->GetDirectory());
  }
  if (const auto& track = presentation.tiles) {
    const proto::ImageTiles& tiles = track->description.image_tiles();
    const std::string_view extension = GetUnitExtension(*track);
    text +=
        fmt::format("#EXT-X-IMAGE-STREAM-INF:BANDWIDTH={},CODECS=\"{}\",RESOLUTION={}x{},URI=\"{}{}playlist.m3u8\"\n",
                    GetPeakBitrate(*track), extension == "jpg" ? "jpeg" : extension, tiles.width(), tiles.height(),
                    base_url, track->GetDirectory());
  }
  if (const auto& track = presentation.chapters) {
    text += fmt::format("#EXT-X-SESSION-DATA:DATA-ID=\"com.apple.hls.chapters\",URI=\"{}{}{}\"\n", base_url,
                        track->GetDirectory(), kChapterJsonFileName);
  }
  return text;
}

std::string FormatPreviewSets(const Presentation& presentation, std::string_view base_url) {
  return (presentation.iframes ? FormatTrickModeSet(presentation, base_url) : "") +
         (presentation.tiles ? FormatTileSet(*presentation.tiles, base_url) : "");
}

std::string WritePreviewPlaylist(const PreviewTrack& track) {
  const bool has_tiles = track.description.has_image_tiles();
  std::string text = fmt::format("#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-TARGETDURATION:{}\n#EXT-X-PLAYLIST-TYPE:VOD\n",
                                 std::chrono::ceil<std::chrono::seconds>(GetUnitInterval(track)).count());
  text += has_tiles ? "#EXT-X-IMAGES-ONLY\n"
                    : fmt::format("#EXT-X-I-FRAMES-ONLY\n#EXT-X-MAP:URI=\"{}\"\n", kIFrameHeaderFileName);
  const proto::ImageTiles& tiles = track.description.image_tiles();
  for (UnitIndex unit = 0; unit < track.timeline.unit_count(); ++unit) {
    text += fmt::format("#EXTINF:{:.6f},\n", ToSeconds(track.timeline.GetDuration(unit)));
    if (has_tiles) {
      text +=
          fmt::format("#EXT-X-TILES:RESOLUTION={}x{},LAYOUT={}x{},DURATION={:.6f}\n", tiles.width(), tiles.height(),
                      tiles.column_count(), tiles.row_count(), ToSeconds(GetUnitInterval(track) / GetGridSize(tiles)));
    }
    text += fmt::format("{}.{}\n", unit, GetUnitExtension(track));
  }
  return text + "#EXT-X-ENDLIST\n";
}

std::string WriteThumbnailCues(const PreviewTrack& tiles) {
  const proto::ImageTiles& layout = tiles.description.image_tiles();
  const int64_t grid_size = GetGridSize(layout);
  const auto get_time = [&](int64_t index) {
    return std::min(GetUnitInterval(tiles) * index / grid_size, tiles.timeline.duration());
  };
  proto::SubtitleTrack cues;
  for (int64_t index = 0; get_time(index) < tiles.timeline.duration(); ++index) {
    AddCue(get_time(index), get_time(index + 1),
           fmt::format("{}.{}#xywh={},{},{},{}", index / grid_size, GetUnitExtension(tiles),
                       index % layout.column_count() * layout.width(),
                       index % grid_size / layout.column_count() * layout.height(), layout.width(), layout.height()),
           cues);
  }
  return WriteWebVtt(cues);
}

std::string WriteChapterCues(const proto::ChapterList& list) {
  proto::SubtitleTrack cues;
  for (const proto::ChapterList::Chapter& chapter : list.chapters())
    AddCue(Duration(chapter.start_us()), Duration(chapter.end_us()), EscapeCueText(chapter.title()), cues);
  return WriteWebVtt(cues);
}

std::string WriteChapterJson(const proto::ChapterList& list) {
  nlohmann::json chapters = nlohmann::json::array();
  for (const proto::ChapterList::Chapter& chapter : list.chapters()) {
    chapters.push_back({{"chapter", chapters.size() + 1},
                        {"start-time", ToSeconds(Duration(chapter.start_us()))},
                        {"duration", ToSeconds(Duration(chapter.end_us() - chapter.start_us()))},
                        {"titles", nlohmann::json::array({{{"language", "und"}, {"title", chapter.title()}}})}});
  }
  return chapters.dump();
}

}  // namespace stripecast
