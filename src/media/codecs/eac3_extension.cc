#include "media/codecs/eac3_extension.h"

#include "media/codecs/bit_reader.h"
#include "media/mp4/sample_entry.h"

extern "C" {
#include <libavcodec/ac3_parser.h>
}

// The syntax is in ETSI TS 102 366, E.1.2.2 and F.6.
namespace stripecast {
namespace {

enum StreamType : uint8_t { kIndependent, kDependent, kConvertedFromAc3 };

struct FrameLayout {
  // Audio coding mode 0 is dual mono, which has several fields twice.
  [[nodiscard]] int CountPrograms() const { return coding_mode == 0 ? 2 : 1; }

  uint32_t stream_type = 0;
  bool has_reduced_rate = false;
  int block_count = 0;
  uint32_t coding_mode = 0;
  bool has_lfe = false;
};

// Skips `field_count` fields of `bit_count` bits, each of which follows a flag that says whether it is present.
void SkipOptionalFields(int field_count, int bit_count, BitReader& reader) {
  for (; field_count > 0; --field_count) reader.SkipBits(reader.ReadFlag() ? bit_count : 0);
}

void SkipMixingMetadata(const FrameLayout& layout, BitReader& reader) {
  if (layout.coding_mode > 2) reader.SkipBits((layout.coding_mode & 1) != 0 ? 8 : 2);
  if ((layout.coding_mode & 4) != 0) reader.SkipBits(6);
  SkipOptionalFields(layout.has_lfe ? 1 : 0, 5, reader);
  if (layout.stream_type != kIndependent) return;
  SkipOptionalFields(layout.CountPrograms() + 1, 6, reader);  // The scale factors.
  constexpr int kMixDataSizes[] = {0, 5, 12};
  const uint32_t mix_definition = reader.ReadBits(2);
  reader.SkipBits(mix_definition == 3 ? 8 * (reader.ReadBits(5) + 2) : kMixDataSizes[mix_definition]);
  if (layout.coding_mode < 2) SkipOptionalFields(layout.CountPrograms(), 14, reader);  // Panning.
  if (layout.block_count == 1) {
    SkipOptionalFields(1, 5, reader);
  } else if (reader.ReadFlag()) {
    SkipOptionalFields(layout.block_count, 5, reader);
  }
}

void SkipInformationalMetadata(const FrameLayout& layout, BitReader& reader) {
  reader.SkipBits(5 + (layout.coding_mode == 2 ? 4 : 0) + (layout.coding_mode >= 6 ? 2 : 0));
  SkipOptionalFields(layout.CountPrograms(), 8, reader);
  reader.SkipBits(layout.has_reduced_rate ? 0 : 1);
}

uint32_t ReadFrameObjectCount(ByteSpan frame) {
  constexpr int kBlockCounts[] = {1, 2, 3, 6};
  BitReader reader(frame.subspan(2));
  FrameLayout layout{.stream_type = reader.ReadBits(16) >> 14, .has_reduced_rate = reader.ReadBits(2) == 3};
  const uint32_t block_code = reader.ReadBits(2);
  layout.block_count = layout.has_reduced_rate ? 6 : kBlockCounts[block_code];
  layout.coding_mode = reader.ReadBits(3);
  layout.has_lfe = reader.ReadFlag();
  reader.SkipBits(5);  // The bitstream id.
  for (int program = 0; program < layout.CountPrograms(); ++program) {
    reader.SkipBits(5);  // Dialogue normalization, then compression.
    SkipOptionalFields(1, 8, reader);
  }
  if (layout.stream_type == kDependent) SkipOptionalFields(1, 16, reader);  // The channel map.
  if (reader.ReadFlag()) SkipMixingMetadata(layout, reader);
  if (reader.ReadFlag()) SkipInformationalMetadata(layout, reader);
  if (layout.stream_type == kIndependent && layout.block_count != 6) reader.SkipBits(1);
  if (layout.stream_type == kConvertedFromAc3 && (layout.block_count == 6 || reader.ReadFlag())) reader.SkipBits(6);
  // The additional bitstream information has at least two bytes, and the first ends with the flag for JOC.
  return reader.ReadFlag() && reader.ReadBits(6) >= 1 && (reader.ReadBits(8) & 1) != 0 ? reader.ReadBits(8) : 0;
}

// Returns a reader at the end of the substreams in the payload of a `dec3` box.
ByteReader SkipSubstreams(ByteSpan configuration) {
  ByteReader reader(configuration);
  for (uint64_t substream_count = (reader.ReadInteger(2) & 7) + 1; substream_count > 0; --substream_count) {
    const bool has_dependent_substreams = (reader.ReadInteger(3) & 0x1e) != 0;
    reader.SkipBytes(has_dependent_substreams ? 1 : 0);
  }
  return reader;
}

}  // namespace

uint32_t ReadAudioObjectCount(ByteSpan sample) {
  constexpr size_t kMinHeaderSize = 16;  // libavcodec reads beyond the header's last byte.
  constexpr uint8_t kMaxAc3BitstreamId = 10;
  uint8_t bitstream_id = 0;
  for (uint16_t size = 0; sample.size() >= kMinHeaderSize; sample = sample.subspan(size)) {
    if (av_ac3_parse_header(sample.data(), sample.size(), &bitstream_id, &size) < 0 || size > sample.size()) break;
    const uint32_t count = bitstream_id > kMaxAc3BitstreamId ? ReadFrameObjectCount(sample.first(size)) : 0;
    if (count > 0) return count;
  }
  return 0;
}

uint32_t GetAudioObjectCount(const MovieTrack& track) {
  ByteReader extension = SkipSubstreams(FindEntryBox(track, "dec3"));
  return (extension.ReadInteger(1) & 1) != 0 ? extension.ReadInteger(1) : 0;
}

std::string WriteEac3Configuration(const MovieTrack& track, uint32_t object_count) {
  const ByteSpan configuration = FindEntryBox(track, "dec3");
  BoxWriter writer;
  writer.WriteBytes(configuration.first(configuration.size() - SkipSubstreams(configuration).remainder().size()));
  writer.WriteInteger(1 << 8 | object_count, 2);
  return writer.bytes();
}

}  // namespace stripecast
