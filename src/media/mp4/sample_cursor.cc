#include "media/mp4/sample_cursor.h"

#include "media/mp4/fragment_writer.h"

namespace stripecast {

Result<Buffer> FileFragment::CopySamples(size_t begin, size_t end, uint32_t track_id, int64_t decode_time,
                                         uint32_t sequence_number) const {
  const std::string boxes = slicer.WriteBoxes(begin, end);
  const std::span samples = std::span(fragment.samples).first(end).subspan(begin);
  // Each slice repeats the `pssh` boxes, because a player can start at any unit.
  TrackFragment slice{.track_id = track_id,
                      .description_index = fragment.description_index,
                      .decode_time = decode_time,
                      .samples = {samples.begin(), samples.end()},
                      .auxiliary_boxes = ParseBoxes(AsBytes(boxes)),
                      .movie_boxes = fragment.movie_boxes};
  std::vector<Buffer> runs;
  for (size_t index = begin; index < end;) {
    const uint64_t offset = sample_offsets[index];
    uint64_t size = 0;
    while (index < end && sample_offsets[index] == offset + size) size += fragment.samples[index++].size;
    Buffer& run = runs.emplace_back(Buffer::Allocate(size));
    if (const Result<> read = file.ReadInto(offset, run.mutable_span()); !read) return ForwardError(read);
    slice.data.push_back(run.span());
  }
  return WriteMovieFragment(sequence_number, {&slice, 1});
}

Result<std::optional<FileSample>> SampleCursor::ReadSample() {
  while (fragments_.empty()) {
    if (offset_ >= file_.size()) return std::nullopt;
    if (const Result<> read = ReadNextBox(); !read) return ForwardError(read);
  }
  const TrackFragment& fragment = fragments_.front()->fragment;
  if (next_index_ == 0) next_decode_time_ = fragment.decode_time.value_or(next_decode_time_);
  FileSample sample{fragments_.front(), next_index_++, next_decode_time_};
  next_decode_time_ = std::min(next_decode_time_ + sample.sample().duration, kMaxTicks);
  if (next_index_ == fragment.samples.size()) {
    fragments_.pop_front();
    next_index_ = 0;
  }
  return sample;
}

Result<> SampleCursor::ReadNextBox() {
  const Result<Buffer> header_bytes = file_.ReadRange(offset_, kMaxBoxHeaderSize);
  if (!header_bytes) return ForwardError(header_bytes);
  const BoxHeader header = ParseBoxHeader(header_bytes->span(), file_.size() - offset_);
  if (header.size < header.header_size || header.size > file_.size() - offset_)
    return MakeError(ErrorCode::kInvalidArgument, "the MP4 box at byte {} has changed during the ingest", offset_);
  const uint64_t box_offset = std::exchange(offset_, offset_ + header.size);
  if (header.type != "moof") return {};
  const Result<Buffer> moof = file_.ReadRange(box_offset, header.size);
  auto fragments = moof ? ParseMovieFragment(movie_, FindBox(moof->span(), {"moof"}), box_offset) : ForwardError(moof);
  if (!fragments) return ForwardError(fragments);
  for (LocatedFragment& located : *fragments) {
    if (located.fragment.track_id != track_.id) continue;
    if (const Result<> added = AddFragment(*moof, std::move(located)); !added) {
      return MakeError(added.error().code, "cannot divide the fragment of track {} at byte {}: {}", track_.id,
                       box_offset, added.error().message);
    }
  }
  return {};
}

Result<> SampleCursor::AddFragment(const Buffer& moof, LocatedFragment located) {
  TrackFragment& fragment = located.fragment;
  std::vector<Buffer> entries;
  for (const ByteRange& range : located.encryption_ranges) {
    const Result<Buffer> bytes = file_.ReadRange(range.offset, range.size);
    if (!bytes) return ForwardError(bytes);
    fragment.encryption_data.push_back(entries.emplace_back(*bytes).span());
  }
  Result<FragmentSlicer> slicer = FragmentSlicer::Create(track_, fragment);
  if (!slicer) return ForwardError(slicer);
  fragment.encryption_data.clear();
  std::vector<uint64_t> sample_offsets;
  ByteRange remainder;
  for (auto range = located.ranges.begin(); const Sample& sample : fragment.samples) {
    if (remainder.size == 0 && range != located.ranges.end()) remainder = *range++;
    sample_offsets.push_back(remainder.offset);
    remainder = {remainder.offset + sample.size, remainder.size - sample.size};
  }
  fragments_.push_back(
      std::make_shared<FileFragment>(file_, moof, std::move(fragment), std::move(*slicer), std::move(sample_offsets)));
  return {};
}

}  // namespace stripecast
