#pragma once

#include <map>
#include <optional>

#include "base/result.h"
#include "base/time.h"
#include "media/mp4/box.h"

namespace stripecast {

// Bounds every timestamp that is read from a file, so that sums of timestamps cannot overflow.
constexpr int64_t kMaxTicks = int64_t{1} << 58;

// These round down, and saturate at kMaxTicks.
int64_t RescaleDown(int64_t value, int64_t numerator, int64_t denominator);
Duration ConvertTicksToDuration(int64_t ticks, uint32_t timescale);
int64_t ConvertDurationToTicks(Duration duration, uint32_t timescale);

struct SampleDefaults {
  uint32_t description_index = 1;
  uint32_t duration = 0;
  uint32_t size = 0;
  uint32_t flags = 0;
};

struct MovieTrack {
  [[nodiscard]] bool is_video() const { return handler == "vide"; }
  [[nodiscard]] bool is_encrypted() const { return !encrypted_entry.type.empty(); }

  uint32_t id = 0;
  std::string_view handler;
  uint32_t timescale = 0;
  int64_t edit_offset = 0;  // What the edit list adds to a composition time to give the presentation time.
  SampleDefaults defaults;
  ByteSpan media;         // The payload of `mdia`.
  ByteSpan sample_table;  // The payload of `stbl`.
  Box sample_entry;
  ByteSpan user_data;   // The payload of `udta`.
  Box encrypted_entry;  // The first, if any. A track that starts in the clear has two sample entries.
  uint32_t encrypted_description_index = 0;  // Of that entry, from 1.
};

// A view of a `moov` box.
struct Movie {
  // `header` holds top-level boxes, one of which is `moov`. It must outlive the result.
  static Result<Movie> Parse(ByteSpan header);
  // Returns null if there is no such track.
  [[nodiscard]] const MovieTrack* FindTrack(uint32_t id) const;

  std::vector<MovieTrack> tracks;
  bool is_fragmented = false;
  Duration fragmented_duration{};  // From `mehd`; zero if it is not declared.
};

// For each track id, the composition time at which presentation starts, or nullopt to keep the track's edit list.
using TrackEdits = std::map<uint32_t, std::optional<int64_t>>;

// Returns the `ftyp` and `moov` boxes of `header` with only the tracks in `edits` and with no samples. Sample entries
// get the types of GetPreferredEntryType. As RFC 8216 requires, the brands include `iso6`, the durations are zero and
// `mvex` follows the tracks.
std::string WriteInitSegment(ByteSpan header, const TrackEdits& edits);

}  // namespace stripecast
