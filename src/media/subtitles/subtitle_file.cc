#include "media/subtitles/subtitle_file.h"

#include <absl/strings/str_join.h>

#include "media/demux/part_demuxer.h"
#include "media/demux/track_selection.h"
#include "media/mp4/movie.h"
#include "media/subtitles/subtitle_parsers.h"
#include "media/subtitles/subtitle_reader.h"
#include "media/subtitles/text_encoding.h"
#include "media/subtitles/webvtt_parser.h"

namespace stripecast {
namespace {

constexpr uint64_t kMaxSubtitleInputSize = 64 << 20;

// MicroDVD counts frames, and need not state their rate.
std::string FormatFrameRateOption(const TrackInput& video) {
  const Result<std::unique_ptr<Demuxer>> demuxer = OpenDemuxer(video.parts.front());
  for (AVStream* stream : demuxer ? (*demuxer)->streams() : std::span<AVStream*>()) {
    const AVRational rate = av_guess_frame_rate(&(*demuxer)->context(), stream, nullptr);
    if (IsVideoStream(*stream) && rate.num > 0) return fmt::format("subfps={}/{}", rate.num, rate.den);
  }
  return "";
}

// Returns the result of ParseWebVtt for that format, and otherwise nullopt.
Result<std::optional<Duration>> ParseDocument(const InputFile& file, const TrackInput& input, const TrackInput& video,
                                              CueList& list) {
  constexpr size_t kTextProbeSize = 64;
  const Result<Buffer> bytes = file.ReadRange(0, file.size());
  if (!bytes) return ForwardError(bytes);
  if (const Result<Movie> movie = Movie::Parse(bytes->span());
      movie && movie->tracks.size() == 1 && movie->tracks[0].sample_entry.type == "wvtt") {
    if (const Result<> parsed = ParseWebVttInMp4(bytes->span(), list); !parsed) return ForwardError(parsed);
    return std::nullopt;
  }
  std::string text = DecodeByteOrderMark(AsText(bytes->span()));
  const bool is_text = !text.substr(0, kTextProbeSize).contains('\0');
  if (is_text) {
    std::erase(text, '\0');
    std::vector<std::string> lines = SplitTextLines(text);
    list.conversion = ConvertLegacyTexts(lines, input.label.language());
    text = absl::StrJoin(lines, "\n");
    if (text.find("WEBVTT") == text.find_first_not_of(" \t\n")) return ParseWebVtt(text, list);
    if (ParseAss(text, list)) return std::nullopt;
    if (CueList subrip = list; text.contains("->") && ParseSubRip(text, subrip) && !subrip.track.cues().empty()) {
      list = std::move(subrip);
      return std::nullopt;
    }
  }
  Result<std::vector<CueList>> lists =
      is_text ? ReadSubtitleStreams(InputFile::FromBytes(text), FormatFrameRateOption(video))
              : ReadSubtitleStreams(file);
  if (lists && lists->size() == 1) {
    if (is_text) lists->front().conversion = list.conversion;
    list = std::move(lists->front());
    return std::nullopt;
  }
  if (is_text && ParseSubRip(text, list)) return std::nullopt;  // Each of its arrows is misspelled.
  return MakeError(ErrorCode::kInvalidArgument,
                   "it is not in a supported text subtitle format; convert it to SubRip or WebVTT");
}

// Returns the groups of ranges that are parsed together: MP4 segments with their header, and any other by itself.
std::vector<SharedRanges> SplitDocuments(const InputPart& part) {
  const Result<InputFile> first = InputFile::OpenRange(part.ranges->front());
  if (first && Movie::Parse(first->ReadRange(0, first->size()).value_or(Buffer()).span())) return {part.ranges};
  std::vector<SharedRanges> documents;
  for (const FileRange& range : *part.ranges) documents.push_back(ShareRanges({range}));
  return documents;
}

struct Document {
  CueList list;
  std::optional<Duration> origin;  // See ParseWebVtt.
};

// Returns the video timestamp of cue time 0 for HLS segments without an X-TIMESTAMP-MAP. By RFC 8216 3.5 that is 0.
// But FFmpeg delays only the video, by 1.4 s, and cues that were added to a finished package count from its start.
Duration GuessCueOrigin(std::span<const Document> documents, const InputPart& part, const InputPart& video_part,
                        const PartClock& clock) {
  constexpr Duration kFfmpegDelay = 1400ms;
  const Duration start_time = clock.source_time - (clock.audio_lead > 100ms ? clock.audio_lead : 0s);
  if (start_time > kFfmpegDelay - 50ms && start_time < kFfmpegDelay + 200ms) return kFfmpegDelay;
  const bool has_earlier_cue = std::ranges::any_of(documents, [&](const Document& document) {
    return std::ranges::any_of(document.list.track.cues(),
                               [&](const proto::SubtitleCue& cue) { return Duration(cue.end_us()) < start_time; });
  });
  const bool has_earlier_segments = part.duration > video_part.duration + start_time / 2;
  return has_earlier_cue && !has_earlier_segments ? start_time : Duration::zero();
}

class CueJoiner {
 public:
  explicit CueJoiner(CueList& list) : list_(list) {}

