#include "media/input/part_reader.h"

#include <algorithm>

namespace stripecast {
namespace {

// Returns the stream of `first` that has the type of stream `index` of `later`, and its rank among that type; or null.
const AVStream* FindCounterpart(const Demuxer& first, const Demuxer& later, int index) {
  const auto has_type = [&](const AVStream* stream) {
    return stream->codecpar->codec_type == later.streams()[index]->codecpar->codec_type;
  };
  auto rank = std::ranges::count_if(later.streams().first(index), has_type);
  for (const AVStream* stream : first.streams()) {
    if (has_type(stream) && rank-- == 0) return stream;
  }
  return nullptr;
}

}  // namespace

Result<std::unique_ptr<Demuxer>> OpenDemuxer(const InputPart& part) {
  const Result<InputFile> file = InputFile::Concatenate({&part.ranges, 1});
  return file ? Demuxer::Open(*file) : ForwardError(file);
}

Result<PartReader> PartReader::Open(TrackInput input) {
  Result<std::unique_ptr<Demuxer>> demuxer = OpenDemuxer(input.parts.front());
  if (!demuxer) return ForwardError(demuxer);
  PartReader reader;
  reader.time_offset_ = input.parts.front().time_offset;
  reader.input_ = std::move(input);
  reader.first_demuxer_ = std::move(*demuxer);
  return reader;
}

Result<Packet> PartReader::ReadPacket() {
  Result<Packet> packet = (later_demuxer_ ? later_demuxer_ : first_demuxer_)->ReadPacket();
  while (packet && *packet == nullptr && part_index_ + 1 < input_.parts.size()) {
    if (const Result<> opened = OpenNextPart(); !opened) return ForwardError(opened);
    packet = later_demuxer_->ReadPacket();
  }
  if (!packet || *packet == nullptr) return packet;
  if (const Result<> converted = later_demuxer_ ? ConvertToFirstPart(**packet) : Result<>(); !converted)
    return ForwardError(converted);
  ShiftTimestamps(time_offset_, first_demuxer_->streams()[(*packet)->stream_index]->time_base, **packet);
  return packet;
}

Result<> PartReader::OpenNextPart() {
  const InputPart& part = input_.parts[++part_index_];
  Result<std::unique_ptr<Demuxer>> demuxer = OpenDemuxer(part);
  if (!demuxer) return ForwardError(demuxer);
  later_demuxer_ = std::move(*demuxer);
  time_offset_ = first_demuxer_->GetStartTime() + input_.parts.front().time_offset + part.start_time -
                 input_.parts.front().start_time - later_demuxer_->GetStartTime();
  started_streams_.clear();
  return {};
}

Result<> PartReader::ConvertToFirstPart(AVPacket& packet) {
  const AVStream& stream = *later_demuxer_->streams()[packet.stream_index];
  const AVStream* counterpart = FindCounterpart(*first_demuxer_, *later_demuxer_, stream.index);
  if (counterpart == nullptr || counterpart->codecpar->codec_id != stream.codecpar->codec_id ||
      later_demuxer_->context().iformat != first_demuxer_->context().iformat) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "at {:.0f} s, {} adds {} or changes its codec or container; encode the parts alike",
                     ToSeconds(input_.parts[part_index_].start_time), input_.name, DescribeStream(stream));
  }
  av_packet_rescale_ts(&packet, stream.time_base, counterpart->time_base);
  packet.stream_index = counterpart->index;
  if (const int size = stream.codecpar->extradata_size; started_streams_.insert(stream.index).second && size > 0) {
    std::copy_n(stream.codecpar->extradata, size, av_packet_new_side_data(&packet, AV_PKT_DATA_NEW_EXTRADATA, size));
  }
  return {};
}

}  // namespace stripecast
