#include "media/tracks/omitted_streams.h"

#include "media/demux/demuxer.h"
#include "media/subtitles/subtitle_reader.h"

namespace stripecast {
namespace {

constexpr size_t kProbedBytes = size_t{8} << 20;

std::vector<std::string> ListMp4Streams(const Demuxer& demuxer, const proto::MediaDescription& description) {
  // A description does not say from which streams its subtitles are, so only a surplus of text streams shows a loss.
  const bool has_all_subtitles = std::ranges::count_if(demuxer.streams(), [](const AVStream* stream) {
                                   return IsTextSubtitle(*stream);
                                 }) <= description.subtitles_size();
  std::vector<std::string> phrases;
  for (const AVStream* stream : demuxer.streams()) {
    const bool is_described = IsTextSubtitle(*stream)
                                  ? has_all_subtitles
                                  : std::ranges::count(description.tracks(), static_cast<uint32_t>(stream->id),
                                                       &proto::MediaTrack::track_id) > 0;
    if (!is_described) phrases.push_back(DescribeStream(*stream));
  }
  if (demuxer.context().nb_chapters > 0) phrases.emplace_back("the chapter list");
  return phrases;
}

}  // namespace

bool OmittedStreamScanner::NeedsUnits() const { return description_.ts_stride() != 0 || end_offset_ < kProbedBytes; }

void OmittedStreamScanner::AddUnit(ByteSpan unit) {
  if (file_start_.size() < kProbedBytes) file_start_ += AsText(unit);
  const uint64_t unit_offset = std::exchange(end_offset_, end_offset_ + unit.size());
  const size_t stride = description_.ts_stride();
  if (stride == 0) return;
  for (uint64_t offset = std::max<uint64_t>(unit_offset, description_.ts_first_offset());
       offset + stride <= end_offset_; offset += stride) {
    const std::optional<TsPacket> packet = ParseTsPacket(unit.subspan(offset - unit_offset, stride));
    if (packet && !packet->has_error) AddTsPacket(*packet, offset);
  }
}

// A stream is a PID that has PES packets or that a program map lists. The others carry tables or padding.
void OmittedStreamScanner::AddTsPacket(const TsPacket& packet, uint64_t offset) {
  programs_.AddPacket(packet, offset);
  if (!packet.starts_payload || omitted_offsets_.contains(packet.pid) || pid_map_.FindTrack(packet.pid, offset)) return;
  const auto has_pid = [&](const ElementaryStream& stream) {
    return stream.ranges.back().pid == packet.pid && offset < stream.ranges.back().end_offset;
  };
  if (ParsePesHeader(packet.payload) || std::ranges::any_of(programs_.streams(), has_pid))
    omitted_offsets_[packet.pid] = offset;
}

Result<std::vector<std::string>> OmittedStreamScanner::ListStreams() const {
  const Result<std::unique_ptr<Demuxer>> demuxer = Demuxer::Open(InputFile::FromBytes(file_start_));
  if (!demuxer) return ForwardError(demuxer);
  if (description_.ts_stride() == 0) return ListMp4Streams(**demuxer, description_);
  const std::span<AVStream*> streams = (*demuxer)->streams();
  std::vector<std::string> phrases;
  for (const auto& [pid, offset] : omitted_offsets_) {
    const auto probed = std::ranges::find(streams, static_cast<int>(pid), &AVStream::id);
    phrases.push_back(probed != streams.end() && offset < file_start_.size()
                          ? DescribeStream(**probed)
                          : fmt::format("the stream with PID {} from byte {} on", pid, offset));
  }
  return phrases;
}

}  // namespace stripecast
