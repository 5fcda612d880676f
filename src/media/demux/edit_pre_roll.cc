#include "media/demux/edit_pre_roll.h"

#include "media/demux/cut_filter.h"

namespace stripecast {

Result<Packet> EditPreRollReader::ReadPacket() {
  if (packets_.empty()) {
    Result<Packet> packet = demuxer_->ReadPacket();
    if (!packet || *packet == nullptr || !demuxer_->HasFormat("mov")) return packet;
    StreamState& state = states_[(*packet)->stream_index];
    const bool is_discarded = ((*packet)->flags & AV_PKT_FLAG_DISCARD) != 0;
    const bool may_start_edit = is_discarded || state.was_discarded || (*packet)->pos <= state.last_offset;
    if (state.has_shown_frame && may_start_edit &&
        IsRecoveryPoint(*demuxer_->streams()[(*packet)->stream_index]->codecpar, **packet)) {
      if (const Result<> queued = QueuePreRoll(**packet, state.last_offset); !queued) return ForwardError(queued);
    }
    state = {(*packet)->pos, is_discarded, state.has_shown_frame || !is_discarded};
    packets_.push_back(std::move(*packet));
  }
  Packet packet = std::move(packets_.front());
  packets_.pop_front();
  return packet;
}

Result<> EditPreRollReader::QueuePreRoll(const AVPacket& keyframe, int64_t previous_offset) {
  if (!unedited_demuxer_) {
    auto opened = Demuxer::OpenHeader(demuxer_->file(), "ignore_editlist=1:fflags=nofillin+noparse");
    if (!opened) return ForwardError(opened);
    unedited_demuxer_ = std::move(*opened);
  }
  for (AVStream* other : unedited_demuxer_->streams())
    other->discard = other->index == keyframe.stream_index ? AVDISCARD_DEFAULT : AVDISCARD_ALL;
  AVStream* stream = unedited_demuxer_->streams()[keyframe.stream_index];
  const auto get_entry = [stream](int index) { return *avformat_index_get_entry(stream, index); };
  int end_index = avformat_index_get_entries_count(stream) - 1;
  while (end_index > 0 && get_entry(end_index).pos != keyframe.pos) --end_index;
  if (end_index <= 0 || get_entry(end_index - 1).pos == previous_offset) return {};
  int index = std::max(0, end_index - static_cast<int>(kSpliceRecoveryFrameCount));
  while (index > 0 && (get_entry(index).flags & AVINDEX_KEYFRAME) == 0) --index;
  const AVIndexEntry first = get_entry(index);
  const int64_t shift = av_sat_sub64(keyframe.dts, get_entry(end_index).timestamp);
  // A seek subtracts the reordering delay from its time, so it can end at an earlier keyframe.
  if (av_seek_frame(&unedited_demuxer_->context(), stream->index, first.timestamp, AVSEEK_FLAG_BACKWARD) < 0)
    av_seek_frame(&unedited_demuxer_->context(), stream->index, first.timestamp, 0);
  while (index < end_index) {
    Result<Packet> packet = unedited_demuxer_->ReadPacket();
    if (!packet || *packet == nullptr) return packet ? Result<>() : ForwardError(packet);
    if ((*packet)->pos != get_entry(index).pos) continue;
    const int64_t composition_offset = av_sat_sub64((*packet)->pts, (*packet)->dts);
    (*packet)->dts = av_sat_add64(get_entry(index).timestamp, shift);
    (*packet)->pts = av_sat_add64((*packet)->dts, composition_offset);
    (*packet)->flags |= AV_PKT_FLAG_DISCARD;
    packets_.push_back(std::move(*packet));
    ++index;
  }
  return {};
}

}  // namespace stripecast
