#include "media/codecs/aac_packet_converter.h"

#include "media/codecs/aac_upmix.h"
#include "media/demux/part_reader.h"
#include "media/mp4/movie.h"
#include "media/mpegts/elementary_stream.h"

namespace stripecast {
namespace {

AacFormatTracker CreateTracker(const AVStream& stream) {
  return AacFormatTracker(ByteSpan(stream.codecpar->extradata, stream.codecpar->extradata_size));
}

bool MayBeHeAac(const AVStream* stream) {
  const AVCodecParameters& codec = *stream->codecpar;
  return codec.codec_id == AV_CODEC_ID_AAC &&
         (codec.sample_rate <= kMaxUsualCoreRate || codec.profile == FF_PROFILE_AAC_HE ||
          codec.profile == FF_PROFILE_AAC_HE_V2);
}

}  // namespace

Result<std::map<int, AacPlan>> PlanAacStreams(const TrackInput& input, const Demuxer& demuxer) {
  std::map<int, std::pair<AacFormatTracker, AacFormatCounter>> streams;
  for (const AVStream* stream : demuxer.streams()) {
    if (stream->codecpar->codec_id == AV_CODEC_ID_AAC) streams[stream->index].first = CreateTracker(*stream);
  }
  const bool may_change = input.parts.size() > 1 || demuxer.HasFormat("mpegts,mpeg,aac,flv,mov");
  if (streams.empty() || (!may_change && std::ranges::none_of(demuxer.streams(), MayBeHeAac))) return {};
  Result<PartReader> reader = PartReader::Open(input);
  if (!reader) return ForwardError(reader);
  if (input.parts.size() == 1 && demuxer.HasFormat("mov")) {  // Its index lets libavformat skip the other tracks.
    for (AVStream* stream : reader->first_demuxer().streams()) {
      if (!streams.contains(stream->index)) stream->discard = AVDISCARD_ALL;
    }
  }
  Result<Packet> packet = reader->ReadPacket();
  for (; packet && *packet != nullptr; packet = reader->ReadPacket()) {
    const auto stream = streams.find((*packet)->stream_index);
    if (stream == streams.end()) continue;
    auto& [tracker, counter] = stream->second;
    counter.AddFrame(ByteSpan((*packet)->data, (*packet)->size), tracker.AddPacket(**packet));
  }
  if (!packet) return ForwardError(packet);
  std::map<int, AacPlan> plans;
  for (const auto& [index, stream] : streams) {
    if (std::optional<AacPlan> plan = stream.second.ChoosePlan()) plans.emplace(index, std::move(*plan));
  }
  return plans;
}

AacPacketConverter::AacPacketConverter(const AVStream& stream, std::optional<AacPlan> plan)
    : stream_(stream),
      plan_(std::move(plan)),
      planned_sample_rate_(plan_ ? plan_->format.GetSampleRate() : 0),
      tracker_(CreateTracker(stream)) {}

Result<std::vector<Packet>> AacPacketConverter::ConvertPacket(Packet packet) {
  const AacFormat& format = tracker_.AddPacket(*packet);
  if (packet->size == 0) return {};
  if (!plan_) plan_ = AacPlan{format};
  const bool is_discarded = (packet->flags & AV_PKT_FLAG_DISCARD) != 0;
  // libavformat derives the times of the later frames of a PES packet from the first sample rate.
  if (planned_sample_rate_ > 0 && packet->pos < 0 && !is_discarded) packet->pts = packet->dts = AV_NOPTS_VALUE;
  const ByteSpan frame(packet->data, packet->size);
  if (plan_->IsLossless(format)) {
    std::vector<Packet> packets = FinishStream();
    if (plan_->is_upmixed) {
      std::string upmixed;
      AppendUpmixedAacFrame(RemoveAdtsHeader(frame), *format.GetCore().GetAdtsFormat(), upmixed);
      Packet copy = CopyToPacket(AsBytes(upmixed));
      CheckAllocation(av_packet_copy_props(copy.get(), packet.get()));
      packet = std::move(copy);
    } else {
      const auto header_size = static_cast<int>(frame.size() - RemoveAdtsHeader(frame).size());
      packet->data += header_size;
      packet->size -= header_size;
    }
    packets.push_back(std::move(packet));
    return packets;
  }
  if (is_discarded) return FinishStream();
  if (!plan_->format.IsEncodable()) {
    return MakeError(ErrorCode::kInvalidArgument, "{} changes its configuration near byte {}; encode it again",
                     DescribeStream(stream_), packet->pos);
  }
  if (!transcoder_) transcoder_.emplace(*plan_);
  std::optional<Duration> time;
  if (packet->pts != AV_NOPTS_VALUE)
    time = Duration(std::clamp(av_rescale_q(packet->pts, stream_.time_base, {1, AV_TIME_BASE}), -kMaxTicks, kMaxTicks));
  std::vector<AacTranscoder::Frame> frames;
  transcoder_->AddFrame(frame, format, time, frames);
  return CreatePackets(frames);
}

std::vector<Packet> AacPacketConverter::FinishStream() {
  std::vector<AacTranscoder::Frame> frames;
  if (transcoder_) transcoder_->FinishRun(frames);
  return CreatePackets(frames);
}

std::vector<Packet> AacPacketConverter::CreatePackets(std::span<const AacTranscoder::Frame> frames) const {
  std::vector<Packet> packets;
  for (const auto& [data, time] : frames) {
    AVPacket& packet = *packets.emplace_back(CopyToPacket(AsBytes(data)));
    if (time) packet.pts = packet.dts = av_rescale_q(time->count(), {1, AV_TIME_BASE}, stream_.time_base);
  }
  return packets;
}

std::optional<std::string> AacPacketConverter::DescribeChanges() const {
  return transcoder_ ? transcoder_->DescribeChanges(DescribeStream(stream_)) : std::nullopt;
}

}  // namespace stripecast
