#include "media/validation/frame_damage.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "media/mp4/sample_entry.h"

namespace stripecast {
namespace {

constexpr size_t kMinZeroCount = 64;
// Entropy coding without emulation prevention can give a few zeros for a flat picture.
constexpr size_t kMinCodedZeroCount = 2048;
// No valid frame of these codecs consists of zeros.
constexpr std::string_view kCompressedCodecs[] = {"aac",   "ac3",   "av1",        "eac3", "flac",   "h264", "hevc",
                                                  "mjpeg", "mpeg4", "mpeg2video", "opus", "prores", "vp8",  "vp9"};

ByteSpan RemoveTrailingZeros(ByteSpan bytes) { return bytes.first(AsText(bytes).find_last_not_of('\0') + 1); }

// Returns whether `bytes` has `count` consecutive zeros that pad neither its end nor a start code.
bool HasInnerZeros(ByteSpan bytes, size_t count) {
  static constexpr std::array<uint8_t, kMinCodedZeroCount> kPattern{};
  for (bytes = RemoveTrailingZeros(bytes); bytes.size() > count;) {
    const void* zeros = memmem(bytes.data(), bytes.size(), kPattern.data(), count);
    if (zeros == nullptr) return false;
    bytes = bytes.subspan(static_cast<const uint8_t*>(zeros) - bytes.data());
    bytes = bytes.subspan(AsText(bytes).find_first_not_of('\0'));
    if (bytes.front() != 1) return true;
  }
  return false;
}

}  // namespace

FrameDamageDetector::FrameDamageDetector(const proto::MediaTrack& track, const MovieTrack& movie_track)
    : is_compressed_(std::ranges::count(kCompressedCodecs, track.codec_name()) > 0),
      is_inter_coded_(movie_track.is_video() && track.codec_name() != "mjpeg" && track.codec_name() != "prores") {
  const bool is_hevc = track.codec_name() == "hevc";
  const ByteSpan configuration = FindEntryBox(movie_track, is_hevc ? "hvcC" : "avcC");
  if (!configuration.empty()) nal_length_size_ = GetNalLengthSize(configuration, is_hevc);
}

// Zeros may pad a NAL unit or a frame, but emulation prevention keeps them out of the inside of a NAL unit.
bool FrameDamageDetector::IsDamaged(ByteSpan frame) const {
  if (!is_compressed_ || frame.size() < kMinZeroCount) return false;
  if (RemoveTrailingZeros(frame).empty()) return true;
  if (nal_length_size_ == 0) return is_inter_coded_ && HasInnerZeros(frame, kMinCodedZeroCount);
  for (ByteReader reader(frame); !reader.remainder().empty();) {
    const ByteSpan rest = reader.remainder();
    if (rest.size() > kMinZeroCount && RemoveTrailingZeros(rest.first(kMinZeroCount)).empty())
      return !RemoveTrailingZeros(rest).empty();
    if (HasInnerZeros(reader.ReadBytes(reader.ReadInteger(nal_length_size_)), kMinZeroCount)) return true;
  }
  return false;
}

}  // namespace stripecast
