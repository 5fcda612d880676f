#include "media/subtitles/subtitle_file.h"

#include <deque>

#include "media/demux/part_demuxer.h"
#include "media/demux/track_selection.h"
#include "media/mp4/movie.h"
#include "media/subtitles/subtitle_document.h"

namespace stripecast {
namespace {

constexpr uint64_t kMaxSubtitleInputSize = 64 << 20;

AVRational MeasureFrameRate(const TrackInput& video) {
  const Result<std::unique_ptr<Demuxer>> demuxer = OpenDemuxer(video.parts.front());
  for (AVStream* stream : demuxer ? (*demuxer)->streams() : std::span<AVStream*>()) {
    const AVRational rate = av_guess_frame_rate(&(*demuxer)->context(), stream, nullptr);
    if (IsVideoStream(*stream) && rate.num > 0) return rate;
  }
  return {};
}

// Returns the groups of ranges that are parsed together: MP4 segments with their header, and any other by itself.
std::vector<SharedRanges> SplitDocuments(const InputPart& part) {
  const Result<InputFile> first = InputFile::OpenRange(part.ranges->front());
  if (first && Movie::Parse(first->ReadRange(0, first->size()).value_or(Buffer()).span())) return {part.ranges};
  std::vector<SharedRanges> documents;
  for (const FileRange& range : *part.ranges) documents.push_back(ShareRanges({range}));
  return documents;
}

// Returns the video timestamp of cue time 0 for HLS segments without an X-TIMESTAMP-MAP. By RFC 8216 3.5 that is 0.
// But FFmpeg delays only the video, by 1.4 s, and cues that were added to a finished package count from its start.
Duration GuessCueOrigin(std::span<const SubtitleDocument> documents, const InputPart& part, const InputPart& video_part,
                        const PartClock& clock) {
  constexpr Duration kFfmpegDelay = 1400ms;
  const Duration start_time = clock.source_time - (clock.audio_lead > 100ms ? clock.audio_lead : 0s);
  if (start_time > kFfmpegDelay - 50ms && start_time < kFfmpegDelay + 200ms) return kFfmpegDelay;
  bool has_earlier_cue = false;
  for (const SubtitleDocument& document : documents) {
    for (const CueList& list : document.lists) {
      for (const proto::SubtitleCue& cue : list.track.cues()) has_earlier_cue |= Duration(cue.end_us()) < start_time;
    }
  }
  const bool has_earlier_segments = part.duration > video_part.duration + start_time / 2;
  return has_earlier_cue && !has_earlier_segments ? start_time : Duration::zero();
}

class CueJoiner {
 public:
  explicit CueJoiner(const proto::TrackLabel& label) { *list_.track.mutable_label() = label; }

  CueList TakeList() { return std::move(list_); }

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
  CueList list_;
  std::map<std::pair<std::string, std::string>, proto::SubtitleCue*> last_cues_;  // By text and settings.
};

// `lists` have the labels that their file states. The label of `input` overrides that of a single list.
void LabelLists(const TrackInput& input, std::span<CueList> lists) {
  bool is_default = input.label.is_default();
  for (CueList& list : lists) {
    const proto::TrackLabel own_label = std::exchange(*list.track.mutable_label(), input.label);
    proto::TrackLabel& label = *list.track.mutable_label();
    label.set_is_default(std::exchange(is_default, false));
    if (lists.size() > 1 || label.language().empty()) label.set_language(own_label.language());
    list.name = "the subtitle file " + input.name;
    if (lists.size() == 1) continue;
    if (!own_label.name().empty()) label.set_name(own_label.name());
    list.name += fmt::format(" ({})", own_label.name().empty() ? own_label.language() : own_label.name());
  }
}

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

Result<std::vector<CueList>> ReadAddedSubtitles(const TrackInput& input, double frame_rate) {
  constexpr int kMaxDenominator = 1001;
  const Result<std::string> digest = HashSubtitleInput(input);
  const Result<InputFile> file = digest ? ConcatenateInputs({&input, 1}) : ForwardError(digest);
  if (!file) return ForwardError(file);
  auto document = ParseSubtitleDocument(*file, input.label.language(), [&] {
    AVRational rate{};
    av_reduce(&rate.num, &rate.den, std::llround(frame_rate * kMaxDenominator), kMaxDenominator, INT_MAX);
    return rate;
  });
  if (!document) return ForwardError(document);
  for (CueList& list : document->lists) list.track.set_source_sha256(*digest);
  LabelLists(input, document->lists);
  return std::move(document->lists);
}

Result<std::vector<CueList>> ReadSubtitleInput(const TrackInput& input, const PlacedInput& placed,
                                               Duration file_origin) {
  const TrackInput& video = placed.input.streams.front();
  const Result<std::string> digest = HashSubtitleInput(input);
  if (!digest) return ForwardError(digest);
  std::deque<CueJoiner> joiners;  // The lists of a package's segments continue those at the same indexes.
  size_t empty_segment_count = 0;
  for (size_t part_index = 0; const InputPart& part : input.parts) {
    if (input.is_packaged) {
      empty_segment_count +=
          std::ranges::count(*part.ranges, 0U, [](const FileRange& range) { return MeasureRange(range).value_or(0); });
    }
    std::vector<SubtitleDocument> documents;
    for (const SharedRanges& ranges : SplitDocuments(part)) {
      const Result<InputFile> file = InputFile::Concatenate({&ranges, 1});
      if (!file) return ForwardError(file);
      auto document = ParseSubtitleDocument(*file, input.label.language(), [&] { return MeasureFrameRate(video); });
      if (!document) return ForwardError(document);
      documents.push_back(std::move(*document));
    }
    const size_t video_index = part.window ? 0 : FindAccompaniedPart(input, part_index, video);
    const PartClock& clock = placed.video_clocks[video_index];
    const Duration default_origin = GuessCueOrigin(documents, part, video.parts[video_index], clock);
    TimeWindow window{Duration::min(), Duration::max()};
    if (part.window)
      window = {part.window->start - placed.video_start_time, part.window->end - placed.video_start_time};
    for (const SubtitleDocument& document : documents) {
      const Duration difference = document.origin.value_or(default_origin) - clock.source_time;
      const Duration wraps = document.origin ? RoundToTsWraps(difference) : 0s;
      const Duration offset =
          (part.window ? part.time_offset : clock.title_time + difference - wraps) - placed.video_start_time;
      for (size_t index = 0; const CueList& list : document.lists) {
        if (index == joiners.size()) joiners.emplace_back(list.track.label());
        joiners[index++].AddCues(list, input.is_packaged || document.origin ? offset : file_origin, window);
      }
    }
    ++part_index;
  }
  std::vector<CueList> lists;
  std::ranges::transform(joiners, std::back_inserter(lists), &CueJoiner::TakeList);
  if (lists.empty()) lists.emplace_back();
  lists.front().empty_segment_count = empty_segment_count;
  for (CueList& list : lists) list.track.set_source_sha256(*digest);
  LabelLists(input, lists);
  return lists;
}

}  // namespace stripecast
