#include "media/demux/part_reader.h"

#include <algorithm>

namespace stripecast {
namespace {

// Pairs each stream of `later` with one of `first` that has its type: preferably one with its language, roles and PID,
// and otherwise in their order.
std::map<int, const AVStream*> FindCounterparts(const Demuxer& first, const Demuxer& later) {
  const auto compute_distance = [](const AVStream& left, const AVStream& right) {
    const proto::TrackLabel left_label = GetTrackLabel(left);
    const proto::TrackLabel right_label = GetTrackLabel(right);
    if (left_label.language() != right_label.language()) return 3;
    return !std::ranges::equal(left_label.roles(), right_label.roles()) ? 2 : left.id != right.id ? 1 : 0;
  };
  std::map<int, const AVStream*> counterparts;
  std::vector<const AVStream*> candidates(first.streams().begin(), first.streams().end());
  for (int max_distance = 0; max_distance <= 3; ++max_distance) {
    for (const AVStream* stream : later.streams()) {
      const auto match = std::ranges::find_if(candidates, [&](const AVStream* other) {
        return other->codecpar->codec_type == stream->codecpar->codec_type &&
               compute_distance(*stream, *other) <= max_distance;
      });
      if (match != candidates.end() && counterparts.emplace(stream->index, *match).second) candidates.erase(match);
    }
  }
  return counterparts;
}

}  // namespace

PartReader::PartReader(TrackInput input, PartDemuxer first_part)
    : input_(std::move(input)), first_part_(std::move(first_part)) {
  SkipToWindow();
}

Result<PartReader> PartReader::Open(TrackInput input) {
  Result<PartDemuxer> part = PartDemuxer::Open(input.parts.front());
  if (!part) return ForwardError(part);
  return PartReader(std::move(input), std::move(*part));
}

void PartReader::SkipToWindow() {
  constexpr Duration kMaxReorderDelay = 500ms;
  const InputPart& part = input_.parts[part_index_];
  if (!part.window) return;
  const Duration time = part.window->start - part.time_offset - kMaxReorderDelay;
  if (time > GetCurrentPart().demuxer().GetStartTime()) GetCurrentPart().SkipTo(time);
}

Result<Packet> PartReader::ReadPacket() {
  while (true) {
    Result<Packet> packet = GetCurrentPart().ReadPacket();
    if (!packet) return packet;
    if (*packet != nullptr) {
      const Result<bool> is_used = later_part_ ? ConvertToFirstPart(**packet) : true;
      if (!is_used) return ForwardError(is_used);
      if (!*is_used) continue;
      ShiftTimestamps(input_.parts[part_index_].time_offset,
                      first_demuxer().streams()[(*packet)->stream_index]->time_base, **packet);
      if (ApplyWindow(**packet)) return packet;
    }
    if (const Result<> finished = FinishPart(); !finished) return ForwardError(finished);
    if (part_index_ + 1 == input_.parts.size()) return nullptr;
    if (const Result<> opened = OpenNextPart(); !opened) return ForwardError(opened);
  }
}

// A frame belongs to the window that has its middle, so that rounded bounds neither drop nor repeat one.
bool PartReader::ApplyWindow(AVPacket& packet) {
  constexpr Duration kMaxInterleaveDelay = 10s;
  constexpr Duration kMaxRoundingError = 20ms;
  const InputPart& part = input_.parts[part_index_];
  const std::optional<FrameTimes>& times = GetCurrentPart().frame_times();
  if (!times) return true;
  const Duration start_time = Duration(times->presentation_time) + part.time_offset;
  const Duration time = start_time + std::min(Duration(times->duration / 2), kMaxRoundingError);
  // A still picture that starts before the window is also shown in it.
  const bool is_before =
      part.window && start_time + Duration(times->duration) - (time - start_time) < part.window->start;
  if (is_before || (part.window && time >= part.window->end)) {
    packet.flags |= AV_PKT_FLAG_DISCARD;
    return Duration(times->decode_time) + part.time_offset - kMaxInterleaveDelay < part.window->end;
  }
  current_streams_.insert(packet.stream_index);
  return true;
}

Result<> PartReader::FinishPart() {
  if (part_index_ == 0) first_streams_ = current_streams_;
  if (current_streams_.empty() && input_.parts[part_index_].window)
    return MakeMismatchError("has no frame inside its period");
  for (const int index : first_streams_) {
    if (!current_streams_.contains(index))
      return MakeMismatchError("lacks " + DescribeStream(*first_demuxer().streams()[index]));
  }
  return {};
}

Result<> PartReader::OpenNextPart() {
  Result<PartDemuxer> part = PartDemuxer::Open(input_.parts[++part_index_]);
  if (!part) return ForwardError(part);
  later_part_ = std::move(*part);
  counterparts_ = FindCounterparts(first_demuxer(), later_part_->demuxer());
  configured_streams_.clear();
  current_streams_.clear();
  SkipToWindow();
  return {};
}

Result<bool> PartReader::ConvertToFirstPart(AVPacket& packet) {
  const AVStream& stream = *later_part_->demuxer().streams()[packet.stream_index];
  const AVCodecParameters& codec = *stream.codecpar;
  if (codec.codec_type == AVMEDIA_TYPE_DATA) return false;  // Such as the ID3 tags of an advertisement.
  const AVStream* counterpart = counterparts_.contains(stream.index) ? counterparts_.at(stream.index) : nullptr;
  if (counterpart == nullptr || counterpart->codecpar->codec_id != codec.codec_id ||
      later_part_->demuxer().context().iformat != first_demuxer().context().iformat) {
    return MakeMismatchError(fmt::format("adds {} or changes its codec or container", DescribeStream(stream)));
  }
  if (codec.codec_id != AV_CODEC_ID_AAC && codec.sample_rate > 0 &&
      (codec.sample_rate != counterpart->codecpar->sample_rate ||
       codec.ch_layout.nb_channels != counterpart->codecpar->ch_layout.nb_channels)) {
    return MakeMismatchError(fmt::format("changes the sample rate or the channels of {}", DescribeStream(stream)));
  }
  av_packet_rescale_ts(&packet, stream.time_base, counterpart->time_base);
  packet.stream_index = counterpart->index;
  if (configured_streams_.insert(stream.index).second && codec.extradata_size > 0) {
    std::copy_n(codec.extradata, codec.extradata_size,
                CheckAllocation(av_packet_new_side_data(&packet, AV_PKT_DATA_NEW_EXTRADATA, codec.extradata_size)));
  }
  return true;
}

std::unexpected<Error> PartReader::MakeMismatchError(std::string_view difference) const {
  return MakeError(ErrorCode::kInvalidArgument, "at {:.0f} s, {} {}; encode the parts alike",
                   ToSeconds(input_.parts[part_index_].start_time), input_.name, difference);
}

}  // namespace stripecast
