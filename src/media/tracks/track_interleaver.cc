#include "media/tracks/track_interleaver.h"

#include <algorithm>
#include <set>

#include "media/mp4/box.h"

namespace stripecast {
namespace {

// Overwrites the 4 bytes at `offset` in `field_box`, if it has them. That is a payload inside `box`, whose copy ends
// `writer`.
void OverwriteField(const Box& box, ByteSpan field_box, size_t offset, uint32_t value, BoxWriter& writer) {
  if (field_box.size() < 4 || offset > field_box.size() - 4) return;
  writer.OverwriteUint32(writer.size() - box.bytes.size() + (field_box.data() - box.bytes.data()) + offset, value);
}

// Calls `visit_box` with each box of `type` at `path` in each of `init_segments`, and with the new id of its track.
void VisitBoxes(std::span<const std::string> init_segments, std::initializer_list<std::string_view> path,
                std::string_view type, auto visit_box) {
  for (uint32_t track_id = 1; const std::string& init_segment : init_segments) {
    for (const Box& box : ParseBoxes(FindBox(AsBytes(init_segment), path))) {
      if (box.type == type) visit_box(box, track_id);
    }
    ++track_id;
  }
}

}  // namespace

std::string MergeInitSegments(std::span<const std::string> init_segments) {
  BoxWriter writer;
  VisitBoxes(init_segments.first(1), {}, "ftyp", [&](const Box& box, uint32_t) { writer.WriteBytes(box.bytes); });
  writer.BeginBox("moov");
  VisitBoxes(init_segments.first(1), {"moov"}, "mvhd", [&](const Box& box, uint32_t) {
    writer.WriteBytes(box.bytes);
    OverwriteField(box, box.payload, box.payload.size() - 4, init_segments.size() + 1, writer);  // The next track id.
  });
  VisitBoxes(init_segments, {"moov"}, "trak", [&](const Box& box, uint32_t track_id) {
    writer.WriteBytes(box.bytes);
    const ByteSpan header = FindBox(box.payload, {"tkhd"});
    OverwriteField(box, header, ByteReader(header).ReadInteger(1) == 1 ? 20 : 12, track_id, writer);
  });
  writer.BeginBox("mvex");
  VisitBoxes(init_segments, {"moov", "mvex"}, "trex", [&](const Box& box, uint32_t track_id) {
    writer.WriteBytes(box.bytes);
    OverwriteField(box, box.payload, 4, track_id, writer);
  });
  writer.EndBox();
  std::set<std::string_view> key_boxes;
  VisitBoxes(init_segments, {"moov"}, "pssh", [&](const Box& box, uint32_t) {
    if (key_boxes.insert(AsText(box.bytes)).second) writer.WriteBytes(box.bytes);
  });
  writer.EndBox();
  return writer.bytes();
}

std::vector<TrackUnit> OrderTrackUnits(std::span<const Timeline> timelines) {
  std::vector<TrackUnit> units;
  for (size_t track = 0; track < timelines.size(); ++track) {
    for (UnitIndex unit = 0; unit < timelines[track].unit_count(); ++unit) units.push_back({track, unit});
  }
  std::ranges::stable_sort(units, {}, [&](TrackUnit entry) { return timelines[entry.track].GetStartTime(entry.unit); });
  return units;
}

Result<std::vector<Buffer>> TrackInterleaver::ConvertUnit(size_t track, const Buffer& unit_data) {
  std::vector<Buffer> parts;
  size_t offset = 0;
  for (const Box& box : ParseBoxes(unit_data.span())) {
    if (box.type == "mdat") {
      parts.push_back(unit_data.Slice(offset, box.bytes.size()));
    } else if (box.type == "moof") {
      BoxWriter writer;
      writer.WriteBytes(box.bytes);
      OverwriteField(box, FindBox(box.payload, {"mfhd"}), 4, ++fragment_count_, writer);
      for (const Box& child : ParseBoxes(box.payload)) {
        if (child.type == "traf") OverwriteField(box, FindBox(child.payload, {"tfhd"}), 4, track + 1, writer);
      }
      parts.push_back(Buffer::CopyFrom(AsBytes(writer.bytes())));
    } else if (box.type != "free") {
      break;
    }
    offset += box.bytes.size();
  }
  if (offset == unit_data.size()) return parts;
  return MakeError(ErrorCode::kInvalidArgument,
                   "cannot interleave a unit of track {}: byte {} of {} starts no moof, mdat or free box", track,
                   offset, unit_data.size());
}

}  // namespace stripecast
