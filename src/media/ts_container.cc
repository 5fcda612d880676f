#include "media/ts_container.h"

#include <map>

#include "media/input/last_frame_check.h"
#include "media/mp4/movie.h"
#include "media/tracks/pid_map.h"
#include "media/ts/elementary_stream.h"
#include "media/ts/timestamp_mapper.h"
#include "media/ts_tracks.h"

namespace stripecast {
namespace {

constexpr uint32_t kPatPid = 0;
constexpr uint32_t kMaxTablePid = 0x1f;
// A frame whose first slice is further from its start is not considered a keyframe.
constexpr size_t kMaxFrameHeaderSize = 8 << 10;

class TsContainer : public Container {
 public:
  TsContainer(InputFile file, TsTracks tracks, TsFraming framing)
      : file_(std::move(file)),
        selection_(std::move(tracks.selection)),
        programs_(std::move(tracks.programs)),
        reader_(file_, framing),
        tables_{{kPatPid, {}}, {programs_.GetFirstPmtPid(tracks.program_index), {}}} {
    selection_.description.set_ts_stride(framing.stride);
    selection_.description.set_ts_first_offset(framing.first_offset);
  }

  const proto::MediaDescription& GetDescription() const override { return selection_.description; }
  uint64_t GetEndOffset() const override { return file_.size(); }

  Result<std::optional<CutPoint>> ReadCutPoint() override {
    while (reader_.has_packet()) {
      const Result<TsPacket> packet = reader_.ReadPacket();
      if (!packet) return ForwardError(packet);
      if (packet->is_scrambled && pid_map_.FindTrack(packet->pid, reader_.offset())) return MakeEncryptionError();
      if (const std::optional<CutPoint> point = ScanPacket(*packet)) return point;
    }
    if (const Result<> checked = CheckFileEnd(); !checked) return ForwardError(checked);
    return std::nullopt;
  }

  Result<Buffer> ReadUnitData(const PlannedUnit& unit) override {
    return file_.ReadRange(unit.begin_offset, unit.end_offset - unit.begin_offset);
  }

  Result<Summary> FinishReading() override {
    Summary summary{{.warnings = selection_.warnings}};
    for (const auto& [pid, table] : tables_) summary.source.init_segment += table.packets;
    return summary;
  }

 private:
  // The first occurrence of a table.
  struct Table {
    std::string packets;
    size_t occurrence_count = 0;
  };

  [[nodiscard]] Result<> CheckFileEnd() const {
    for (const auto& [track, missing_size] : missing_pes_sizes_) {
      if (missing_size == 0) continue;
      return MakeError(ErrorCode::kInvalidArgument, "the file is truncated: the last frame of track {} lacks {} bytes",
                       track + 1, missing_size);
    }
    return is_video_packet_full_ ? CheckLastFrames(file_) : Result<>();
  }

  std::optional<CutPoint> ScanPacket(const TsPacket& packet) {
    const std::optional<uint32_t> track = pid_map_.FindTrack(packet.pid, reader_.offset());
    if (const auto table = tables_.find(packet.pid); !track && table != tables_.end()) {
      if (packet.starts_payload) ++table->second.occurrence_count;
      if (table->second.occurrence_count == 1) table->second.packets += AsText(reader_.bytes());
    }
    if (!track && (packet.pid <= kMaxTablePid || programs_.IsTablePid(packet.pid))) return std::nullopt;
    const uint64_t cut_offset = std::exchange(tables_offset_, reader_.offset() + reader_.bytes().size());
    if (!track) return std::nullopt;
    size_t& missing_size = missing_pes_sizes_[*track];

    std::optional<CutPoint> point;
    if (const auto header = packet.starts_payload ? ParsePesHeader(packet.payload) : std::nullopt) {
      missing_size = header->packet_size;
      if (header->dts) {
        point = {cut_offset, CutPoint::Kind::kAudio,
                 ConvertTicksToDuration(mapper_.MapTimestamp(*track, *header->dts), kTsTimescale)};
      }
    }
    missing_size -= std::min(missing_size, packet.payload.size());
    if (*track == 0) return ScanVideoPacket(packet, point);
    return video_point_ ? std::nullopt : point;
  }

  // Holds the cut point of a frame until its packets show whether it is a keyframe.
  std::optional<CutPoint> ScanVideoPacket(const TsPacket& packet, const std::optional<CutPoint>& new_point) {
    if (!packet.payload.empty()) is_video_packet_full_ = packet.payload.size() >= kMinUnpaddedPayloadSize;
    if (new_point) {
      video_point_ = new_point;
      video_point_->duration = ConvertTicksToDuration(mapper_.GetLastStep(0), kTsTimescale);
      is_random_access_ = packet.is_random_access;
      frame_header_ = AsText(packet.payload.subspan(ParsePesHeader(packet.payload)->header_size));
    } else if (video_point_) {
      frame_header_ += AsText(packet.payload);
    } else {
      return std::nullopt;
    }
    const std::optional<bool> is_keyframe =
        DetectKeyframe(GetDescription().tracks(0).codec_name(), AsBytes(frame_header_), is_random_access_);
    if (!is_keyframe && frame_header_.size() < kMaxFrameHeaderSize) return std::nullopt;
    video_point_->kind = CutPoint::GetVideoKind(is_keyframe.value_or(false));
    return std::exchange(video_point_, std::nullopt);
  }

  InputFile file_;
  TrackSelection selection_;
  PidMap pid_map_{selection_.description};
  ProgramScanner programs_;
  TsPacketReader reader_;
  std::map<uint32_t, Table> tables_;
  std::map<uint32_t, size_t> missing_pes_sizes_;  // By track index.
  TimestampMapper mapper_;

  uint64_t tables_offset_ = 0;  // Of the tables just before the current packet, or of that packet.

  std::optional<CutPoint> video_point_;
  bool is_random_access_ = false;
  std::string frame_header_;
  bool is_video_packet_full_ = false;
};

}  // namespace

Result<std::unique_ptr<Container>> OpenTsContainer(const InputFile& file) {
  const Result<Buffer> file_start = file.ReadRange(0, kFramingProbeSize);
  if (!file_start) return ForwardError(file_start);
  const std::optional<TsFraming> framing = DetectTsFraming(file_start->span());
  if (!framing) {
    return MakeError(ErrorCode::kInvalidArgument, "the file is corrupt: its first {} bytes have no MPEG-TS packets",
                     file_start->size());
  }
  if (const uint64_t partial_size = (file.size() - framing->first_offset) % framing->stride; partial_size != 0) {
    return MakeTruncationError(file, "last MPEG-TS packet", file.size() - partial_size + framing->stride);
  }
  Result<TsTracks> tracks = SelectTsTracks(file, *framing);
  if (!tracks) return ForwardError(tracks);
  return std::make_unique<TsContainer>(file, std::move(*tracks), *framing);
}

}  // namespace stripecast
