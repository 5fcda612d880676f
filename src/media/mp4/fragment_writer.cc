#include "media/mp4/fragment_writer.h"

#include <algorithm>

namespace stripecast {
namespace {

// Returns the offset of the run's data offset field.
size_t WriteRun(const std::vector<Sample>& samples, BoxWriter& writer) {
  const auto has_sample = [&](auto predicate) { return std::ranges::any_of(samples, predicate); };
  const bool has_durations = has_sample([&](const Sample& sample) { return sample.duration != samples[0].duration; });
  const bool has_flags = has_sample([&](const Sample& sample) { return sample.flags != samples[0].flags; });
  const bool has_offsets = has_sample([](const Sample& sample) { return sample.composition_offset != 0; });
  const bool has_negative_offsets = has_sample([](const Sample& sample) { return sample.composition_offset < 0; });
  writer.BeginFullBox("trun", has_negative_offsets ? 1 : 0,
                      0x201 | (has_durations ? 0x100 : 0) | (has_flags ? 0x400 : 0) | (has_offsets ? 0x800 : 0));
  writer.WriteInteger(samples.size(), 4);
  const size_t data_offset_field = writer.size();
  writer.WriteInteger(0, 4);
  for (const Sample& sample : samples) {
    if (has_durations) writer.WriteInteger(sample.duration, 4);
    writer.WriteInteger(sample.size, 4);
    if (has_flags) writer.WriteInteger(sample.flags, 4);
    if (has_offsets) writer.WriteInteger(sample.composition_offset, 4);
  }
  writer.EndBox();
  return data_offset_field;
}

void WriteAuxiliaryBoxes(const TrackFragment& fragment, BoxWriter& writer) {
  constexpr size_t kPiffIdSize = 16;
  constexpr size_t kPiffOverrideSize = 20;
  std::optional<size_t> first_entry_offset;
  const bool has_sizes = std::ranges::count(fragment.auxiliary_boxes, "saiz", &Box::type) > 0;
  for (const Box& box : fragment.auxiliary_boxes) {
    writer.WriteBytes(box.bytes);
    const size_t payload_offset = writer.size() - box.payload.size();
    // Its entries are empty with a constant initialization vector and no subsamples, and then have no `saiz` box.
    if (box.type == "senc" && (has_sizes || box.payload.size() > 8)) first_entry_offset = payload_offset + 8;
    if (IsPiffEncryptionBox(box) && has_sizes && !first_entry_offset) {
      const bool has_overrides = (ByteReader(box.payload).SkipBytes(kPiffIdSize).ReadUint32() & 1) != 0;
      first_entry_offset = payload_offset + kPiffIdSize + 8 + (has_overrides ? kPiffOverrideSize : 0);
    }
  }
  if (!fragment.encryption_sizes.empty()) WriteEncryptionSizes(fragment.encryption_sizes, writer);
  if (!fragment.encryption_data.empty()) {
    first_entry_offset =
        WriteEncryptionEntries(fragment.samples.size(), fragment.has_subsamples, fragment.encryption_data, writer);
  }
  if (!first_entry_offset) return;
  writer.BeginFullBox("saio", 0, 0);
  writer.WriteInteger(1, 4);
  writer.WriteInteger(*first_entry_offset, 4);
  writer.EndBox();
}

size_t WriteTrackFragment(const TrackFragment& fragment, BoxWriter& writer) {
  writer.BeginBox("traf");
  writer.BeginFullBox("tfhd", 0, 0x2002a);  // Relative to `moof`; has a description index, a duration and flags.
  writer.WriteInteger(fragment.track_id, 4);
  writer.WriteInteger(fragment.description_index, 4);
  const Sample first_sample = fragment.samples.empty() ? Sample() : fragment.samples.front();
  writer.WriteInteger(first_sample.duration, 4);
  writer.WriteInteger(first_sample.flags, 4);
  writer.EndBox();
  writer.BeginFullBox("tfdt", 1, 0);
  writer.WriteInteger(*fragment.decode_time, 8);
  writer.EndBox();
  const size_t data_offset_field = WriteRun(fragment.samples, writer);
  WriteAuxiliaryBoxes(fragment, writer);
  writer.EndBox();
  return data_offset_field;
}

}  // namespace

void WriteEncryptionSizes(ByteSpan sizes, BoxWriter& writer) {
  writer.BeginFullBox("saiz", 0, 0);
  writer.WriteInteger(0, 1);  // No default size.
  writer.WriteInteger(sizes.size(), 4);
  writer.WriteBytes(sizes);
  writer.EndBox();
}

size_t WriteEncryptionEntries(size_t sample_count, bool has_subsamples, std::span<const ByteSpan> entries,
                              BoxWriter& writer) {
  writer.BeginFullBox("senc", 0, has_subsamples ? 2 : 0);
  writer.WriteInteger(sample_count, 4);
  const size_t first_entry_offset = writer.size();
  for (const ByteSpan bytes : entries) writer.WriteBytes(bytes);
  writer.EndBox();
  return first_entry_offset;
}

std::string WriteFragmentHeader(uint32_t sequence_number, std::span<const TrackFragment> fragments) {
  BoxWriter writer;
  writer.BeginBox("moof");
  writer.BeginFullBox("mfhd", 0, 0);
  writer.WriteInteger(sequence_number, 4);
  writer.EndBox();
  for (const TrackFragment& fragment : fragments) {
    for (const Box& box : fragment.movie_boxes) writer.WriteBytes(box.bytes);
  }
  std::vector<size_t> data_offset_fields;
  for (const TrackFragment& fragment : fragments) data_offset_fields.push_back(WriteTrackFragment(fragment, writer));
  writer.EndBox();

  size_t end_offset = writer.size() + 8;
  for (size_t index = 0; index < fragments.size(); ++index) {
    writer.OverwriteUint32(data_offset_fields[index], end_offset);
    for (const ByteSpan bytes : fragments[index].data) end_offset += bytes.size();
  }
  writer.WriteInteger(end_offset - writer.size(), 4);
  writer.WriteBytes(AsBytes("mdat"));
  return writer.bytes();
}

Buffer WriteMovieFragment(uint32_t sequence_number, std::span<const TrackFragment> fragments, ByteSpan prefix) {
  const std::string header = WriteFragmentHeader(sequence_number, fragments);
  std::vector<ByteSpan> parts = {prefix, AsBytes(header)};
  for (const TrackFragment& fragment : fragments) parts.insert(parts.end(), fragment.data.begin(), fragment.data.end());
  size_t size = 0;
  for (const ByteSpan part : parts) size += part.size();
  Buffer output = Buffer::Allocate(size);
  uint8_t* destination = output.mutable_span().data();
  for (const ByteSpan part : parts) destination = std::copy_n(part.data(), part.size(), destination);
  return output;
}

}  // namespace stripecast
