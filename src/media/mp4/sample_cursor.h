#pragma once

#include <deque>
#include <memory>

#include "media/demux/input_file.h"
#include "media/mp4/fragment_reader.h"
#include "media/mp4/fragment_slicer.h"

namespace stripecast {

// A track fragment of a file, without the data of its samples.
struct FileFragment {
  // Reads the samples from `begin` to before `end`, and returns them as a `moof` and an `mdat` box. `decode_time` is
  // that of the first.
  [[nodiscard]] Result<Buffer> CopySamples(size_t begin, size_t end, uint32_t track_id, int64_t decode_time,
                                           uint32_t sequence_number) const;

  InputFile file;
  Buffer moof;
  TrackFragment fragment;  // Its boxes refer to `moof`.
  FragmentSlicer slicer;
  std::vector<uint64_t> sample_offsets;  // In `file`.
};

struct FileSample {
  [[nodiscard]] const Sample& sample() const { return source->fragment.samples[index]; }

  std::shared_ptr<const FileFragment> source;
  size_t index = 0;
  int64_t decode_time = 0;
};

// Lists the samples of one track in the `moof` boxes of a file that IndexMp4File has accepted. It holds one such box.
class SampleCursor {
 public:
  // `movie` is the file's header, and has `track`. Both must outlive the cursor.
  SampleCursor(InputFile file, const Movie& movie, const MovieTrack& track)
      : file_(std::move(file)), movie_(movie), track_(track) {}

  // Returns nullopt after the last sample.
  Result<std::optional<FileSample>> ReadSample();

 private:
  Result<> ReadNextBox();
  Result<> AddFragment(const Buffer& moof, LocatedFragment located);

  InputFile file_;
  const Movie& movie_;
  const MovieTrack& track_;
  uint64_t offset_ = 0;  // Of the next box.
  std::deque<std::shared_ptr<const FileFragment>> fragments_;
  size_t next_index_ = 0;  // In the first of `fragments_`.
  int64_t next_decode_time_ = 0;
};

}  // namespace stripecast
