#include "media/codecs/aac_upmix.h"

#include <bit>

namespace stripecast {
namespace {

constexpr uint8_t kUpmixedAacConfiguration = 6;
constexpr uint16_t kConfigurationMask = 7 << 6;
enum Configuration : uint8_t { kCenter = 1, kFront = 2, kCenterAndFront = 3, kAllButLfe = 5 };

struct BitString {
  uint64_t value = 0;
  int size = 0;
};

// An individual_channel_stream with a global gain, a long window and no scale factor band.
constexpr BitString kSilentChannel = {0b01100100'0'00'0'000000'0'000, 22};
// It has three bands of the zero codebook, which fill whole bytes: later elements may depend on their byte alignment.
constexpr BitString kSilentCenterElement = {0b000'0000'01100100'0'00'0'000011'0'000000001'000000001'000000001'000, 56};
constexpr BitString kFrontPairHeader = {0b001'0000'0, 8};
constexpr BitString kSurroundPairHeader = {0b001'0001'0, 8};
constexpr BitString kLfeHeader = {0b011'0000, 7};
constexpr BitString kEndElement = {0b111, 3};

class BitAppender {
 public:
  explicit BitAppender(std::string& output) : output_(output) {}

  void AppendBits(std::initializer_list<BitString> strings) {
    for (const auto& [value, size] : strings) {
      for (int index = size - 1; index >= 0; --index, ++bit_count_) {
        if (bit_count_ % 8 == 0) output_.push_back(0);
        output_.back() = static_cast<char>(output_.back() | (value >> index & 1) << (7 - bit_count_ % 8));
      }
    }
  }

  // Appends the first `size` bits of `bytes`, which has more. Requires that the output ends with a whole byte.
  void AppendPrefix(ByteSpan bytes, size_t size) {
    output_ += AsText(bytes.first(size / 8));
    const int remainder = static_cast<int>(size % 8);
    AppendBits({{uint64_t{bytes[size / 8]} >> (8 - remainder), remainder}});
  }

 private:
  std::string& output_;
  int bit_count_ = 0;
};

int GetConfiguration(uint16_t format) { return (format & kConfigurationMask) >> 6; }

bool IsSubsetOfUpmix(uint16_t format) {
  const int configuration = GetConfiguration(format);
  return configuration >= kCenter && configuration <= kUpmixedAacConfiguration && configuration != 4;
}

}  // namespace

uint16_t GetUpmixedAacFormat(uint16_t format) { return (format & ~kConfigurationMask) | kUpmixedAacConfiguration << 6; }

bool CanUpmixAacFormats(uint16_t first, uint16_t second) {
  return ((first ^ second) & ~kConfigurationMask) == 0 && IsSubsetOfUpmix(first) && IsSubsetOfUpmix(second);
}

void AppendUpmixedAacFrame(ByteSpan frame, uint16_t format, std::string& output) {
  const int configuration = GetConfiguration(format);
  // Only zeros follow the end element.
  const size_t last_index = AsText(frame).find_last_not_of('\0');
  if (!IsSubsetOfUpmix(format) || configuration == kUpmixedAacConfiguration || last_index == std::string::npos ||
      last_index == 0) {
    output += AsText(frame);
    return;
  }
  BitAppender appender(output);
  if (configuration == kFront) appender.AppendBits({kSilentCenterElement});
  appender.AppendPrefix(frame, 8 * (last_index + 1) - std::countr_zero(frame[last_index]) - kEndElement.size);
  if (configuration == kCenter) appender.AppendBits({kFrontPairHeader, kSilentChannel, kSilentChannel});
  if (configuration != kAllButLfe) appender.AppendBits({kSurroundPairHeader, kSilentChannel, kSilentChannel});
  appender.AppendBits({kLfeHeader, kSilentChannel, kEndElement});
}

}  // namespace stripecast
