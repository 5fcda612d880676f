#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>

#include "base/buffer.h"

// The forms that frames have in a transport stream, and their conversion to MP4 samples. Codecs have libavcodec's
// names.
namespace stripecast {

// By the frequency index of AAC; 0 for one that is reserved or escaped.
constexpr std::array<int, 16> kAacSampleRates = {96000, 88200, 64000, 48000, 44100, 32000, 24000,
                                                 22050, 16000, 12000, 11025, 8000,  7350};

// Returns whether `codec_name` consists of NAL units.
bool HasNalUnits(std::string_view codec_name);

// Returns whether `codec_name` is audio whose frames have a sync word and a constant duration.
bool IsSelfFramingAudio(std::string_view codec_name);

// Returns the bytes after the first start code.
ByteSpan SkipStartCode(ByteSpan bytes);

// Returns the bytes of a NAL unit without those that keep it from containing a start code.
std::string RemoveEmulationPrevention(ByteSpan bytes);

// Appends the Annex B `frame` to `output`, with a 4-byte length instead of each start code.
void AppendLengthPrefixedFrame(ByteSpan frame, std::string& output);

// Returns the parameter sets or sequence headers of `frame`, with their start codes. Returns no bytes if it has no
// sequence parameter set or sequence header.
std::string ExtractSequenceHeaders(std::string_view codec_name, ByteSpan frame);

// Returns `frame` without its ADTS header, if it has one.
ByteSpan RemoveAdtsHeader(ByteSpan frame);

// Returns the profile, sampling frequency and channel fields of the ADTS header of `frame`, if it has one.
std::optional<uint16_t> ReadAdtsFormat(ByteSpan frame);

// Both return a phrase for messages, such as "48000 Hz with 2 channels". A `channel_count` of 0 is unknown.
std::string DescribeAudioFormat(int sample_rate, int channel_count);
std::string DescribeAdtsFormat(uint16_t format);

// Returns whether a decoder can start with the video frame that begins with `frame_start`, or nullopt if more bytes are
// needed. For a codec other than H.264, HEVC and MPEG-1, 2 and 4, it returns `is_random_access`, the muxer's flag.
std::optional<bool> DetectKeyframe(std::string_view codec_name, ByteSpan frame_start, bool is_random_access);

}  // namespace stripecast
