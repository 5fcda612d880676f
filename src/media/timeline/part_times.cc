#include "media/timeline/part_times.h"

#include <algorithm>

#include "media/demux/part_demuxer.h"
#include "media/demux/track_selection.h"
#include "media/mp4/mp4_index.h"
#include "media/mp4/sample_cursor.h"

namespace stripecast {
namespace {

// libavformat 5.1 fails to read encrypted fragments after a seek, or if it has seen a later fragment with fewer
// samples. So this reads their boxes. Returns nullopt for a clear part.
Result<std::optional<PartTimes>> MeasureEncryptedPart(const InputPart& part, bool needs_ends) {
  const Result<InputFile> file = InputFile::Concatenate({&part.ranges, 1});
  if (!file || !IsEncryptedMp4(*file)) return std::nullopt;
  const Result<Mp4Index> index = IndexMp4File(*file);
  if (!index) return ForwardError(index);
  if (index->cut_points.empty() || index->has_header_samples) return std::nullopt;
  const Result<Movie> movie = Movie::Parse(AsBytes(index->header));
  if (!movie) return ForwardError(movie);
  PartTimes times{.start_time = Duration::max()};
  for (size_t audio_count = 0; const MovieTrack& track : movie->tracks) {
    const size_t key = track.is_video() ? 0 : 2 * audio_count++ + 1;
    const auto convert = [&](int64_t ticks) { return ConvertTicksToDuration(ticks, track.timescale).count(); };
    SampleCursor cursor(*file, *movie, track);
    for (bool is_first = true; is_first || needs_ends; is_first = false) {
      const Result<std::optional<FileSample>> next = cursor.ReadSample();
      if (!next) return ForwardError(next);
      if (!*next) break;
      const Sample& sample = (*next)->sample();
      const int64_t ticks = (*next)->decode_time + track.edit_offset;
      const FrameTimes frame{convert(ticks), convert(ticks + sample.composition_offset), convert(sample.duration)};
      AddExtent(key, TrackExtent::ForFrame(frame), 0, times.extents);
      if (!is_first) continue;
      times.start_time = std::min(times.start_time, Duration(frame.presentation_time));
      if (track.is_video() && !times.video_start_time) times.video_start_time = Duration(frame.presentation_time);
    }
  }
  return times.extents.empty() ? std::nullopt : std::optional(times);
}

}  // namespace

Result<PartTimes> MeasurePart(const InputPart& part, bool needs_ends) {
  const Result<std::optional<PartTimes>> encrypted_times = MeasureEncryptedPart(part, needs_ends);
  if (!encrypted_times) return ForwardError(encrypted_times);
  if (*encrypted_times) return **encrypted_times;
  // Covers the frames that follow the first one but are presented before it.
  constexpr size_t kStartFrameCount = 17;
  Result<PartDemuxer> reader = PartDemuxer::Open(part);
  if (!reader) return ForwardError(reader);
  const Demuxer& demuxer = reader->demuxer();
  std::map<int, size_t> frame_counts;
  for (const AVStream* stream : demuxer.streams()) {
    if (IsVideoStream(*stream) || IsAudioStream(*stream)) frame_counts[stream->index] = 0;
  }
  PartTimes times{.start_time = Duration::max(), .is_transport_stream = demuxer.HasFormat("mpegts")};
  while (needs_ends ||
         std::ranges::any_of(frame_counts, [](const auto& entry) { return entry.second < kStartFrameCount; })) {
    const Result<Packet> packet = reader->ReadPacket();
    if (!packet) return ForwardError(packet);
    if (*packet == nullptr) break;
    if (!reader->frame_times()) continue;
    const AVStream& stream = *demuxer.streams()[(*packet)->stream_index];
    // Parts may list video and audio in different orders.
    const auto rank = std::ranges::count_if(demuxer.streams().first(stream.index), [&](const AVStream* other) {
      return other->codecpar->codec_type == stream.codecpar->codec_type;
    });
    AddExtent(2 * rank + (IsVideoStream(stream) ? 0 : 1), TrackExtent::ForFrame(*reader->frame_times()), 0,
              times.extents);
    if (++frame_counts[stream.index] > 1) continue;
    const Duration time(reader->frame_times()->presentation_time);
    times.start_time = std::min(times.start_time, time);
    if (IsVideoStream(stream) && rank == 0) times.video_start_time = time;
  }
  if (times.extents.empty()) return MakeError(ErrorCode::kInvalidArgument, "the file has no frames with timestamps");
  return times;
}

Result<bool> HasFrameAfter(const InputPart& part, Duration time) {
  const Result<std::optional<PartTimes>> encrypted_times = MeasureEncryptedPart(part, /*needs_ends=*/true);
  if (!encrypted_times) return ForwardError(encrypted_times);
  if (*encrypted_times) {
    return std::ranges::any_of((*encrypted_times)->extents,
                               [time](const auto& entry) { return Duration(entry.second.decode_end) > time; });
  }
  Result<PartDemuxer> reader = PartDemuxer::Open(part);
  if (!reader) return ForwardError(reader);
  reader->SkipTo(time);
  while (true) {
    const Result<Packet> packet = reader->ReadPacket();
    if (!packet) return ForwardError(packet);
    if (*packet == nullptr) return false;
    if (reader->frame_times() && Duration(reader->frame_times()->decode_time) > time) return true;
  }
}

}  // namespace stripecast
