#include "media/mp4/offset_rebaser.h"

#include <algorithm>

#include "media/mp4/fragment_reader.h"

namespace stripecast {
namespace {

// Returns the `base_data_offset` fields of the payload of a `moof` box.
std::vector<ByteSpan> ListAbsoluteOffsets(ByteSpan moof) {
  std::vector<ByteSpan> fields;
  for (const Box& box : ParseBoxes(moof)) {
    ByteReader header(box.type == "traf" ? FindBox(box.payload, {"tfhd"}) : ByteSpan());
    if ((header.ReadUint32() & 1) == 0) continue;
    if (const ByteSpan field = header.SkipBytes(4).ReadBytes(8); !field.empty()) fields.push_back(field);
  }
  return fields;
}

}  // namespace

// A unit does not state its own offset, but the data of its first fragment starts the `mdat` box that follows.
std::optional<uint64_t> OffsetRebaser::FindSkippedSize(std::span<const Box> boxes, uint64_t offset) const {
  const Result<Movie> movie = Movie::Parse(AsBytes(header_));
  const auto fragments = movie ? ParseMovieFragment(*movie, boxes.front().payload, offset) : ForwardError(movie);
  const auto data = std::ranges::find(boxes, "mdat", &Box::type);
  if (!fragments || data == boxes.end()) return std::nullopt;
  std::optional<uint64_t> source_offset;
  for (const LocatedFragment& located : *fragments) {
    for (const ByteRange& range : located.ranges)
      source_offset = std::min(source_offset.value_or(UINT64_MAX), range.offset);
  }
  if (!source_offset) return std::nullopt;
  return *source_offset - (offset + (data->payload.data() - boxes.front().bytes.data()));
}

Buffer OffsetRebaser::RebaseUnit(const Buffer& unit) {
  const uint64_t unit_offset = std::exchange(output_size_, output_size_ + unit.size());
  const std::vector<Box> boxes = ParseBoxes(unit.span());
  std::optional<Buffer> copy;
  for (auto box = boxes.begin(); box != boxes.end(); ++box) {
    for (const ByteSpan field : ListAbsoluteOffsets(box->type == "moof" ? box->payload : ByteSpan())) {
      if (!skipped_size_)
        skipped_size_ = FindSkippedSize({box, boxes.end()}, unit_offset + (box->bytes.data() - unit.span().data()));
      if (!copy) copy = Buffer::CopyFrom(unit.span());
      BoxWriter writer;
      writer.WriteInteger(ByteReader(field).ReadInteger(8) - skipped_size_.value_or(0), 8);
      std::ranges::copy(AsBytes(writer.bytes()), copy->mutable_span().begin() + (field.data() - unit.span().data()));
    }
  }
  return copy.value_or(unit);
}

}  // namespace stripecast
