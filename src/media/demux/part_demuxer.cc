#include "media/demux/part_demuxer.h"

#include "media/demux/track_selection.h"
#include "media/mp4/movie.h"

namespace stripecast {
namespace {

int64_t ConvertToMicroseconds(int64_t time, AVRational time_base) {
  return std::clamp(av_rescale_q(time, time_base, {1, AV_TIME_BASE}), -kMaxTicks, kMaxTicks);
}

int64_t GetFrameDuration(const AVPacket& packet, const AVStream& stream) {
  const AVCodecParameters& codec = *stream.codecpar;
  if (const int count = IsAudioStream(stream) ? av_get_audio_frame_duration2(stream.codecpar, packet.size) : 0;
      count > 0) {
    return ConvertToMicroseconds(count, {1, codec.sample_rate});
  }
  if (packet.duration > 0) return ConvertToMicroseconds(packet.duration, stream.time_base);
  return stream.r_frame_rate.num > 0 ? ConvertToMicroseconds(1, av_inv_q(stream.r_frame_rate)) : 0;
}

// Clips that are joined in MPEG-PS or MPEG-TS keep their own clocks, which may be ahead.
Duration ChooseMaxGap(const InputPart& part, const Demuxer& demuxer) {
  if (demuxer.HasFormat("mpegts")) return GetMaxTsGap(part);
  return demuxer.HasFormat("mpeg") ? 10min : Duration(4 * kMaxTicks);
}

// libavformat reads no time for a Matroska block before time 0, and counts such audio frames up from 0. Returns their
// number for each stream index.
std::map<int, size_t> CountUntimedAudioFrames(const InputPart& part) {
  constexpr size_t kMaxPacketCount = 4096;
  const Result<InputFile> file = InputFile::Concatenate({&part.ranges, 1});
  const auto demuxer = file ? Demuxer::OpenHeader(*file, "fflags=nofillin+noparse") : ForwardError(file);
  if (!demuxer) return {};
  std::map<int, size_t> pending_counts;
  for (const AVStream* stream : (*demuxer)->streams()) {
    if (IsAudioStream(*stream)) pending_counts[stream->index] = 0;
  }
  std::map<int, size_t> counts;
  for (size_t count = 0; count < kMaxPacketCount && !pending_counts.empty(); ++count) {
    const Result<Packet> packet = (*demuxer)->ReadPacket();
    if (!packet || *packet == nullptr) break;
    const auto entry = pending_counts.find((*packet)->stream_index);
    if (entry == pending_counts.end()) continue;
    if ((*packet)->pts == AV_NOPTS_VALUE) {
      ++entry->second;
    } else {
      counts.insert(pending_counts.extract(entry));
    }
  }
  return counts;
}

}  // namespace

Duration GetMaxTsGap(const InputPart& part) { return std::max<Duration>(10s, part.duration); }

Result<std::unique_ptr<Demuxer>> OpenDemuxer(const InputPart& part) {
  const Result<InputFile> file = InputFile::Concatenate({&part.ranges, 1});
  return file ? Demuxer::Open(*file) : ForwardError(file);
}

PartDemuxer::PartDemuxer(InputPart part, std::unique_ptr<Demuxer> demuxer)
    : part_(std::move(part)),
      demuxer_(std::move(demuxer)),
      reader_(*demuxer_),
      joiner_(AV_TIME_BASE, ChooseMaxGap(part_, *demuxer_).count()) {
  if (demuxer_->HasFormat("matroska")) untimed_counts_ = CountUntimedAudioFrames(part_);
}

Result<PartDemuxer> PartDemuxer::Open(const InputPart& part) {
  Result<std::unique_ptr<Demuxer>> demuxer = OpenDemuxer(part);
  if (!demuxer) return ForwardError(demuxer);
  return PartDemuxer(part, std::move(*demuxer));
}

void PartDemuxer::SkipTo(Duration time) { av_seek_frame(&demuxer_->context(), -1, time.count(), AVSEEK_FLAG_BACKWARD); }

Result<Packet> PartDemuxer::ReadUnshiftedPacket() {
  frame_times_.reset();
  Result<Packet> result = reader_.ReadPacket();
  if (!result || *result == nullptr) return result;
  AVPacket& packet = **result;
  if (size_t& count = untimed_counts_[packet.stream_index]; count > 0) {
    --count;
    packet.pts = packet.dts = AV_NOPTS_VALUE;
  }
  const AVStream& stream = *demuxer_->streams()[packet.stream_index];
  const bool has_time =
      packet.dts != AV_NOPTS_VALUE || packet.pts != AV_NOPTS_VALUE || next_decode_times_.contains(stream.index);
  // The frames that an edit list hides overlap the others.
  if (!(IsVideoStream(stream) || IsAudioStream(stream)) || !has_time || (packet.flags & AV_PKT_FLAG_DISCARD) != 0)
    return result;
  FrameTimes times{.duration = GetFrameDuration(packet, stream)};
  if (packet.dts != AV_NOPTS_VALUE) {
    times.decode_time = ConvertToMicroseconds(packet.dts, stream.time_base);
  } else if (next_decode_times_.contains(stream.index)) {
    times.decode_time = next_decode_times_.at(stream.index);
  } else {
    times.decode_time = ConvertToMicroseconds(packet.pts, stream.time_base) -
                        stream.codecpar->video_delay * std::min<int64_t>(times.duration, AV_TIME_BASE);
  }
  times.presentation_time =
      packet.pts == AV_NOPTS_VALUE ? times.decode_time : ConvertToMicroseconds(packet.pts, stream.time_base);
  if (IsVideoStream(stream) && demuxer_->HasFormat("matroska,nut")) {
    // These formats have no decode times, and libavformat's first guesses can go back. Only a keyframe that precedes an
    // earlier frame shows a discontinuity.
    FrameTimes& latest = latest_times_.try_emplace(stream.index, times).first->second;
    if ((packet.flags & AV_PKT_FLAG_KEY) != 0 && times.presentation_time < latest.presentation_time) latest = times;
    latest.decode_time = times.decode_time = std::max(times.decode_time, latest.decode_time);
    latest.presentation_time = std::max(times.presentation_time, latest.presentation_time);
  }
  next_decode_times_[stream.index] = std::min(times.decode_time + times.duration, kMaxTicks);
  frame_times_ = times;
  sequence_ = joiner_.AddFrame(stream.index, times);
  return result;
}

Result<> PartDemuxer::FindOffsets() {
  Result<PartDemuxer> scanner = Open(part_);
  Result<Packet> packet = scanner ? scanner->ReadUnshiftedPacket() : ForwardError(scanner);
  while (packet && *packet != nullptr) packet = scanner->ReadUnshiftedPacket();
  if (!packet) return ForwardError(packet);
  offsets_ = scanner->joiner_.ComputeOffsets();
  return {};
}

Result<Packet> PartDemuxer::ReadPacket() {
  Result<Packet> packet = ReadUnshiftedPacket();
  if (!packet || *packet == nullptr || sequence_ == 0) return packet;
  if (const Result<> found = offsets_ ? Result<>() : FindOffsets(); !found) return ForwardError(found);
  if (sequence_ >= offsets_->size())
    return MakeError(ErrorCode::kInvalidArgument, "the file changed while it was read");
  const int64_t offset = (*offsets_)[sequence_];
  ShiftTimestamps(Duration(offset), demuxer_->streams()[(*packet)->stream_index]->time_base, **packet);
  if (frame_times_)
    frame_times_ = {frame_times_->decode_time + offset, frame_times_->presentation_time + offset,
                    frame_times_->duration};
  return packet;
}

}  // namespace stripecast
