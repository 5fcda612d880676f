#pragma once

#include "media/media_description.pb.h"
#include "media/timeline/common_timescale.h"

// What a player gets for one track of an interleaved rendition, whether a gateway serves it or ingest stores it.
namespace stripecast {

// Bytes in several parts, which are not joined because that would copy them.
using BufferList = std::vector<Buffer>;

// The unit of a track that has no samples in it. A manifest has no empty unit, and players skip this box.
constexpr std::string_view kEmptyTrackUnit("\0\0\0\10free", 8);

// It only refers to its arguments.
class TrackPackager {
 public:
  // Video gets `video_timescale`, unless that is 0. Audio keeps its own. With `keeps_times`, the samples and the edit
  // list have the times of the description, instead of those of segment_timing.h.
  TrackPackager(const proto::MediaTrack& track, const MovieTrack& movie_track, uint32_t video_timescale,
                bool keeps_times = false);

  // `header` is the one in which the movie track was parsed.
  [[nodiscard]] std::string WriteInitSegment(ByteSpan header) const;
  // Returns the track's fragments among `unit_fragments`, with their final times.
  [[nodiscard]] std::vector<TrackFragment> PackageUnit(int unit, std::span<const TrackFragment> unit_fragments) const;

  [[nodiscard]] TimescaleChange timescale_change() const { return timescale_change_; }

 private:
  const proto::MediaTrack& track_;
  const MovieTrack& movie_track_;
  TimescaleChange timescale_change_;
  bool keeps_times_;
};

// Joins consecutive fragments, except across a gap, a change of the sample entry, or auxiliary boxes. The byte counts
// of a media description then overstate their size.
std::vector<TrackFragment> JoinFragments(std::span<const TrackFragment> fragments);

// Both return a `moof` and an `mdat` box for each fragment that JoinFragments would leave, because FFmpeg cannot
// decrypt a `moof` box with several for one track. A fragment without samples shares the boxes of the next.
Buffer WriteTrackUnit(int unit, std::span<const TrackFragment> fragments);
// The result shares the memory of `unit_data`, which holds the data of `fragments`.
BufferList SliceTrackUnit(int unit, std::span<const TrackFragment> fragments, const Buffer& unit_data);

}  // namespace stripecast
