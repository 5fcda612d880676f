#include "media/timeline/part_times.h"

#include <algorithm>

#include "media/demux/part_demuxer.h"
#include "media/demux/track_selection.h"

namespace stripecast {

Result<PartTimes> MeasurePart(const InputPart& part, bool needs_ends) {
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
