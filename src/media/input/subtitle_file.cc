#include "media/input/subtitle_file.h"

#include <absl/strings/str_join.h>

#include "media/input/part_reader.h"
#include "media/input/subtitle_parsers.h"
#include "media/input/subtitle_reader.h"
#include "media/input/text_encoding.h"
#include "media/input/track_selection.h"
#include "media/input/webvtt_parser.h"
#include "media/mp4/movie.h"
#include "media/ts/ts_packet.h"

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

// Converts MPEG-TS times to times in the title.
class VideoClock {
 public:
  explicit VideoClock(const TrackInput& video) : video_(video) {}

  Result<Duration> ConvertTime(size_t part_index, Duration time) {
    const InputPart& part = video_.parts[std::min(part_index, video_.parts.size() - 1)];
    if (std::exchange(probed_part_, &part) != &part) {
      const auto demuxer = OpenDemuxer(part);
      if (!demuxer) return ForwardError(demuxer);
      first_ticks_ = ConvertDurationToTicks((*demuxer)->GetStartTime(), kTsTimescale);
    }
    const int64_t ticks = SubtractTimestamps(ConvertDurationToTicks(time, kTsTimescale), first_ticks_);
    return part.start_time + ConvertTicksToDuration(ticks, kTsTimescale);
  }

 private:
  const TrackInput& video_;
  const InputPart* probed_part_ = nullptr;
  int64_t first_ticks_ = 0;
};

class CueJoiner {
 public:
  explicit CueJoiner(CueList& list) : list_(list) {}

  void AddCues(const CueList& document, Duration offset) {
    list_.malformed_count += document.malformed_count;
    list_.drawing_count += document.drawing_count;
    list_.markup_count += document.markup_count;
    if (document.conversion.text_count > 0) list_.conversion = document.conversion;
    for (proto::SubtitleCue cue : document.track.cues()) {
      cue.set_start_us(cue.start_us() + offset.count());
      cue.set_end_us(cue.end_us() + offset.count());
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

Result<CueList> ReadSubtitleInput(const TrackInput& input, const TrackInput& video) {
  const Result<std::string> digest = HashSubtitleInput(input);
  if (!digest) return ForwardError(digest);
  CueList list{.name = "the subtitle file " + input.name};
  list.track.set_source_sha256(*digest);
  *list.track.mutable_label() = input.label;
  CueJoiner joiner(list);
  VideoClock clock(video);
  for (size_t part_index = 0; const InputPart& part : input.parts) {
    if (input.is_packaged) {
      list.empty_segment_count +=
          std::ranges::count(*part.ranges, 0U, [](const FileRange& range) { return MeasureRange(range).value_or(0); });
    }
    for (const SharedRanges& ranges : SplitDocuments(part)) {
      CueList document;
      const Result<InputFile> file = InputFile::Concatenate({&ranges, 1});
      const Result<std::optional<Duration>> origin =
          file ? ParseDocument(*file, input, video, document) : ForwardError(file);
      if (!origin) return ForwardError(origin);
      const Result<Duration> offset = *origin ? clock.ConvertTime(part_index, **origin) : part.time_offset;
      if (!offset) return ForwardError(offset);
      joiner.AddCues(document, *offset);
    }
    ++part_index;
  }
  return list;
}

}  // namespace stripecast
