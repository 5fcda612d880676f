#pragma once

#include <utility>

#include "media/demux/media_input.h"

namespace stripecast {

// Returns the label that overrides that of the next audio track of `input`. A manifest describes only the first track.
// A user's label is for all tracks of a file, of which only the first can be the default.
inline proto::TrackLabel TakeAudioLabel(TrackInput& input) {
  if (input.is_packaged) return std::exchange(input.label, {});
  proto::TrackLabel label = input.label;
  input.label.clear_is_default();
  input.label.clear_is_chosen_default();
  return label;
}

}  // namespace stripecast