  // `window` is after the offset.
  void AddCues(const CueList& document, Duration offset, TimeWindow window) {
    list_.malformed_count += document.malformed_count;
    list_.drawing_count += document.drawing_count;
    list_.markup_count += document.markup_count;
    if (document.conversion.text_count > 0) list_.conversion = document.conversion;
    for (proto::SubtitleCue cue : document.track.cues()) {
      const Duration start_time = Duration(cue.start_us()) + offset;
      const Duration end_time = Duration(cue.end_us()) + offset;
      if (start_time >= window.end || (end_time <= window.start && start_time < window.start)) continue;
      cue.set_start_us(std::max(start_time, window.start).count());
      cue.set_end_us(std::min(end_time, window.end).count());
      proto::SubtitleCue*& last_cue = last_cues_[{cue.text(), cue.settings()}];
      if (last_cue != nullptr && cue.start_us() >= last_cue->start_us() && cue.start_us() <= last_cue->end_us()) {
        last_cue->set_end_us(std::max(last_cue->end_us(), cue.end_us()));
      } else {
        last_cue = list_.track.add_cues();
        *last_cue = std::move(cue);
      }
    }
  }

 private:
  CueList& list_;
  std::map<std::pair<std::string, std::string>, proto::SubtitleCue*> last_cues_;  // By text and settings.
};

}  // namespace

Result<InputFile> ConcatenateInputs(std::span<const TrackInput> inputs) {
  std::vector<SharedRanges> lists;
  for (const TrackInput& input : inputs) {
    for (const InputPart& part : input.parts) lists.push_back(part.ranges);
  }
  return InputFile::Concatenate(lists);
}

Result<std::string> HashSubtitleInput(const TrackInput& input) {
  const Result<InputFile> file = ConcatenateInputs({&input, 1});
  if (!file) return ForwardError(file);
  if (file->size() > kMaxSubtitleInputSize) {
    return MakeError(ErrorCode::kInvalidArgument, "it is larger than {} MiB", kMaxSubtitleInputSize >> 20);
  }
  return file->ComputeSha256();
}

Result<CueList> ReadSubtitleInput(const TrackInput& input, const PlacedInput& placed, Duration file_origin) {
  const TrackInput& video = placed.input.streams.front();
  const Result<std::string> digest = HashSubtitleInput(input);
  if (!digest) return ForwardError(digest);
  CueList list{.name = "the subtitle file " + input.name};
  list.track.set_source_sha256(*digest);
  *list.track.mutable_label() = input.label;
  CueJoiner joiner(list);
  for (size_t part_index = 0; const InputPart& part : input.parts) {
    if (input.is_packaged) {
      list.empty_segment_count +=
          std::ranges::count(*part.ranges, 0U, [](const FileRange& range) { return MeasureRange(range).value_or(0); });
    }
    std::vector<Document> documents;
    for (const SharedRanges& ranges : SplitDocuments(part)) {
      Document& document = documents.emplace_back();
      const Result<InputFile> file = InputFile::Concatenate({&ranges, 1});
      const auto origin = file ? ParseDocument(*file, input, video, document.list) : ForwardError(file);
      if (!origin) return ForwardError(origin);
      document.origin = *origin;
    }
    const size_t video_index = part.window ? 0 : FindAccompaniedPart(input, part_index, video);
    const PartClock& clock = placed.video_clocks[video_index];
    const Duration default_origin = GuessCueOrigin(documents, part, video.parts[video_index], clock);
    TimeWindow window{Duration::min(), Duration::max()};
    if (part.window)
      window = {part.window->start - placed.video_start_time, part.window->end - placed.video_start_time};
    for (const Document& document : documents) {
      const Duration difference = document.origin.value_or(default_origin) - clock.source_time;
      const Duration wraps = document.origin ? RoundToTsWraps(difference) : 0s;
      const Duration offset =
          (part.window ? part.time_offset : clock.title_time + difference - wraps) - placed.video_start_time;
      joiner.AddCues(document.list, input.is_packaged || document.origin ? offset : file_origin, window);
    }
    ++part_index;
  }
  return list;
}

}  // namespace stripecast
