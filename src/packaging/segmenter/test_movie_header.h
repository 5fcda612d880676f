#pragma once

#include "media/mp4/fragment_writer.h"

namespace stripecast {

// Returns the smallest `moov` box that RenditionMedia accepts.
inline std::string WriteMovieHeader() {
  const std::string fields = std::string(15, '\0') + '\1';  // The track id and the timescales are 1.
  BoxWriter writer;
  for (const auto& [parent, type] : {std::pair("moov", "mvhd"), {"trak", "tkhd"}, {"mdia", "mdhd"}}) {
    writer.BeginBox(parent);
    writer.BeginBox(type);
    writer.WriteBytes(AsBytes(fields));
    writer.EndBox();
  }
  for (int depth = 0; depth < 3; ++depth) writer.EndBox();
  return writer.bytes();
}

}  // namespace stripecast
