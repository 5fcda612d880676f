#include "media/tracks/frame_damage.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "media/mp4/sample_entry.h"

namespace stripecast {
namespace {

constexpr std::array<uint8_t, 64> kZeros{};
// No valid frame of these codecs consists of zeros.
constexpr std::string_view kCompressedCodecs[] = {"aac",   "ac3",   "av1",        "eac3", "flac",   "h264", "hevc",
                                                  "mjpeg", "mpeg4", "mpeg2video", "opus", "prores", "vp8",  "vp9"};

ByteSpan RemoveTrailingZeros(ByteSpan bytes) { return bytes.first(AsText(bytes).find_last_not_of('\0') + 1); }

}  // namespace

FrameDamageDetector::FrameDamageDetector(const proto::MediaTrack& track, const MovieTrack& movie_track)
    : is_compressed_(std::ranges::count(kCompressedCodecs, track.codec_name()) > 0) {
  const bool is_hevc = track.codec_name() == "hevc";
  const ByteSpan configuration = FindEntryBox(movie_track, is_hevc ? "hvcC" : "avcC");
  if (!configuration.empty()) nal_length_size_ = GetNalLengthSize(configuration, is_hevc);
}

// Zeros may pad a NAL unit or a frame, but emulation prevention keeps them out of the inside of a NAL unit.
bool FrameDamageDetector::IsDamaged(ByteSpan frame) const {
  if (!is_compressed_ || frame.size() < kZeros.size()) return false;
  if (RemoveTrailingZeros(frame).empty()) return true;
  if (nal_length_size_ == 0) return false;
  for (ByteReader reader(frame); !reader.remainder().empty();) {
    if (reader.remainder().size() > kZeros.size() &&
        std::ranges::equal(reader.remainder().first(kZeros.size()), kZeros)) {
      return !RemoveTrailingZeros(reader.remainder()).empty();
    }
    const ByteSpan unit = RemoveTrailingZeros(reader.ReadBytes(reader.ReadInteger(nal_length_size_)));
    const void* zeros = unit.empty() ? nullptr : memmem(unit.data(), unit.size(), kZeros.data(), kZeros.size());
    if (zeros == nullptr) continue;
    // Some muxers leave the start code of a second NAL unit inside the first.
    const std::string_view rest = AsText(unit.subspan(static_cast<const uint8_t*>(zeros) - unit.data()));
    if (rest[rest.find_first_not_of('\0')] != 1) return true;
  }
  return false;
}

}  // namespace stripecast
