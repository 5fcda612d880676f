#include "client/viewer/track_joiner.h"

namespace stripecast {

TrackJoiner::TrackJoiner(const std::string& main_init_segment, const std::string& audio_init_segment) {
  std::vector<std::string> init_segments{main_init_segment};
  if (!audio_init_segment.empty()) init_segments.push_back(audio_init_segment);
  init_segment_ = MergeInitSegments(init_segments);
}

Result<Buffer> TrackJoiner::JoinUnit(const AssembledUnit& unit) {
  std::vector<Buffer> buffers;
  if (unit.index == 0) buffers.push_back(Buffer::CopyFrom(AsBytes(init_segment_)));
  const auto append_part = [&](size_t track, const Buffer& data) -> Result<> {
    const auto converted = interleaver_.ConvertUnit(track, data);
    if (!converted) return ForwardError(converted);
    buffers.insert(buffers.end(), converted->begin(), converted->end());
    return {};
  };
  Result<> result = append_part(0, unit.data);
  for (const auto& [audio_unit, data] : unit.audio_parts) {
    // After a change of replicas, the first unit repeats the audio that began before it.
    if (!result || audio_unit < next_audio_unit_) continue;
    next_audio_unit_ = audio_unit + 1;
    result = append_part(1, data);
  }
  if (!result) return ForwardError(result);
  return Buffer::Concatenate(buffers);
}

}  // namespace stripecast
