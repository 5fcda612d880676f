#pragma once

#include "media/codecs/aac_transcoder.h"
#include "media/demux/media_input.h"

namespace stripecast {

// Returns a plan, by stream index, for each AAC stream of `input` whose first configuration does not describe all of
// its frames. `demuxer` has the first part. It reads all of `input` if its parts or its container commonly permit a
// change, or if a stream may be HE-AAC.
Result<std::map<int, AacPlan>> PlanAacStreams(const TrackInput& input, const Demuxer& demuxer);

// Converts the packets of an AAC stream to one format, for the remuxer.
class AacPacketConverter {
 public:
  // `stream` must outlive the converter. Without a plan, the track has the format of the first packet.
  AacPacketConverter(const AVStream& stream, std::optional<AacPlan> plan);

  // The results have no ADTS header.
  Result<std::vector<Packet>> ConvertPacket(Packet packet);
  std::vector<Packet> FinishStream();

  // The core's rate, if the header has another format than `stream`; otherwise 0.
  [[nodiscard]] int planned_sample_rate() const { return planned_sample_rate_; }
  [[nodiscard]] std::optional<std::string> DescribeChanges() const;

 private:
  [[nodiscard]] std::vector<Packet> CreatePackets(std::span<const AacTranscoder::Frame> frames) const;

  const AVStream& stream_;
  std::optional<AacPlan> plan_;
  int planned_sample_rate_;
  AacFormatTracker tracker_;
  std::optional<AacTranscoder> transcoder_;
};

}  // namespace stripecast
