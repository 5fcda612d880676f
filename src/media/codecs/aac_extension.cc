#include "media/codecs/aac_extension.h"

#include "media/codecs/bit_reader.h"
#include "media/mp4/box.h"
#include "media/mpegts/elementary_stream.h"

namespace stripecast {
namespace {

constexpr uint32_t kLowComplexityType = 2;
constexpr uint32_t kSbrType = 5;
constexpr uint32_t kParametricStereoType = 29;
constexpr uint32_t kSbrSyncWord = 0x2b7;
constexpr uint32_t kParametricStereoSyncWord = 0x548;
// Subtracting this from a frequency index of 3 to 11 doubles the rate.
constexpr uint32_t kOctaveIndexCount = 3;

struct CoreFields {
  [[nodiscard]] bool IsExtendable() const {
    return type == kLowComplexityType && frequency_index >= kOctaveIndexCount && frequency_index <= 11 &&
           channel_configuration != 0 && flags == 0;
  }

  uint32_t type = 0;
  uint32_t frequency_index = 0;
  uint32_t channel_configuration = 0;
  uint32_t flags = 0;
};

// Returns fields that are not extendable unless they are all of `core`.
CoreFields ParseCore(ByteSpan core) {
  BitReader reader(core.size() == 2 ? core : ByteSpan());
  return {reader.ReadBits(5), reader.ReadBits(4), reader.ReadBits(4), reader.ReadBits(3)};
}

std::string WriteInteger(uint32_t value, size_t byte_count) {
  BoxWriter writer;
  writer.WriteInteger(value, byte_count);
  return writer.bytes();
}

}  // namespace

AacLayers SplitAacConfiguration(ByteSpan configuration) {
  BitReader reader(configuration);
  CoreFields core{reader.ReadBits(5), reader.ReadBits(4), reader.ReadBits(4)};
  AacLayers layers{std::string(AsText(configuration))};
  uint32_t output_frequency_index = 0;
  if (core.type == kSbrType || core.type == kParametricStereoType) {
    layers.extension = core.type == kSbrType ? AacExtension::kSbr : AacExtension::kParametricStereo;
    output_frequency_index = reader.ReadBits(4);
    core.type = reader.ReadBits(5);
    core.flags = reader.ReadBits(3);
  } else {
    core.flags = reader.ReadBits(3);
    if (!core.IsExtendable() || reader.ReadBits(11) != kSbrSyncWord || reader.ReadBits(5) != kSbrType ||
        !reader.ReadFlag()) {
      return layers;
    }
    output_frequency_index = reader.ReadBits(4);
    const bool has_parametric_stereo = reader.ReadBits(11) == kParametricStereoSyncWord && reader.ReadFlag();
    layers.extension = has_parametric_stereo ? AacExtension::kParametricStereo : AacExtension::kSbr;
  }
  if (core.IsExtendable() && output_frequency_index + kOctaveIndexCount == core.frequency_index)
    layers.core = WriteInteger(core.type << 11 | core.frequency_index << 7 | core.channel_configuration << 3, 2);
  return layers;
}

std::string AddAacExtension(ByteSpan core, AacExtension extension) {
  const CoreFields fields = ParseCore(core);
  if (extension == AacExtension::kNone || !fields.IsExtendable()) return std::string(AsText(core));
  const bool has_parametric_stereo = extension == AacExtension::kParametricStereo && fields.channel_configuration == 1;
  return WriteInteger((has_parametric_stereo ? kParametricStereoType : kSbrType) << 27 | fields.frequency_index << 23 |
                          fields.channel_configuration << 19 | (fields.frequency_index - kOctaveIndexCount) << 15 |
                          fields.type << 10,
                      4);
}

AacExtension InferAacExtension(ByteSpan core, int sample_rate, int channel_count) {
  const CoreFields fields = ParseCore(core);
  if (!fields.IsExtendable() || sample_rate != 2 * kAacSampleRates[fields.frequency_index]) return AacExtension::kNone;
  return fields.channel_configuration == 1 && channel_count == 2 ? AacExtension::kParametricStereo : AacExtension::kSbr;
}

}  // namespace stripecast
