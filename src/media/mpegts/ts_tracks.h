#pragma once

#include "media/codecs/aac_format.h"
#include "media/demux/track_selection.h"
#include "media/mpegts/program_scanner.h"

namespace stripecast {

constexpr size_t kMaxStreamCount = 256;
constexpr size_t kMaxPidRangeCount = 10'000;

// Iterates over the packets of an MPEG-TS file.
class TsPacketReader {
 public:
  TsPacketReader(InputFile file, TsFraming framing)
      : file_(std::move(file)), stride_(framing.stride), end_offset_(framing.first_offset) {}

  [[nodiscard]] bool has_packet() const { return end_offset_ < file_.size(); }
  // Requires has_packet(). The result is valid until the next call.
  Result<TsPacket> ReadPacket();
  // Both describe the packet that was read last.
  [[nodiscard]] uint64_t offset() const { return end_offset_ - stride_; }
  [[nodiscard]] ByteSpan bytes() const { return chunk_remainder_.first(stride_); }

 private:
  InputFile file_;
  size_t stride_;
  uint64_t end_offset_;
  Buffer chunk_;
  ByteSpan chunk_remainder_;
};

struct TsTracks {
  // Changes the header and the tracks of the description to the formats of `plans`, which are by track index.
  Result<> DeclareAacPlans(const std::map<int, AacPlan>& plans);

  TrackSelection selection;
  ProgramScanner programs;
  size_t program_index = 0;
  std::vector<HeaderTrack> header_tracks;
  std::vector<std::shared_ptr<Demuxer>> demuxers;  // They own the streams of `header_tracks`.
};

// Reads all program maps of `file`, and selects the first video stream and the audio streams that its program has at
// any time. Fails if the video changes its codec.
Result<TsTracks> SelectTsTracks(const InputFile& file, TsFraming framing, SourceUse use);

}  // namespace stripecast
