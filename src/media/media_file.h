#pragma once

#include <filesystem>
#include <memory>

#include "layout/unit_source.h"

namespace stripecast {

// Opens the video file at `path` as a sequence of units: whole GOPs of about 2 s, or parts of a GOP over 3 s.
//
// MPEG-TS, and fragmented MP4 with fragments of up to 3 s, are split without changing a byte. Anything else is remuxed
// to fragmented MP4. An invalid or truncated file is a kInvalidArgument error, from this call or from a later ReadUnit;
// its message names the cause but not `path`. No other file and no URL is ever opened.
Result<std::unique_ptr<UnitSource>> OpenMediaFile(const std::filesystem::path& path);

}  // namespace stripecast
