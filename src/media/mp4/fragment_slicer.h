#pragma once

#include "media/mp4/fragment.h"
#include "media/mp4/movie.h"

namespace stripecast {

// Divides the auxiliary boxes of a track fragment among ranges of its samples. Common Encryption protects each sample
// by itself, so this needs no key.
class FragmentSlicer {
 public:
  // The bytes that `fragment` refers to must outlive the slicer; it needs no `data`. Fails if its encryption parameters
  // do not match its samples.
  static Result<FragmentSlicer> Create(const MovieTrack& track, const TrackFragment& fragment);

  // Returns the auxiliary boxes of a fragment with the samples from `begin` to before `end`. They omit `subs`, a hint
  // that no decoder needs.
  [[nodiscard]] std::string WriteBoxes(size_t begin, size_t end) const;
  // Returns the size of the initialization vector and the subsamples of `sample`.
  [[nodiscard]] size_t GetEntrySize(size_t sample) const;

 private:
  std::vector<Box> group_boxes_;
  std::string entries_;
  std::vector<size_t> entry_offsets_;  // One for each sample, and the end. Empty if the fragment has no entries.
  bool has_subsamples_ = false;
};

}  // namespace stripecast
