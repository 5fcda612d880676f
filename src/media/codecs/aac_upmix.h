#pragma once

#include <cstdint>
#include <string>

#include "base/buffer.h"

// Players fix the channel layout of an MP4 track at its start, while AAC in a broadcast changes its layout between
// programs. An AAC frame is a list of independently coded channel elements (ISO/IEC 14496-3, table 4.3), so silent
// elements turn a smaller layout into 5.1 without decoding it. Formats are those of ReadAdtsFormat.
namespace stripecast {

// Returns `format` with the channels of 5.1.
uint16_t GetUpmixedAacFormat(uint16_t format);

// Returns whether both formats have one profile and sampling frequency, and only channels that 5.1 has.
bool CanUpmixAacFormats(uint16_t first, uint16_t second);

// Appends `frame`, which has no ADTS header, to `output` as 5.1. It stays unchanged if its `format` has other channels.
void AppendUpmixedAacFrame(ByteSpan frame, uint16_t format, std::string& output);

}  // namespace stripecast
