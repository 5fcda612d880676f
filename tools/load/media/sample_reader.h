#pragma once

#include <map>

#include "tools/load/library.h"
#include "tools/load/media/sample_digest.h"

namespace stripecast {

using TrackDigests = std::map<GeneratedTrack, SampleDigest>;

// Computes the digests of the samples in a stream of fragmented MP4, without keeping their bytes. It judges the
// servers, so it shares none of their code for tracks and fragments. Any division into fragments and runs gives the
// same result.
class SampleReader {
 public:
  // `layout` must outlive the reader.
  explicit SampleReader(const TrackLayout& layout) : layout_(layout) {}

  // Takes the next bytes, in pieces of any length. A `moov` box sets the tracks for the fragments that follow.
  void AppendBytes(ByteSpan bytes);
  // Returns the digest of each track of the latest `moov` box, over the samples since the last call, and then expects
  // the start of a box. Fails with kDataLoss if the bytes were malformed or have ended inside a fragment.
  Result<TrackDigests> TakeDigests();

 private:
  struct SampleDefaults {
    uint32_t duration = 0;
    uint32_t length = 0;
    uint32_t flags = 0;
  };
  struct TrackHeader {
    GeneratedTrack track = 0;
    uint32_t timescale = 0;
    SampleDefaults defaults;
  };
  // The state of one `traf` box between its runs.
  struct RunContext {
    TrackHeader header;
    uint64_t base_offset = 0;
    uint64_t data_offset = 0;
    int64_t decode_ticks = 0;
  };
  struct PendingSample {
    uint64_t offset = 0;
    GeneratedTrack track = 0;
    SampleProperties properties;
    Checksum checksum = 0;  // Of the bytes so far.
  };

  // These two remove a prefix of `bytes`.
  void ConsumeBoxStart(ByteSpan& bytes);
  void ConsumePayload(ByteSpan& bytes);
  Result<> ParseMovie(ByteSpan payload);
  Result<> ParseTrack(ByteSpan payload);
  Result<> ParseFragment(ByteSpan payload, uint64_t fragment_offset);
  Result<> ParseRun(ByteSpan payload, RunContext& context);

  const TrackLayout& layout_;
  std::map<uint32_t, TrackHeader> headers_;  // By track id.

  // What TakeDigests resets.
  struct Progress {
    Result<> status;
    uint64_t offset = 0;
    std::string box;                     // An incomplete box header, `moov` box or `moof` box.
    uint64_t payload_end_offset = 0;     // Of any other box.
    std::vector<PendingSample> samples;  // The incomplete ones, the next at the back.
    TrackDigests digests;
  } progress_;
};

}  // namespace stripecast
