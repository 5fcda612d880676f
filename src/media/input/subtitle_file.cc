#include "media/input/subtitle_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "media/input/part_reader.h"
#include "media/input/subtitle_reader.h"
#include "media/input/text_encoding.h"
#include "media/input/webvtt_parser.h"
#include "media/mp4/movie.h"
#include "media/ts/ts_packet.h"

namespace stripecast {
namespace {

constexpr uint64_t kMaxSubtitleInputSize = 64 << 20;

// libavformat takes a SubRip cue with a malformed time for text of the cue before it, or skips it.
size_t CountMalformedTimings(const std::string& text) {
  CueList list;
  for (const absl::string_view line : absl::StrSplit(text, '\n')) {
    if (line.size() > 2 && absl::ascii_isdigit(line[0]) && line[2] == ':') ParseWebVtt(std::string(line), list);
  }
  return list.malformed_count;
}

// Returns the result of ParseWebVtt for that format, and otherwise nullopt.
Result<std::optional<Duration>> ParseDocument(std::span<const FileRange> ranges, CueList& list) {
  const Result<InputFile> file = InputFile::Concatenate(ranges);
  const Result<Buffer> bytes = file ? file->ReadRange(0, file->size()) : ForwardError(file);
  if (!bytes) return ForwardError(bytes);
  const std::string text = DecodeByteOrderMark(AsText(bytes->span()));
  if (text.empty() || text.find("WEBVTT") == text.find_first_not_of(" \t\r\n")) return ParseWebVtt(text, list);
  if (const Result<Movie> movie = Movie::Parse(bytes->span());
      movie && movie->tracks.size() == 1 && movie->tracks[0].sample_entry.type == "wvtt") {
    if (const Result<> parsed = ParseWebVttInMp4(bytes->span(), list); !parsed) return ForwardError(parsed);
    return std::nullopt;
  }
  if (Result<std::vector<CueList>> lists = ReadSubtitleStreams(*file); lists && lists->size() == 1) {
    list = std::move(lists->front());
    list.malformed_count += CountMalformedTimings(text);
    return std::nullopt;
  }
  ParseWebVtt(text, list);  // Also SubRip that lacks the cue numbers by which libavformat recognizes it.
  if (!list.track.cues().empty()) return std::nullopt;
  return MakeError(ErrorCode::kInvalidArgument,
                   "it is not in a supported text subtitle format; convert it to SubRip or WebVTT");
}

// Returns the groups of ranges that are parsed together: MP4 segments with their header, and any other by itself.
std::vector<std::span<const FileRange>> SplitDocuments(const InputPart& part) {
  const Result<InputFile> first = InputFile::Concatenate(std::span(part.ranges).first(1));
  if (first && Movie::Parse(first->ReadRange(0, first->size()).value_or(Buffer()).span())) return {part.ranges};
  std::vector<std::span<const FileRange>> documents;
  for (const FileRange& range : part.ranges) documents.emplace_back(&range, 1);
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
  std::vector<FileRange> ranges;
  for (const TrackInput& input : inputs) {
    for (const InputPart& part : input.parts) ranges.insert(ranges.end(), part.ranges.begin(), part.ranges.end());
  }
  return InputFile::Concatenate(ranges);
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
    for (const std::span<const FileRange> ranges : SplitDocuments(part)) {
      CueList document;
      const Result<std::optional<Duration>> origin = ParseDocument(ranges, document);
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
