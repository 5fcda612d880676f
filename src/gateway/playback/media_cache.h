#pragma once

#include "auth/ticket.pb.h"
#include "gateway/cache/source_layout.h"
#include "gateway/playback/presentation_files.h"

namespace stripecast {

// A bit for each RenditionIndex.
using RenditionMask = uint32_t;

constexpr RenditionMask GetRenditionBit(RenditionIndex index) { return RenditionMask{1} << index; }

// All that serving a ticket needs apart from its units.
struct PlaybackMedia {
  // Returns the rendition on whose timeline positions are stored.
  [[nodiscard]] const Rendition& GetTimingRendition() const { return *files.presentation().renditions[timing_index]; }

  PresentationFiles files;
  std::map<TrackName, std::shared_ptr<const SourceLayout>> layouts;  // For each value of SourceUnits::source.
  RenditionIndex timing_index = 0;
};

// Loads the manifests of a title once for all playbacks of an event loop, and keeps them for a while after their last
// use. Not thread-safe.
class MediaCache {
 public:
  explicit MediaCache(EventLoop& loop) : loop_(loop) {}

  // Loads the tracks that `signed_ticket` covers, or those of its interleaved renditions that are in `renditions`. It
  // may fail because of the ticket of a concurrent call.
  void LoadMedia(std::shared_ptr<GroupClient> group, const std::string& signed_ticket, RenditionMask renditions,
                 Callback<Result<std::shared_ptr<PlaybackMedia>>> done);
  // Call about once a second.
  void RemoveIdleMedia();

 private:
  // The replicas, the track revision and the track mask.
  using Key = std::tuple<std::vector<uint64_t>, uint32_t, std::string>;

  struct Entry {
    std::shared_ptr<PlaybackMedia> media;
    std::vector<Callback<Result<std::shared_ptr<PlaybackMedia>>>> waiters;
    TimePoint use_time;
  };

  EventLoop& loop_;
  std::map<Key, Entry> entries_;
  TaskGroup loads_;
};

}  // namespace stripecast
