#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/buffer.h"

// The forms that frames have in a transport stream, and their conversion to MP4 samples. Codecs have libavcodec's
// names.
namespace stripecast {

// Returns whether `codec_name` consists of NAL units.
bool HasNalUnits(std::string_view codec_name);

// Returns whether `codec_name` is audio whose frames have a sync word and a constant duration.
bool IsSelfFramingAudio(std::string_view codec_name);

// Appends the Annex B `frame` to `output`, with a 4-byte length instead of each start code.
void AppendLengthPrefixedFrame(ByteSpan frame, std::string& output);

// Returns `frame` without its ADTS header, if it has one.
ByteSpan RemoveAdtsHeader(ByteSpan frame);

// Returns whether a decoder can start with the video frame that begins with `frame_start`, or nullopt if more bytes are
// needed. For a codec other than H.264, HEVC and MPEG-1, 2 and 4, it returns `is_random_access`, the muxer's flag.
std::optional<bool> DetectKeyframe(std::string_view codec_name, ByteSpan frame_start, bool is_random_access);

}  // namespace stripecast
