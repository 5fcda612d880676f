#include "media/timeline/common_timescale.h"

#include <algorithm>

namespace stripecast {

int64_t TimescaleChange::ConvertTicks(int64_t ticks) const {
  return (RescaleDown(ticks, 2 * int64_t{target}, source) + 1) >> 1;
}

void TimescaleChange::ConvertFragments(std::span<TrackFragment> fragments) const {
  if (source == target) return;
  for (TrackFragment& fragment : fragments) {
    int64_t source_time = *fragment.decode_time;
    int64_t time = ConvertTicks(source_time);
    fragment.decode_time = time;
    for (Sample& sample : fragment.samples) {
      const int64_t offset = ConvertTicks(source_time + sample.composition_offset) - time;
      source_time += sample.duration;
      const int64_t start_time = std::exchange(time, ConvertTicks(source_time));
      sample.composition_offset = static_cast<int32_t>(std::clamp<int64_t>(offset, INT32_MIN, INT32_MAX));
      sample.duration = static_cast<uint32_t>(std::min<int64_t>(time - start_time, UINT32_MAX));
    }
  }
}

std::string ReplaceTimescale(ByteSpan header, const MovieTrack& track, uint32_t timescale) {
  const std::vector<Box> boxes = ParseBoxes(track.media);
  const Box& box = *std::ranges::find(boxes, "mdhd", &Box::type);  // A parsed track has a timescale.
  const size_t field_size = box.payload[0] == 1 ? 8 : 4;
  ByteReader reader(box.payload);
  BoxWriter writer;
  writer.BeginBox("mdhd");
  writer.WriteBytes(reader.ReadBytes(4 + 2 * field_size));
  writer.WriteInteger(timescale, 4);
  writer.WriteInteger(0, field_size);  // The duration of an init segment.
  writer.WriteBytes(reader.SkipBytes(4 + field_size).remainder());
  writer.EndBox();
  return ReplaceBoxes(header, {{box.bytes.data(), writer.bytes()}});
}

}  // namespace stripecast
