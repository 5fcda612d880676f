#include "media/mp4/fragment_slicer.h"

#include <algorithm>

#include "media/mp4/fragment_reader.h"
#include "media/mp4/fragment_writer.h"
#include "media/mp4/sample_entry.h"

namespace stripecast {
namespace {

constexpr uint32_t kSubsampleFlag = 2;
constexpr size_t kSubsampleSize = 6;

// Returns the sizes that a `saiz` box states. Samples after its last have none.
std::vector<size_t> ReadEntrySizes(ByteSpan payload, size_t sample_count) {
  ByteReader reader = SkipAuxiliaryType(payload);
  const size_t default_size = reader.ReadInteger(1);
  std::vector<size_t> sizes(std::min<size_t>(reader.ReadUint32(), sample_count), default_size);
  if (default_size == 0) std::ranges::generate(sizes, [&] { return reader.ReadInteger(1); });
  sizes.resize(sample_count);
  return sizes;
}

// For entries without a `saiz` box.
std::vector<size_t> MeasureEntries(ByteSpan entries, size_t sample_count, size_t vector_size, bool has_subsamples) {
  std::vector<size_t> sizes(sample_count, vector_size);
  if (!has_subsamples) return sizes;
  for (ByteReader reader(entries); size_t& size : sizes) {
    const size_t subsample_count = reader.SkipBytes(vector_size).ReadInteger(2);
    reader.SkipBytes(kSubsampleSize * subsample_count);
    size += 2 + kSubsampleSize * subsample_count;
  }
  return sizes;
}

// Writes the runs of the `sbgp` box `box` that are within the samples from `begin` to before `end`, if there are any.
void WriteSampleGroups(const Box& box, uint64_t begin, uint64_t end, BoxWriter& writer) {
  ByteReader reader(box.payload);
  const ByteSpan header = reader.ReadBytes(ByteReader(box.payload).ReadInteger(1) == 1 ? 12 : 8);
  std::vector<std::pair<uint64_t, uint32_t>> runs;
  uint64_t run_end = 0;
  for (uint32_t count = reader.ReadUint32(); count > 0 && run_end < end && !reader.has_failed(); --count) {
    const uint64_t run_begin = std::max(begin, run_end);
    run_end += reader.ReadUint32();
    const uint32_t description_index = reader.ReadUint32();
    if (run_end > run_begin) runs.emplace_back(std::min(run_end, end) - run_begin, description_index);
  }
  if (runs.empty()) return;
  writer.BeginBox("sbgp");
  writer.WriteBytes(header);
  writer.WriteInteger(runs.size(), 4);
  for (const auto& [sample_count, description_index] : runs) {
    writer.WriteInteger(sample_count, 4);
    writer.WriteInteger(description_index, 4);
  }
  writer.EndBox();
}

}  // namespace

Result<FragmentSlicer> FragmentSlicer::Create(const MovieTrack& track, const TrackFragment& fragment) {
  constexpr size_t kPiffIdSize = 16;
  FragmentSlicer slicer;
  slicer.has_subsamples_ = fragment.has_subsamples;
  std::vector<size_t> sizes(fragment.encryption_sizes.begin(), fragment.encryption_sizes.end());
  for (const ByteSpan bytes : fragment.encryption_data) slicer.entries_ += AsText(bytes);
  bool has_entries = !slicer.entries_.empty();
  for (const Box& box : fragment.auxiliary_boxes) {
    if (box.type == "sbgp" || box.type == "sgpd") slicer.group_boxes_.push_back(box);
    if (box.type == "saiz") sizes = ReadEntrySizes(box.payload, fragment.samples.size());
    if ((box.type != "senc" && !IsPiffEncryptionBox(box)) || std::exchange(has_entries, true)) continue;
    ByteReader reader(box.payload);
    const uint32_t flags = reader.SkipBytes(box.type == "senc" ? 0 : kPiffIdSize).ReadUint32();
    if ((flags & ~kSubsampleFlag) != 0) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "its sample encryption box has the unsupported version and flags {:#x}", flags);
    }
    slicer.has_subsamples_ = flags != 0;
    slicer.entries_ = AsText(reader.SkipBytes(4).remainder());
  }
  if (!has_entries) return slicer;
  if (sizes.empty()) {
    sizes = MeasureEntries(AsBytes(slicer.entries_), fragment.samples.size(), GetProtection(track).vector_size,
                           slicer.has_subsamples_);
  }
  slicer.entry_offsets_ = {0};
  for (const size_t size : sizes) slicer.entry_offsets_.push_back(slicer.entry_offsets_.back() + size);
  if (slicer.entry_offsets_.back() != slicer.entries_.size() || std::ranges::max(sizes) > UINT8_MAX) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "it has {} bytes of encryption parameters, but its {} samples need {}, and at most {} each",
                     slicer.entries_.size(), sizes.size(), slicer.entry_offsets_.back(), UINT8_MAX);
  }
  return slicer;
}

size_t FragmentSlicer::GetEntrySize(size_t sample) const {
  return entry_offsets_.empty() ? 0 : entry_offsets_[sample + 1] - entry_offsets_[sample];
}

std::string FragmentSlicer::WriteBoxes(size_t begin, size_t end) const {
  BoxWriter writer;
  for (const Box& box : group_boxes_) {
    box.type == "sbgp" ? WriteSampleGroups(box, begin, end, writer) : writer.WriteBytes(box.bytes);
  }
  if (entry_offsets_.empty()) return writer.bytes();
  const ByteSpan entries = AsBytes(entries_).first(entry_offsets_[end]).subspan(entry_offsets_[begin]);
  std::vector<uint8_t> sizes;
  for (size_t sample = begin; sample < end; ++sample) sizes.push_back(GetEntrySize(sample));
  if (!entries.empty()) WriteEncryptionSizes(sizes, writer);
  WriteEncryptionEntries(sizes.size(), has_subsamples_, {&entries, 1}, writer);
  return writer.bytes();
}

}  // namespace stripecast
