#include "media/codecs/avc_parameter_set.h"

#include "media/codecs/bit_reader.h"
#include "media/mp4/box.h"
#include "media/mpegts/elementary_stream.h"

// The syntax is in ITU-T H.264, 7.3.2.1.1 and E.1.1.
namespace stripecast {
namespace {

void SkipScalingList(int entry_count, BitReader& reader) {
  for (uint8_t scale = 8; entry_count > 0 && scale != 0; --entry_count) {
    const uint32_t code = reader.ReadGolomb();
    scale += code % 2 == 1 ? (code + 1) / 2 : -(code / 2);
  }
}

void SkipHighProfileFields(BitReader& reader) {
  const bool is_444 = reader.ReadGolomb() == 3;
  reader.ReadBits(is_444 ? 1 : 0);
  reader.SkipGolombs(2);  // The bit depths.
  reader.ReadFlag();
  if (!reader.ReadFlag()) return;
  for (int list = 0; list < (is_444 ? 12 : 8); ++list) {
    if (reader.ReadFlag()) SkipScalingList(list < 6 ? 16 : 64, reader);
  }
}

void SkipPictureFields(BitReader& reader) {
  reader.SkipGolombs(1);
  const uint32_t order_type = reader.ReadGolomb();
  if (order_type == 0) reader.SkipGolombs(1);
  if (order_type == 1) {
    reader.ReadFlag();
    reader.SkipGolombs(2);
    reader.SkipGolombs(reader.ReadGolomb() & 0xff);
  }
  reader.SkipGolombs(1);
  reader.ReadFlag();
  reader.SkipGolombs(2);  // The size.
  reader.ReadBits(reader.ReadFlag() ? 1 : 2);
  if (reader.ReadFlag()) reader.SkipGolombs(4);  // The cropping.
}

}  // namespace

proto::ColorDescription ReadAvcColor(ByteSpan configuration) {
  constexpr uint32_t kExplicitAspectRatio = 255;
  ByteReader record(configuration);
  const std::string payload = RemoveEmulationPrevention(record.ReadBytes(record.SkipBytes(6).ReadInteger(2)));
  BitReader reader(AsBytes(payload));
  const uint32_t profile = reader.ReadBits(32) >> 16 & 0xff;
  reader.SkipGolombs(1);
  if (profile != 66 && profile != 77 && profile != 88) SkipHighProfileFields(reader);
  SkipPictureFields(reader);
  proto::ColorDescription color;
  if (!reader.ReadFlag()) return color;
  if (reader.ReadFlag() && reader.ReadBits(8) == kExplicitAspectRatio) reader.ReadBits(32);
  if (reader.ReadFlag()) reader.ReadFlag();  // Overscan.
  if (!reader.ReadFlag()) return color;
  color.set_is_full_range((reader.ReadBits(4) & 1) != 0);
  if (!reader.ReadFlag()) return color;
  color.set_primaries(reader.ReadBits(8));
  color.set_transfer(reader.ReadBits(8));
  color.set_matrix(reader.ReadBits(8));
  return color;
}

}  // namespace stripecast
