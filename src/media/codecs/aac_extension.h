#pragma once

#include <string>

#include "base/buffer.h"

// HE-AAC is an AAC-LC core at half the sample rate, whose frames also carry spectral band replication (SBR) and, in
// version 2, parametric stereo for a mono core. An ADTS header states only the core, and so may an AudioSpecificConfig
// (ISO/IEC 14496-3, 1.6.5). Browsers decode only what the configuration states.
namespace stripecast {

// A decoder for one of these also plays the frames of those before it.
enum class AacExtension : uint8_t { kNone, kSbr, kParametricStereo };

struct AacLayers {
  // The configuration without the extension. It is the whole configuration if AddAacExtension could not restore that,
  // as for SBR at the core's own rate.
  std::string core;
  AacExtension extension = AacExtension::kNone;
};

// Reads hierarchical and backward compatible signalling.
AacLayers SplitAacConfiguration(ByteSpan configuration);

// Returns a configuration with hierarchical signalling. Returns `core` unless that is AAC-LC with a standard layout and
// a rate that can be doubled.
std::string AddAacExtension(ByteSpan core, AacExtension extension);

// Returns the extension with which `core` decodes to `sample_rate` and `channel_count`.
AacExtension InferAacExtension(ByteSpan core, int sample_rate, int channel_count);

}  // namespace stripecast
